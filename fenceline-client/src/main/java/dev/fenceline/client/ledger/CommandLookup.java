package dev.fenceline.client.ledger;

import dev.fenceline.client.ClusterOperations;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.internal.query.AppliedParts;
import dev.fenceline.client.internal.query.BranchParts;
import dev.fenceline.client.internal.query.PartReader;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.AppliedEffectsAnswer;
import dev.fenceline.protocol.wire.CommandAnswer;
import dev.fenceline.protocol.wire.CommandQuery;
import dev.fenceline.protocol.wire.CommandState;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Query;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * One lookup of a decision's commands on a resource. The shard map can be outdated, so it only
 * selects the groups to ask first. An absence is concluded from the decision's outcome.
 *
 * @param shardReader asks the external service of a group
 */
record CommandLookup(
    CommandQuery query,
    Supplier<ClusterConfig> config,
    ClusterOperations replicas,
    BiFunction<Integer, CommandQuery, CompletableFuture<CommandAnswer>> shardReader) {

  CompletableFuture<CommandAnswer> readAnswer() {
    return askOwners(config.get().listOwnersAt(query.getResource(), query.getCommitTimestamp()));
  }

  private CompletableFuture<CommandAnswer> askOwners(List<Integer> groups) {
    if (groups.isEmpty()) {
      String home = query.getDecision().getHome();
      return replicas
          .runQueryAtOwner(home, Query.newBuilder().setOutcome(query.getDecision()).build())
          .thenCompose(result -> followOutcome(result.answer().getOutcome().getOutcome()));
    }
    return askGroup(groups.get(0))
        .thenCompose(
            answer ->
                answer
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> askOwners(groups.subList(1, groups.size()))));
  }

  private CompletableFuture<CommandAnswer> followOutcome(DecisionOutcome outcome) {
    if (outcome.getKind() != OutcomeKind.COMMITTED) {
      // Without an outcome, a restore may have lost the caller's commit after its commands ran.
      return CompletableFuture.completedFuture(
          createAnswer(
              outcome.getKind() == OutcomeKind.OUTCOME_KIND_UNSPECIFIED
                  ? CommandState.COMMAND_UNKNOWN
                  : CommandState.COMMAND_NOT_FOUND));
    }
    checkTimestamp(outcome.getCommitTimestamp());
    int homeGroup = config.get().getGroup(query.getDecision().getHome());
    var reader = new PartReader(homeGroup, query.getDecision(), outcome, this::runQuery);
    return BranchParts.findPart(
            config.get().groupCount(),
            query.getDecision(),
            outcome,
            reader::readPart,
            this::hasCommand)
        .thenCompose(
            group ->
                group.isEmpty()
                    ? CompletableFuture.completedFuture(
                        createAnswer(CommandState.COMMAND_NOT_FOUND))
                    : askGroup(group.getAsInt())
                        .thenApply(
                            answer -> answer.orElseThrow(() -> createLoss(group.getAsInt()))));
  }

  /** Completes with nothing if {@code group} has applied no such command. */
  private CompletableFuture<Optional<CommandAnswer>> askGroup(int group) {
    Query.Builder effects = Query.newBuilder().setAppliedEffects(query.getDecision());
    if (config.get().getProtocolVersion().reportsAppliedSequence()) {
      effects.setAppliedResource(query.getResource());
    }
    return runQuery(group, effects.build())
        .thenCompose(answer -> readResults(group, answer.getAppliedEffects()))
        .thenApply(answer -> answer.map(found -> found.toBuilder().setGroup(group).build()));
  }

  private CompletableFuture<Optional<CommandAnswer>> readResults(
      int group, AppliedEffectsAnswer part) {
    if (part.getIsRepaired()) {
      // A repair has no commands, since a consumer may have run those of the lost part.
      return CompletableFuture.completedFuture(
          Optional.of(createAnswer(CommandState.COMMAND_UNKNOWN)));
    }
    if (AppliedParts.getCompleteResults(group, part).stream().noneMatch(this::hasCommand)) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    if (part.getCommandReportsCount() > 0) {
      return CompletableFuture.completedFuture(
          Optional.of(CommandAnswers.summarizeReports(part.getCommandReportsList())));
    }
    return shardReader
        .apply(group, query.toBuilder().setSequence(part.getResourceSequence()).build())
        .thenApply(Optional::of);
  }

  private boolean hasCommand(Applied applied) {
    checkTimestamp(applied.getCommitTimestamp());
    return PartCodec.decodePart(applied.getPart().toByteArray()).stream()
        .anyMatch(
            effect ->
                effect instanceof Effect.ExternalCommand
                    && effect.resource().equals(query.getResource()));
  }

  private void checkTimestamp(long commitTimestamp) {
    if (commitTimestamp != query.getCommitTimestamp()) {
      throw new IllegalArgumentException(
          "commitTimestamp=%d, but the decision committed at %d"
              .formatted(query.getCommitTimestamp(), commitTimestamp));
    }
  }

  private CompletableFuture<Answer> runQuery(int group, Query request) {
    return replicas.runQuery(group, request).thenApply(ClusterOperations.QueryResult::answer);
  }

  private static CommandAnswer createAnswer(CommandState state) {
    return CommandAnswer.newBuilder().setState(state).build();
  }

  private static FencelineException createLoss(int group) {
    return new FencelineException(
        FencelineException.Code.UNAVAILABLE,
        "group=" + group + " has lost the decision's part during the lookup");
  }
}
