package dev.fenceline.client.internal.query;

import dev.fenceline.client.DateRange;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.DecisionLookup;
import dev.fenceline.client.Explanation;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.internal.call.Dispatcher;
import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.client.internal.decision.Coordinator;
import dev.fenceline.client.internal.decision.Outcomes;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.EffectFailure;
import dev.fenceline.protocol.wire.ReplicaState;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.protocol.wire.WaitingReservation;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Explains a decision from its outcome, this client's state and the replicas' status reports. */
public final class Explainer {
  private static final String UNKNOWN_PART_PREFIX = "Whether group ";
  private static final String ABSENCE_PREFIX = "Nothing is recorded for ";

  private final Dispatcher dispatcher;
  private final ClusterConfig config;
  private final ShardMap shardMap;
  private final Coordinator coordinator;
  private final Queries queries;
  private final Operations operations;

  /** Whether this client or a reservation shows that the decision was submitted. */
  private boolean isInProgress;

  /** Whether a group has more waiting reservations than its status lists. */
  private boolean hasUnlistedReservations;

  public Explainer(
      ClusterConfig config,
      ShardMap shardMap,
      Dispatcher dispatcher,
      Coordinator coordinator,
      Queries queries,
      Operations operations) {
    this.dispatcher = dispatcher;
    this.config = config;
    this.shardMap = shardMap;
    this.coordinator = coordinator;
    this.queries = queries;
    this.operations = operations;
  }

  /** Returns whether a later explanation of the decision would add nothing. */
  public static boolean isFinal(Explanation explanation) {
    return explanation.outcome().isPresent()
        && explanation.reasons().stream().noneMatch(text -> text.startsWith(UNKNOWN_PART_PREFIX));
  }

  /** Returns whether neither an outcome nor any sign of progress was found. */
  public static boolean isAbsent(Explanation explanation) {
    return explanation.reasons().stream().anyMatch(text -> text.startsWith(ABSENCE_PREFIX));
  }

  /** Returns the part of a call's {@code timeout} that the status requests leave to the lookup. */
  public static Duration computeLookupTimeout(Duration timeout) {
    return Collections.max(List.of(timeout.minusNanos(Timing.STALL_NANOS), timeout.dividedBy(2)));
  }

  /** Call it once. */
  public CompletableFuture<Explanation> explainDecision(DecisionId id) {
    return queries
        .lookUpDecision(id)
        .thenCompose(lookup -> explainAnswer(id, lookup))
        .exceptionallyCompose(failure -> explainFailure(id, failure));
  }

  private CompletableFuture<Explanation> explainAnswer(DecisionId id, DecisionLookup lookup) {
    Optional<Outcome.Certified> outcome = lookup.outcome();
    List<String> reasons = new ArrayList<>();
    if (outcome.isPresent()) {
      describeOutcome(outcome.get(), reasons);
      long recordedDate = outcome.get().decision().date();
      if (recordedDate != id.date()) {
        reasons.add(
            "The outcome is recorded under the date " + Instant.ofEpochSecond(recordedDate) + ".");
      }
      return describeParts(outcome.get(), reasons)
          .thenApply(
              unused ->
                  new Explanation(id, outcome, Optional.empty(), false, List.copyOf(reasons)));
    }
    return describeWaits(id, reasons)
        .thenApply(
            unused -> {
              reasons.add(
                  0,
                  isInProgress || hasUnlistedReservations
                      ? "The decision has no outcome yet."
                      : describeAbsence(id, lookup.coveredDates().orElseThrow()));
              return new Explanation(
                  id, outcome, lookup.coveredDates(), false, List.copyOf(reasons));
            });
  }

  private CompletableFuture<Explanation> explainFailure(DecisionId id, Throwable failure) {
    Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
    if (!(cause instanceof FencelineException exception && exception.isRetryable())) {
      return CompletableFuture.failedFuture(cause);
    }
    List<String> reasons = new ArrayList<>();
    reasons.add(
        "The outcome is unknown, because the home group gave no answer: " + cause.getMessage());
    return describeWaits(id, reasons)
        .thenApply(
            unused ->
                new Explanation(
                    id, Optional.empty(), Optional.empty(), true, List.copyOf(reasons)));
  }

  private static String describeAbsence(DecisionId id, DateRange coveredDates) {
    return "%shome %s, %s and name %s. %s A launch through another client is not visible here."
        .formatted(
            ABSENCE_PREFIX,
            Names.quote(id.home()),
            id.isDateImplicit()
                ? "any retained date from " + Instant.ofEpochSecond(coveredDates.first())
                : "date " + Instant.ofEpochSecond(id.date()),
            Names.quote(id.name()),
            id.isDateImplicit()
                ? "It has no outcome, or one of an earlier date that is past retention."
                : "It has no outcome.");
  }

  private static void describeOutcome(Outcome.Certified certified, List<String> reasons) {
    DecisionOutcome outcome = Outcomes.parseOutcome(certified);
    if (certified instanceof Outcome.Aborted) {
      reasons.add("A coordinator aborted the decision in epoch " + outcome.getEpoch() + ".");
    } else if (certified instanceof Outcome.Rejected) {
      reasons.add("The decision was rejected because no branch was feasible.");
      for (int index = 0; index < outcome.getFailuresCount(); index++) {
        EffectFailure failure = outcome.getFailures(index);
        reasons.add(
            "Candidate %d of the last attempt failed with %s at effect %d of its part in group %d."
                .formatted(
                    index, failure.getReason(), failure.getEffectIndex(), failure.getGroup()));
      }
    }
  }

  /** Describes a winner first, and adds a reason for each part that its group does not confirm. */
  private CompletableFuture<Void> describeParts(Outcome.Certified outcome, List<String> reasons) {
    if (!(outcome instanceof Outcome.Committed committed)) {
      return CompletableFuture.allOf();
    }
    DecisionKey decision = outcome.decision().toKey();
    PartReader reader =
        new PartReader(
            shardMap.getGroup(decision.getHome()),
            decision,
            Outcomes.parseOutcome(outcome),
            (group, query) ->
                operations
                    .runQuery(group, query, queries.deadline, Duration.ofNanos(Timing.STALL_NANOS))
                    .thenApply(result -> result.answer()));
    return BranchParts.readParts(config.groupCount(), decision, reader.outcome(), reader::readPart)
        .thenAccept(parts -> describeWinner(committed, parts, reasons));
  }

  private static void describeWinner(
      Outcome.Committed committed, BranchParts parts, List<String> reasons) {
    reasons.add(
        0,
        "Branch %s committed in epoch %d, with effects in the groups %s."
            .formatted(committed.branchId(), committed.epoch(), parts.listGroups()));
    for (int group : parts.listMissingGroups()) {
      reasons.add(
          "A restore of group %d has lost effects of the branch, and they will never be applied."
              .formatted(group));
    }
    if (parts.hasUnattributedLoss()) {
      reasons.add(
          "A restore has lost effects of the branch in an unknown group, and they will never be applied.");
    }
    parts.failures.forEach(
        (group, cause) ->
            reasons.add(
                UNKNOWN_PART_PREFIX
                    + group
                    + " has applied its effects is unknown: "
                    + cause.getMessage()));
  }

  private CompletableFuture<Void> describeWaits(DecisionId id, List<String> reasons) {
    CompletableFuture<Set<Integer>> groups = new CompletableFuture<>();
    dispatcher.execute(() -> groups.complete(describeLocalState(id, reasons)));
    return groups.thenCompose(
        involved ->
            CompletableFuture.allOf(
                involved.stream()
                    .map(group -> describeGroup(id, group, reasons))
                    .toArray(CompletableFuture<?>[]::new)));
  }

  /** Returns the groups in which the decision is known or likely to have parts. */
  private Set<Integer> describeLocalState(DecisionId id, List<String> reasons) {
    Set<Integer> groups = new TreeSet<>(shardMap.listGroups(Names.getTerminal(id.home())));
    for (Coordinator.Progress progress : coordinator.listProgress(id)) {
      isInProgress = true;
      groups.addAll(progress.groups());
      if (progress.isSpeculating()) {
        reasons.add("This client has launched its branches, and the planner has not chosen.");
      }
      for (String wait : progress.commitWaits()) {
        reasons.add("This client's commit is waiting for " + wait + ".");
      }
    }
    return groups;
  }

  private CompletableFuture<Void> describeGroup(DecisionId id, int group, List<String> reasons) {
    List<ReplicaStatus> statuses = new ArrayList<>();
    CompletableFuture<?>[] requests = new CompletableFuture<?>[Quorums.GROUP_SIZE];
    Arrays.setAll(
        requests,
        index ->
            operations
                .readStatus(group, index, true, Duration.ofNanos(Timing.STALL_NANOS))
                .thenAccept(statuses::add));
    return CompletableFuture.allOf(requests)
        .handle((unused, failure) -> statuses)
        .thenAccept(received -> describeStatuses(id, group, received, reasons));
  }

  private static boolean isListTruncated(ReplicaStatus status) {
    return status.getWaitingReservationsCount() > 0
        && status.getReservationCount() > status.getWaitingReservationsCount();
  }

  private void describeStatuses(
      DecisionId id, int group, List<ReplicaStatus> statuses, List<String> reasons) {
    long activeCount =
        statuses.stream().filter(status -> status.getState() == ReplicaState.ACTIVE).count();
    if (activeCount < Quorums.QUORUM) {
      reasons.add(
          "Group %d has no quorum that this client can reach within %d ms: %d of its 7 replicas answered as active."
              .formatted(group, Duration.ofNanos(Timing.STALL_NANOS).toMillis(), activeCount));
    }
    if (statuses.stream().filter(Explainer::isListTruncated).count() >= Quorums.WEAK_QUORUM) {
      hasUnlistedReservations = true;
      reasons.add(
          "Group %d lists only its oldest reservations. It has more, and this decision may be among them."
              .formatted(group));
    }
    Map<DecisionKey, Integer> reportCounts = new HashMap<>();
    for (ReplicaStatus status : statuses) {
      Set<DecisionKey> reported = new HashSet<>();
      for (WaitingReservation reservation : status.getWaitingReservationsList()) {
        DecisionKey key = reservation.getDecision();
        if (reported.add(key) && reportCounts.merge(key, 1, Integer::sum) == Quorums.WEAK_QUORUM) {
          boolean isSameDecision = Coordinator.isSameDecision(id, key);
          isInProgress |= isSameDecision;
          reasons.add(
              "In group %d, %s has reserved %s for %d ms and waits for the %s of group %d."
                  .formatted(
                      group,
                      isSameDecision ? "this decision" : "decision " + Names.quote(key.getName()),
                      reservation.getResourcesList().stream().map(Names::quote).toList(),
                      reservation.getAgeMs(),
                      reservation.getHomeGroup() == group ? "vote" : "verdict",
                      reservation.getAwaitedGroup()));
        }
      }
    }
  }
}
