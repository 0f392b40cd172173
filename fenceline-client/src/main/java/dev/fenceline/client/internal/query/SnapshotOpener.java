package dev.fenceline.client.internal.query;

import dev.fenceline.client.FencelineException;
import dev.fenceline.client.ReadSnapshot;
import dev.fenceline.client.ResourceSelection;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.SnapshotCursor;
import dev.fenceline.client.internal.call.CallDeadline;
import dev.fenceline.client.internal.call.Dispatcher;
import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.client.internal.decision.BranchEncoder;
import dev.fenceline.client.internal.group.GroupSessions;
import dev.fenceline.client.internal.group.ZoneRouter;
import dev.fenceline.client.stream.MovedZoneStreams;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.ScanAnswer;
import dev.fenceline.protocol.wire.ScanQuery;
import dev.fenceline.protocol.wire.TimestampProof;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Chooses the timestamp of one snapshot. models/snapshot_time.pml checks the steps. */
public final class SnapshotOpener {
  /** The most barriers that one group is asked for at a time. */
  private static final int BARRIER_WINDOW = 8;

  private final Environment environment;
  private final Dispatcher dispatcher;
  private final GroupSessions sessions;
  private final ZoneRouter router;
  private final BranchEncoder encoder;
  private final CallDeadline deadline;

  public SnapshotOpener(
      Environment environment,
      Dispatcher dispatcher,
      GroupSessions sessions,
      ZoneRouter router,
      BranchEncoder encoder,
      CallDeadline deadline) {
    this.deadline = deadline;
    this.router = router;
    this.environment = environment;
    this.dispatcher = dispatcher;
    this.sessions = sessions;
    this.encoder = encoder;
  }

  public CompletableFuture<ReadSnapshot> openSnapshot(ResourceSelection selection) {
    return router.runRouted(deadline, shardMap -> openSnapshot(selection, shardMap));
  }

  private CompletableFuture<ReadSnapshot> openSnapshot(
      ResourceSelection selection, ShardMap shardMap) {
    int version = shardMap.getVersion();
    List<ScanSegment> segments = splitSelection(selection, shardMap);
    Map<Integer, List<ScanSegment>> segmentsByGroup =
        segments.stream()
            .collect(Collectors.groupingBy(ScanSegment::group, TreeMap::new, Collectors.toList()));
    segmentsByGroup.keySet().forEach(sessions::admitRead);
    Map<Integer, CompletableFuture<TimestampProof>> times = new TreeMap<>();
    // A commit that has returned is then settled, so the clock has passed its timestamp.
    segmentsByGroup.forEach(
        (group, groupSegments) ->
            times.put(
                group,
                passBarriers(selection, groupSegments, version)
                    .thenCompose(unused -> readTime(group, TimestampProof.getDefaultInstance()))));
    CompletableFuture<List<TimestampProof>> targetTimes =
        readTargetTime(selection, shardMap, times.keySet());
    CompletableFuture<ReadSnapshot> opened =
        awaitAll(times.values())
            .thenCompose(unused -> targetTimes)
            .thenCompose(added -> raiseClocks(times, added))
            .thenApply(
                cursor ->
                    new SnapshotReader(dispatcher, sessions, selection, segments, version, cursor));
    return opened
        .thenCompose(unused -> passFinalBarriers(selection, segmentsByGroup.values(), version))
        .thenCompose(
            unused ->
                splitSelection(selection, router.getShardMap()).equals(segments)
                    ? opened
                    : openSnapshot(selection));
  }

  /**
   * Completes once the client has the membership changes that the groups knew at their certified
   * clocks. One faulty replica can relay a certificate, but a barrier's quorum includes an honest
   * signer, which sends its changes before its answer. During a move, the barriers also show that
   * no seal precedes the snapshot's timestamp.
   */
  private CompletableFuture<Void> passFinalBarriers(
      ResourceSelection selection, Collection<List<ScanSegment>> groupSegments, int version) {
    int passedCount = ScanSegment.dependsOnMembership(selection) ? 1 : 0;
    int count = router.getShardMap().findOpenMove() == null ? passedCount : Integer.MAX_VALUE;
    return awaitAll(
        groupSegments.stream()
            .map(
                segments ->
                    passBarriers(selection, segments.stream().limit(count).toList(), version))
            .toList());
  }

  /**
   * Returns the time of the target of an open move of the selection, since the position of the
   * move's start may be pruned. The final barriers show that it precedes the activation. The list
   * is empty if the target does not answer, which must not fail a snapshot of the source.
   */
  private CompletableFuture<List<TimestampProof>> readTargetTime(
      ResourceSelection selection, ShardMap shardMap, Set<Integer> groups) {
    ZoneMove move = shardMap.findOpenMove();
    if (move == null
        || !groups.contains(move.source())
        || groups.contains(move.target())
        || !isMoved(selection, shardMap, move)) {
      return CompletableFuture.completedFuture(List.of());
    }
    return CompletableFuture.supplyAsync(
            () -> QuorumRead.createNonce(environment), dispatcher::execute)
        .thenCompose(
            nonce ->
                dispatcher.startStep(
                    deadline,
                    new GroupTimeCall(
                        sessions, move.target(), nonce, TimestampProof.getDefaultInstance()),
                    Duration.ofNanos(Timing.STALL_NANOS)))
        .handle((time, failure) -> failure == null ? List.of(time) : List.of());
  }

  private static boolean isMoved(ResourceSelection selection, ShardMap shardMap, ZoneMove move) {
    return selection instanceof ResourceSelection.Resources named
        ? named.resources().stream().anyMatch(resource -> shardMap.isMovedBy(resource, move))
        : MovedZoneStreams.listMoves(shardMap, ((ResourceSelection.Prefix) selection).prefix())
            .contains(move);
  }

  private static Position getPosition(TimestampProof time) {
    return Position.parseReceipt(time.getVerdict().getProof().getReceipts(0).toByteArray());
  }

  public ReadSnapshot resumeSnapshot(ResourceSelection selection, String pageToken) {
    PageToken token = PageToken.parseText(pageToken);
    List<ShardMap> versions = router.getShardMap().listVersions();
    if (token.shardMapVersion() >= versions.size()) {
      throw new FencelineException(
          FencelineException.Code.UNAVAILABLE,
          "the page token follows a zone move that this client has not learned yet");
    }
    return new SnapshotReader(
        dispatcher,
        sessions,
        selection,
        splitSelection(selection, versions.get(token.shardMapVersion())),
        token.shardMapVersion(),
        token.cursor());
  }

  private List<ScanSegment> splitSelection(ResourceSelection selection, ShardMap shardMap) {
    dispatcher.checkOpen();
    ClusterConfig config = environment.config();
    List<ScanSegment> segments =
        ScanSegment.splitSelection(
            selection, config, shardMap, environment.keyring().getPrincipal(), encoder);
    if (!config.getProtocolVersion().answersScans()) {
      throw FencelineException.createUpgradePending("a snapshot", ProtocolVersion.V4);
    }
    return segments;
  }

  private CompletableFuture<Void> passBarriers(
      ResourceSelection selection, List<ScanSegment> segments, int version) {
    int count = Math.min(segments.size(), BARRIER_WINDOW);
    CompletableFuture<Void> passed =
        awaitAll(
            segments.stream()
                .limit(count)
                .map(segment -> passBarrier(selection, segment, version))
                .toList());
    return count == segments.size()
        ? passed
        : passed.thenCompose(
            unused -> passBarriers(selection, segments.subList(count, segments.size()), version));
  }

  private CompletableFuture<ScanAnswer> passBarrier(
      ResourceSelection selection, ScanSegment segment, int version) {
    ScanQuery query =
        ScanQuery.newBuilder()
            .setShardMapVersion(version)
            .setSelection(segment.selection())
            .build();
    // The caller has not named such a terminal, so it cannot know that its addition is under way.
    BooleanSupplier expectsGrant =
        () -> ScanSegment.dependsOnMembership(selection) && isGranted(segment);
    return dispatcher.startStep(
        deadline, new ScanCall(sessions, segment.group(), query, expectsGrant));
  }

  private boolean isGranted(ScanSegment segment) {
    return environment
        .config()
        .isGranted(
            environment.keyring().getPrincipal(),
            Names.getTerminal(segment.selection().getPrefix()));
  }

  private CompletableFuture<TimestampProof> readTime(int group, TimestampProof minimum) {
    return CompletableFuture.supplyAsync(
            () -> QuorumRead.createNonce(environment), dispatcher::execute)
        .thenCompose(
            nonce ->
                dispatcher.startStep(deadline, new GroupTimeCall(sessions, group, nonce, minimum)));
  }

  /**
   * Makes every group pass the highest of the clocks, so that none can commit below it. The cursor
   * keeps the first positions, which no effect above that timestamp precedes. So the highest
   * includes {@code targetTimes}, whose groups are not read and need not pass it.
   */
  private CompletableFuture<SnapshotCursor> raiseClocks(
      Map<Integer, CompletableFuture<TimestampProof>> times, List<TimestampProof> targetTimes) {
    TimestampProof highest =
        Stream.concat(times.values().stream().map(CompletableFuture::join), targetTimes.stream())
            .max(Comparator.comparingLong(TimestampProof::getTimestamp))
            .orElseThrow();
    List<Position> positions = new ArrayList<>();
    targetTimes.forEach(time -> positions.add(getPosition(time)));
    List<CompletableFuture<TimestampProof>> raised = new ArrayList<>();
    times.forEach(
        (group, time) -> {
          positions.add(getPosition(time.join()));
          if (time.join().getTimestamp() < highest.getTimestamp()) {
            raised.add(readTime(group, highest));
          }
        });
    return awaitAll(raised)
        .thenApply(unused -> new SnapshotCursor(highest.getTimestamp(), positions));
  }

  /** Fails with the first failure, so that a refusal does not wait for a group that is down. */
  private static CompletableFuture<Void> awaitAll(
      Collection<? extends CompletableFuture<?>> calls) {
    CompletableFuture<Void> all =
        CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new));
    for (CompletableFuture<?> call : calls) {
      var unused =
          call.handle((result, failure) -> failure != null && all.completeExceptionally(failure));
    }
    return all;
  }
}
