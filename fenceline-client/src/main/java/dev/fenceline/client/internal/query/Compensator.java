package dev.fenceline.client.internal.query;

import com.google.protobuf.ByteString;
import dev.fenceline.client.Compensation;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.Infeasibility;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.internal.decision.Coordinator;
import dev.fenceline.client.internal.decision.InfeasibleException;
import dev.fenceline.client.internal.decision.Outcomes;
import dev.fenceline.protocol.InvalidInputException;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.restore.RepairIds;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.Candidate;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.OutcomeAnswer;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.ReasonCode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads what a decision applied, and commits the reverse under the derived decision id. */
public final class Compensator {
  private final Coordinator coordinator;
  private final Queries queries;
  private final UnfinishedPlans unfinishedPlans;
  private final boolean allowsSkips;

  public Compensator(
      Coordinator coordinator,
      Queries queries,
      UnfinishedPlans unfinishedPlans,
      boolean allowsSkips) {
    this.unfinishedPlans = unfinishedPlans;
    this.allowsSkips = allowsSkips;
    this.coordinator = coordinator;
    this.queries = queries;
  }

  public CompletableFuture<Compensation> compensateDecision(DecisionId original) {
    if (original.isCompensation()) {
      throw new IllegalArgumentException("a compensation cannot be compensated");
    }
    if (RepairIds.isRepair(original.toKey())) {
      throw new InvalidInputException(ReasonCode.COMPENSATION_OF_REPAIR);
    }
    return queries
        .readOutcomeAnswer(original)
        .thenCompose(
            answer ->
                answer.getOutcome().getKind() == OutcomeKind.COMMITTED
                    ? reverseBranch(Outcomes.getDecidedId(original, answer), answer)
                    : CompletableFuture.completedFuture(
                        new Compensation(
                            Compensation.Status.NOT_COMMITTED,
                            Optional.empty(),
                            List.of(),
                            List.of(),
                            List.of(),
                            Optional.empty(),
                            Outcomes.findCoveredDates(original, answer))));
  }

  private CompletableFuture<Compensation> reverseBranch(DecisionId original, OutcomeAnswer answer) {
    DecisionId id = original.toCompensationId();
    int shardMapVersion = coordinator.getShardMap().getVersion();
    return queries
        .readParts(original, answer.getOutcome())
        .thenCompose(parts -> collectReversals(original, parts))
        .thenApply(reversals -> Reversal.shortenMemos(reversals, coordinator.getShardMap()))
        .thenCompose(
            reversals ->
                readRecordedResult(id, reversals)
                    .thenCompose(
                        recorded ->
                            recorded
                                .map(CompletableFuture::completedFuture)
                                .orElseGet(
                                    () ->
                                        commitReversals(id, reversals, answer.getRetentionDate()))))
        .exceptionallyCompose(
            failure ->
                isInvalid(failure) && coordinator.getShardMap().getVersion() != shardMapVersion
                    // The move may have merged parts whose memos were not shortened for that.
                    ? reverseBranch(original, answer)
                    : CompletableFuture.failedFuture(failure));
  }

  private static boolean isInvalid(Throwable failure) {
    return failure.getCause() instanceof IllegalArgumentException
        || (failure.getCause() instanceof FencelineException cause
            && cause.getCode() == FencelineException.Code.INVALID_ARGUMENT);
  }

  /** Aborts the repair of each missing part first, so that none commits after the compensation. */
  private CompletableFuture<List<Reversal>> collectReversals(
      DecisionId original, BranchParts parts) {
    List<Reversal> reversals = createReversals(parts);
    return mapConcurrently(
            List.copyOf(parts.movedEffects.keySet()),
            // It fails if a restore has lost the compensation's own part.
            group -> queries.readAppliedEffects(original.toCompensationId(), group))
        .thenCompose(
            unused ->
                mapConcurrently(
                    List.copyOf(parts.repairs.keySet()), group -> reverseRepair(original, group)))
        .thenApply(
            repaired -> {
              SortedMap<Integer, Reversal> reversalsByGroup = new TreeMap<>();
              Stream.concat(reversals.stream(), repaired.stream().flatMap(Optional::stream))
                  .forEach(
                      reversal ->
                          reversalsByGroup.merge(reversal.group(), reversal, Reversal::mergeWith));
              if (repaired.contains(Optional.<Reversal>empty())
                  && reversalsByGroup.values().stream().allMatch(Reversal::mayBecomeEmpty)) {
                addMarker(original, reversalsByGroup);
              }
              return List.copyOf(reversalsByGroup.values());
            });
  }

  /**
   * Adds an effect that changes nothing, so that the compensation gets an outcome. A restore can
   * lose the abort of a repair, and only that outcome then prevents the repair.
   */
  private void addMarker(DecisionId original, SortedMap<Integer, Reversal> reversalsByGroup) {
    int homeGroup = coordinator.getHomeGroup(original);
    String unusedResource =
        original.home() + "/" + RepairIds.createRepairName(original.toKey(), homeGroup);
    reversalsByGroup.put(
        homeGroup,
        reversalsByGroup
            .getOrDefault(homeGroup, new Reversal(homeGroup, List.of(), List.of()))
            .withEffect(new Effect.ExpectVersion(unusedResource, 0)));
  }

  private CompletableFuture<Optional<Reversal>> reverseRepair(DecisionId original, int group) {
    return queries
        .abortRepair(original, group)
        .thenCompose(
            repair ->
                repair.isEmpty()
                    ? CompletableFuture.completedFuture(Optional.empty())
                    // The first read fails if a restore has lost the compensation's own part.
                    : queries
                        .readAppliedEffects(original.toCompensationId(), group)
                        .thenCompose(unused -> readReversal(repair.get(), group))
                        .thenApply(Optional::of));
  }

  /** A part that a restore has lost entirely has left nothing to reverse. */
  private static List<Reversal> createReversals(BranchParts parts) {
    parts.checkAnswered();
    if (!Collections.disjoint(parts.unrecordedGroups, parts.lostGroups)) {
      // A restore has lost the record of effects that a zone move has copied to another group.
      parts.checkApplied();
    }
    if (!parts.unrecordedGroups.isEmpty()) {
      throw createMissingRecordFailure(parts.unrecordedGroups.first());
    }
    List<Reversal> reversals = new ArrayList<>();
    parts.movedEffects.forEach(
        (group, applied) -> reversals.add(Reversal.createReversal(group, applied)));
    parts.appliedParts.forEach(
        (group, answer) -> {
          if (answer.getIsCompensationMissing()) {
            throw new FencelineException(
                FencelineException.Code.EFFECTS_LOST,
                "the compensation has committed, but a restore has lost its effects in group="
                    + group);
          }
          reversals.add(createReversal(group, AppliedParts.getCompleteResults(group, answer)));
        });
    return reversals;
  }

  private CompletableFuture<Reversal> readReversal(DecisionId id, int group) {
    return queries
        .readAppliedEffects(id, group)
        .thenApply(results -> createReversal(group, results));
  }

  private static Reversal createReversal(int group, List<Applied> results) {
    if (results.isEmpty()) {
      throw createMissingRecordFailure(group);
    }
    return Reversal.createReversal(group, results.get(0));
  }

  private static FencelineException createMissingRecordFailure(int group) {
    return new FencelineException(
        FencelineException.Code.UNAVAILABLE,
        "group=" + group + " has no record of its part of the committed branch");
  }

  /** The outcome of a compensation whose parts a restore could not all find proves no reversal. */
  private CompletableFuture<Void> checkReversed(DecisionId id, DecisionOutcome outcome) {
    return Restores.isBranchIncomplete(id.toKey(), outcome)
        ? queries.readParts(id, outcome).thenAccept(BranchParts::checkApplied)
        : CompletableFuture.allOf();
  }

  /** Returns nothing if the home group has no outcome for the compensation {@code id}. */
  private CompletableFuture<Optional<Compensation>> readRecordedResult(
      DecisionId id, List<Reversal> reversals) {
    return queries
        .readOutcomeAnswer(id)
        .thenCompose(
            answer ->
                answer.hasOutcome()
                    ? checkReversed(id, answer.getOutcome())
                        .thenCompose(unused -> coordinator.lookUpOutcome(id, queries.deadline))
                        .thenCompose(outcome -> describeOutcome(outcome, reversals))
                        .thenApply(Optional::of)
                    : CompletableFuture.completedFuture(Optional.empty()));
  }

  private CompletableFuture<Compensation> commitReversals(
      DecisionId id, List<Reversal> reversals, long retentionDate) {
    List<Reversal> parts = reversals.stream().filter(part -> !part.steps().isEmpty()).toList();
    if (parts.isEmpty()) {
      return CompletableFuture.completedFuture(
          createResult(Compensation.Status.NOTHING_TO_REVERSE, null, reversals, List.of(), null));
    }
    return mapConcurrently(
            parts,
            part ->
                new LeaseTracer(queries, part, other -> readReversal(other, part.group()))
                    .traceLeases())
        .thenCompose(
            traced -> {
              var plan =
                  new ReversalPlan(
                      queries, traced, allowsSkips ? unfinishedPlans.takeSkips(id) : Set.of());
              return commitPlan(id, reversals, plan, retentionDate)
                  .whenComplete(
                      (result, failure) -> {
                        if (failure != null || result.status() == Compensation.Status.UNKNOWN) {
                          unfinishedPlans.saveSkips(id, plan.collectReusableSkips());
                        }
                      });
            });
  }

  private CompletableFuture<Compensation> commitPlan(
      DecisionId id, List<Reversal> reversals, ReversalPlan plan, long retentionDate) {
    List<Reversal> parts = plan.listParts();
    if (parts.isEmpty()) {
      return confirmUnrecorded(
          id,
          reversals,
          createResult(Compensation.Status.NOTHING_TO_REVERSE, null, reversals, List.of(), null));
    }
    return startCommit(id, parts, retentionDate)
        .thenCompose(
            outcome ->
                outcome instanceof Outcome.Committed
                    ? CompletableFuture.completedFuture(
                        convertOutcome(outcome, reversals, listEffects(parts)))
                    : describeOutcome(outcome, reversals))
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof InfeasibleException infeasible
                    ? handleInfeasibility(
                        id, reversals, plan, retentionDate, infeasible.failure.orElse(null))
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Compensation> handleInfeasibility(
      DecisionId id,
      List<Reversal> reversals,
      ReversalPlan plan,
      long retentionDate,
      @Nullable Infeasibility failure) {
    List<Effect> effects = listEffects(plan.listParts());
    return (allowsSkips && failure != null
            ? plan.skipFailedStep(failure)
            : CompletableFuture.completedFuture(false))
        .thenCompose(
            canRetry ->
                canRetry
                    ? commitPlan(id, reversals, plan, retentionDate)
                    : reportInfeasibility(id, reversals, effects, failure));
  }

  private CompletableFuture<Compensation> reportInfeasibility(
      DecisionId id,
      List<Reversal> reversals,
      List<Effect> effects,
      @Nullable Infeasibility failure) {
    Function<@Nullable Infeasibility, CompletableFuture<Compensation>> report =
        cause ->
            confirmUnrecorded(
                id,
                reversals,
                createResult(Compensation.Status.INFEASIBLE, null, reversals, effects, cause));
    return failure == null
        ? report.apply(null)
        : Coordinator.addConflict(
                id,
                failure,
                effects,
                (resource, window) ->
                    queries.readResource(resource, window, Limits.MAX_EFFECTS_PER_BRANCH))
            .thenCompose(report);
  }

  /** A participant also votes {@code INFEASIBLE} once a concurrent call has released the leases. */
  private CompletableFuture<Compensation> confirmUnrecorded(
      DecisionId id, List<Reversal> reversals, Compensation unrecorded) {
    return readRecordedResult(id, reversals)
        .handle(
            (recorded, failure) -> {
              if (failure == null) {
                return recorded.orElse(unrecorded);
              }
              Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
              return convertOutcome(
                  new Outcome.Unknown(id, String.valueOf(cause.getMessage()), 0),
                  reversals,
                  listEffects(reversals));
            });
  }

  private CompletableFuture<Outcome> startCommit(
      DecisionId id, List<Reversal> reversals, long retentionDate) {
    List<Coordinator.LeaseOrigin> origins =
        reversals.stream()
            .flatMap(reversal -> reversal.steps().stream())
            .filter(step -> Reversal.isLeaseEffect(step.effect()))
            .map(step -> new Coordinator.LeaseOrigin(step.effect().resource(), step.leaseOrigin()))
            .toList();
    return coordinator.commitCompensation(
        id, listEffects(reversals), origins, retentionDate, queries.deadline);
  }

  /**
   * Reads what a recorded compensation has applied, unless its id is that of the whole reversal.
   */
  private CompletableFuture<Compensation> describeOutcome(
      Outcome outcome, List<Reversal> reversals) {
    Outcome decided = outcome instanceof Outcome.Conflict conflict ? conflict.winner() : outcome;
    CompletableFuture<List<Effect>> effects =
        decided instanceof Outcome.Committed committed && !isWholeReversal(committed, reversals)
            ? queries
                .readParts(committed.decision(), Outcomes.parseOutcome(committed))
                .thenApply(BranchParts::listEffects)
            : CompletableFuture.completedFuture(listEffects(reversals));
    return effects.thenApply(applied -> convertOutcome(decided, reversals, applied));
  }

  private static boolean isWholeReversal(Outcome.Committed committed, List<Reversal> reversals) {
    Candidate.Builder branch = Candidate.newBuilder();
    for (Reversal part : reversals) {
      if (!part.steps().isEmpty()) {
        branch.addParts(
            Restores.describePart(
                part.group(), ByteString.copyFrom(PartCodec.encodePart(part.listEffects()))));
      }
    }
    return Digests.computeBranchId(committed.decision().toKey(), branch.build())
        .equals(Outcomes.parseOutcome(committed).getBranchId());
  }

  private static Compensation convertOutcome(
      Outcome outcome, List<Reversal> reversals, List<Effect> effects) {
    Compensation.Status status = Compensation.Status.ABORTED;
    if (outcome instanceof Outcome.Committed) {
      status = Compensation.Status.REVERSED;
    } else if (outcome instanceof Outcome.Unknown) {
      status = Compensation.Status.UNKNOWN;
    }
    return createResult(status, outcome, reversals, effects, null);
  }

  /**
   * {@code effects} are those of the compensating branch, and {@code reversals} the whole reversal.
   */
  private static Compensation createResult(
      Compensation.Status status,
      @Nullable Outcome outcome,
      List<Reversal> reversals,
      List<Effect> effects,
      @Nullable Infeasibility failure) {
    Set<Effect> included = new HashSet<>(effects);
    return new Compensation(
        status,
        Optional.ofNullable(outcome),
        sortAsInReversal(effects, reversals).stream()
            .filter(
                effect ->
                    !(effect instanceof Effect.VoidWindow
                        || effect instanceof Effect.ExpectVersion))
            .toList(),
        listEffects(reversals).stream()
            .filter(effect -> Reversal.isLeaseEffect(effect) && !included.contains(effect))
            .toList(),
        reversals.stream().flatMap(reversal -> reversal.commands().stream()).toList(),
        Optional.ofNullable(failure),
        Optional.empty());
  }

  /** After a zone move, the recorded parts have another order. Effects may repeat. */
  private static List<Effect> sortAsInReversal(List<Effect> effects, List<Reversal> reversals) {
    List<Effect> remaining = new ArrayList<>(effects);
    List<Effect> sorted = new ArrayList<>();
    for (Effect effect : listEffects(reversals)) {
      if (remaining.remove(effect)) {
        sorted.add(effect);
      }
    }
    sorted.addAll(remaining);
    return sorted;
  }

  private static List<Effect> listEffects(List<Reversal> parts) {
    return parts.stream().flatMap(part -> part.listEffects().stream()).toList();
  }

  private static <T, R> CompletableFuture<List<R>> mapConcurrently(
      List<T> inputs, Function<T, CompletableFuture<R>> call) {
    List<CompletableFuture<R>> calls = inputs.stream().map(call).toList();
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> calls.stream().map(CompletableFuture::join).toList());
  }
}
