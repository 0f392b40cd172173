package dev.fenceline.client.internal.query;

import dev.fenceline.client.BranchId;
import dev.fenceline.client.ClusterOperations;
import dev.fenceline.client.DecisionEffects;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.DecisionLookup;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.FreeWindowPage;
import dev.fenceline.client.HistoryPage;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.ResourceState;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.client.internal.call.CallDeadline;
import dev.fenceline.client.internal.decision.BranchEncoder;
import dev.fenceline.client.internal.decision.Coordinator;
import dev.fenceline.client.internal.decision.Outcomes;
import dev.fenceline.client.internal.group.ZoneRouter;
import dev.fenceline.protocol.InputRules;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.AppliedEffectsAnswer;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.HistoryAnswer;
import dev.fenceline.protocol.wire.HistoryQuery;
import dev.fenceline.protocol.wire.HistoryRecord;
import dev.fenceline.protocol.wire.OutcomeAnswer;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceQuery;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Builds the queries of one call, and converts their answers to the public types. */
public final class Queries {
  /** JavaScript's largest safe integer. From here on, the end of a window stands for no end. */
  private static final long MIN_UNBOUNDED_TIME = (1L << 53) - 1;

  private final Coordinator coordinator;
  private final ZoneRouter router;
  private final BranchEncoder encoder;
  private final Operations operations;
  final CallDeadline deadline;

  public Queries(
      Coordinator coordinator,
      ZoneRouter router,
      BranchEncoder encoder,
      Operations operations,
      CallDeadline deadline) {
    this.deadline = deadline;
    this.router = router;
    this.coordinator = coordinator;
    this.encoder = encoder;
    this.operations = operations;
  }

  public CompletableFuture<ResourceState> readResource(
      String resource, TimeWindow window, int leaseLimit) {
    checkRange("leaseLimit", leaseLimit, 0, Limits.MAX_PAGE_SIZE);
    ResourceQuery.Builder query =
        ResourceQuery.newBuilder()
            .setResource(resource)
            .setFrom(window.start())
            .setTo(window.end())
            .setLeaseLimit(leaseLimit);
    Names.checkResource(resource);
    return runAtOwner(resource, Query.newBuilder().setResource(query).build())
        .thenApply(
            result -> {
              ResourceAnswer answer = result.answer().getResource();
              refuseEmptyAnswer(InputRules.describeEmptyAnswer(query.build(), answer));
              return createState(resource, answer, result.certificate());
            });
  }

  /** Throws unless {@code page} has all gaps of its window. */
  public static List<TimeWindow> requireAllGaps(FreeWindowPage page) {
    if (page.hasMore()) {
      throw new FencelineException(
          FencelineException.Code.INVALID_ARGUMENT,
          "the window reaches the limit of %d gaps or %d leases; pass a limit to read it in pages"
              .formatted(FreeWindowPage.MAX_WINDOWS, FreeWindowPage.MAX_SCANNED_LEASES));
    }
    return page.windows();
  }

  /**
   * With {@code isPaged}, the page ends in the second half of the timeout, which would discard it.
   */
  public CompletableFuture<FreeWindowPage> findFreeWindows(
      String resource, TimeWindow window, Duration minimumLength, int limit, boolean isPaged) {
    checkRange("limit", limit, 1, FreeWindowPage.MAX_WINDOWS);
    Names.checkResource(resource);
    InputRules.throwIfPresent(InputRules.describeResource(resource));
    long minimumSeconds = checkSearch(window, minimumLength);
    return new FreeWindowSearch(
            rest -> readResource(resource, rest, Limits.MAX_PAGE_SIZE),
            () -> !isPaged || deadline.isInFirstHalf(),
            minimumSeconds,
            limit)
        .searchWindow(window);
  }

  /** Checks the parameters of a search for free windows, and returns its minimum in seconds. */
  static long checkSearch(TimeWindow window, Duration minimumLength) {
    InputRules.throwIfPresent(InputRules.describeTime("from", window.start()));
    if (window.end() < MIN_UNBOUNDED_TIME) {
      InputRules.throwIfPresent(InputRules.describeTime("to", window.end()));
    }
    if (minimumLength.isNegative()) {
      throw new IllegalArgumentException("minimumLength=" + minimumLength + " is negative");
    }
    long minimumSeconds = minimumLength.toSeconds();
    if (minimumLength.toNanosPart() > 0 && minimumSeconds < Long.MAX_VALUE) {
      minimumSeconds++;
    }
    return minimumSeconds;
  }

  static ResourceState createState(
      String resource, ResourceAnswer answer, Optional<Certificate> certificate) {
    return new ResourceState(
        resource,
        answer.getVersion(),
        answer.getBalance(),
        answer.getLeasesList().stream()
            .map(
                lease ->
                    new ResourceState.Lease(lease.getStart(), lease.getEnd(), lease.getHolder()))
            .toList(),
        answer.getHasMoreLeases(),
        answer.getBlockedWindowsList().stream()
            .map(window -> new TimeWindow(window.getStart(), window.getEnd()))
            .toList(),
        certificate);
  }

  public CompletableFuture<HistoryPage> readHistory(String resource, long fromVersion, int limit) {
    checkRange("fromVersion", fromVersion, 0, Long.MAX_VALUE);
    checkRange("limit", limit, 1, Limits.MAX_PAGE_SIZE);
    HistoryQuery.Builder query =
        HistoryQuery.newBuilder()
            .setResource(resource)
            .setFromVersion(Math.max(1, fromVersion))
            .setLimit(limit);
    Names.checkResource(resource);
    encoder.routeRead(resource);
    return router
        .runRouted(
            deadline,
            shardMap -> new HistoryReader(this::runQuery, shardMap, query.build()).readPage())
        .thenApply(
            result -> {
              HistoryAnswer answer = result.answer().getHistory();
              if (fromVersion <= 1
                  && answer.getRecordsCount() == 0
                  && answer.getPrunedVersion() == 0) {
                refuseEmptyAnswer(InputRules.describeMissingResource(resource));
              }
              return new HistoryPage(
                  resource,
                  answer.getRecordsList().stream().map(Queries::createEntry).toList(),
                  answer.getHasMore(),
                  answer.getPrunedVersion(),
                  result.certificate());
            })
        .thenCompose(
            page ->
                fromVersion > 1
                        && page.entries().isEmpty()
                        && InputRules.describeMissingResource(resource).isPresent()
                    // A later page is empty for a stored resource too. This read fails for a
                    // missing one.
                    ? readResource(resource, new TimeWindow(0, 1), 1).thenApply(state -> page)
                    : CompletableFuture.completedFuture(page));
  }

  /** Reads an outcome without its certificate, which saves a round through the log. */
  public CompletableFuture<OutcomeAnswer> readOutcomeAnswer(DecisionId id) {
    DecisionKey key = id.toKey();
    encoder.checkDecision(key);
    return runAtOwner(
            id.home(),
            Query.newBuilder().setOutcome(key).setIsDateImplicit(id.isDateImplicit()).build())
        .thenApply(
            result -> {
              OutcomeAnswer answer = result.answer().getOutcome();
              if (!answer.hasOutcome() && !id.isCompensation()) {
                refuseEmptyAnswer(InputRules.describeDecision(key));
              }
              return answer;
            });
  }

  public CompletableFuture<DecisionLookup> lookUpDecision(DecisionId id) {
    return readOutcomeAnswer(id)
        .thenCompose(
            answer ->
                answer.hasOutcome()
                    ? coordinator
                        .lookUpOutcome(Outcomes.getDecidedId(id, answer), deadline)
                        .thenApply(
                            outcome ->
                                new DecisionLookup(
                                    Optional.of(requireCertified(outcome)), Optional.empty()))
                    : CompletableFuture.completedFuture(
                        new DecisionLookup(
                            Optional.empty(), Outcomes.findCoveredDates(id, answer))));
  }

  public CompletableFuture<DecisionEffects> readEffects(DecisionLookup lookup) {
    if (!(lookup.outcome().orElse(null) instanceof Outcome.Committed committed)) {
      return CompletableFuture.completedFuture(new DecisionEffects(lookup, List.of(), false));
    }
    DecisionId id = committed.decision();
    CompletableFuture<OutcomeAnswer> compensation =
        id.isCompensation()
            ? CompletableFuture.completedFuture(OutcomeAnswer.getDefaultInstance())
            : readOutcomeAnswer(DecisionId.fromKey(Restores.getCompensation(id.toKey())));
    return readParts(id, Outcomes.parseOutcome(committed))
        .thenCombine(
            compensation,
            (parts, answer) ->
                new DecisionEffects(
                    lookup,
                    parts.listEffects(),
                    answer.getOutcome().getKind() == OutcomeKind.COMMITTED));
  }

  /** Completes once {@code group} has applied its part of a committed decision. */
  CompletableFuture<List<Applied>> readAppliedEffects(DecisionId id, int group) {
    return readAppliedAnswer(id, group)
        .thenApply(answer -> AppliedParts.getCompleteResults(group, answer));
  }

  /** Reads what each group holds of the branch that {@code outcome} commits. */
  public CompletableFuture<BranchParts> readParts(DecisionId id, DecisionOutcome outcome) {
    PartReader reader =
        new PartReader(
            encoder.routeRead(id.home()),
            id.toKey(),
            outcome,
            (group, query) ->
                runQuery(group, query).thenApply(ClusterOperations.QueryResult::answer));
    return BranchParts.readParts(encoder.getGroupCount(), id.toKey(), outcome, reader::readPart);
  }

  /**
   * Keeps the missing part of {@code original} from being repaired. Returns a repair that has
   * committed.
   */
  CompletableFuture<Optional<DecisionId>> abortRepair(DecisionId original, int group) {
    return operations
        .abortRepair(group, original.toKey(), deadline)
        .thenApply(
            verdict ->
                verdict.getOutcome().getKind() == OutcomeKind.COMMITTED
                    ? Optional.of(DecisionId.fromKey(verdict.getDecision()))
                    : Optional.empty());
  }

  private CompletableFuture<AppliedEffectsAnswer> readAppliedAnswer(DecisionId id, int group) {
    return runQuery(group, Query.newBuilder().setAppliedEffects(id.toKey()).build())
        .thenApply(result -> result.answer().getAppliedEffects());
  }

  /**
   * Fails a read that found nothing under input that cannot be written. Its empty answer would be
   * taken for the state of the name or time that the caller meant.
   */
  static void refuseEmptyAnswer(Optional<String> inputError) {
    if (inputError.isPresent()) {
      throw new FencelineException(FencelineException.Code.INVALID_ARGUMENT, inputError.get());
    }
  }

  private CompletableFuture<ClusterOperations.QueryResult> runAtOwner(
      String zoneOrResource, Query query) {
    encoder.routeRead(zoneOrResource);
    return operations.runQueryAtOwner(zoneOrResource, query, deadline);
  }

  private CompletableFuture<ClusterOperations.QueryResult> runQuery(int group, Query query) {
    return operations.runQuery(group, query, deadline);
  }

  private static Outcome.Certified requireCertified(Outcome outcome) {
    if (outcome instanceof Outcome.Unknown unknown) {
      throw new FencelineException(
          FencelineException.Code.UNAVAILABLE,
          "the outcome has no certificate: " + unknown.reason());
    }
    return (Outcome.Certified) outcome;
  }

  private static HistoryPage.Entry createEntry(HistoryRecord record) {
    return new HistoryPage.Entry(
        record.getVersion(),
        DecisionId.fromKey(record.getDecision()),
        new BranchId(record.getBranchId()),
        record.getCommitTimestamp(),
        List.copyOf(PartCodec.decodePart(record.getEffects().toByteArray())));
  }

  private static void checkRange(String name, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          "%s=%d; expected %d to %d".formatted(name, value, minimum, maximum));
    }
  }
}
