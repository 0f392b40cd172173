package dev.fenceline.client.internal.query;

import dev.fenceline.client.FencelineException;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.AppliedEffectsAnswer;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.Query;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Reads one group's part of the branch that {@code outcome} commits. */
public record PartReader(
    int homeGroup,
    DecisionKey decision,
    DecisionOutcome outcome,
    BiFunction<Integer, Query, CompletableFuture<Answer>> queryRunner) {

  /**
   * A group that has pruned the date cannot tell whether it had a part. If the outcome does not
   * list it, it is asked again with the date until which it would have kept one.
   */
  public CompletableFuture<AppliedEffectsAnswer> readPart(int group) {
    Query query = Query.newBuilder().setAppliedEffects(decision).build();
    return queryRunner
        .apply(group, query)
        .exceptionallyCompose(
            failure ->
                isOutOfRetention(failure) && Restores.findPart(outcome, group).isEmpty()
                    ? repeatWithRetentionDate(group, query, failure)
                    : CompletableFuture.failedFuture(failure))
        .thenApply(Answer::getAppliedEffects);
  }

  private CompletableFuture<Answer> repeatWithRetentionDate(
      int group, Query query, Throwable refusal) {
    return queryRunner
        .apply(homeGroup, Query.newBuilder().setOutcome(decision).build())
        .thenApply(answer -> answer.getOutcome().getGuaranteedRetentionDate())
        .thenCompose(
            date ->
                date > decision.getDate()
                    ? queryRunner.apply(
                        group, query.toBuilder().setGuaranteedRetentionDate(date).build())
                    : CompletableFuture.failedFuture(refusal));
  }

  private static boolean isOutOfRetention(Throwable failure) {
    return Objects.requireNonNullElse(failure.getCause(), failure)
            instanceof FencelineException refusal
        && refusal.getCode() == FencelineException.Code.DATE_OUT_OF_RETENTION;
  }
}
