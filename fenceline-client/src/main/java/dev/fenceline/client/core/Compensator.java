package dev.fenceline.client.core;

import dev.fenceline.client.Branch;
import dev.fenceline.client.Compensation;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.Candidate;
import dev.fenceline.protocol.wire.OutcomeKind;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Reads what a decision applied, and commits the reverse under the derived decision id. */
final class Compensator {
  private final FencelineClient client;
  private final Queries queries;

  Compensator(FencelineClient client, Queries queries) {
    this.client = client;
    this.queries = queries;
  }

  CompletableFuture<Compensation> compensate(DecisionId original) {
    if (original.isCompensation()) {
      throw new IllegalArgumentException("a compensation cannot be compensated");
    }
    return queries
        .readOutcomeAnswer(original)
        .thenCompose(
            answer ->
                answer.getOutcome().getKind() == OutcomeKind.COMMITTED
                    ? readReversal(original, answer.getOutcome().getBranch())
                        .thenCompose(reversal -> commitReversal(original, reversal))
                    : CompletableFuture.completedFuture(
                        createResult(
                            Compensation.Status.NOT_COMMITTED,
                            Optional.empty(),
                            new Reversal(List.of(), List.of()))));
  }

  private CompletableFuture<Reversal> readReversal(DecisionId original, Candidate branch) {
    List<CompletableFuture<List<Applied>>> reads =
        branch.getPartsList().stream()
            .map(part -> queries.readAppliedEffects(original, part.getGroup()))
            .toList();
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            unused ->
                Reversal.createReversal(reads.stream().map(CompletableFuture::join).toList()));
  }

  private CompletableFuture<Compensation> commitReversal(DecisionId original, Reversal reversal) {
    if (reversal.effects().isEmpty()) {
      return CompletableFuture.completedFuture(
          createResult(Compensation.Status.NOTHING_TO_REVERSE, Optional.empty(), reversal));
    }
    return client
        .commit(original.toCompensationId(), List.of(new Branch(reversal.effects())))
        .handle(
            (outcome, failure) -> {
              if (failure instanceof CommitCall.InfeasibleException infeasible) {
                return new Compensation(
                    Compensation.Status.INFEASIBLE,
                    Optional.empty(),
                    reversal.effects(),
                    reversal.commands(),
                    infeasible.failure);
              } else if (failure != null) {
                throw new CompletionException(failure);
              }
              return createResult(getStatus(outcome), Optional.of(outcome), reversal);
            });
  }

  private static Compensation.Status getStatus(Outcome outcome) {
    if (outcome instanceof Outcome.Committed) {
      return Compensation.Status.REVERSED;
    }
    return outcome instanceof Outcome.Unknown
        ? Compensation.Status.UNKNOWN
        : Compensation.Status.ABORTED;
  }

  private static Compensation createResult(
      Compensation.Status status, Optional<Outcome> outcome, Reversal reversal) {
    return new Compensation(
        status, outcome, reversal.effects(), reversal.commands(), Optional.empty());
  }
}
