package dev.fenceline.client.internal.query;

import com.google.protobuf.ByteString;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.PageRequest;
import dev.fenceline.client.ReadSnapshot;
import dev.fenceline.client.ResourceSelection;
import dev.fenceline.client.ResourceState;
import dev.fenceline.client.SnapshotPage;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.SnapshotCursor;
import dev.fenceline.client.internal.call.CallDeadline;
import dev.fenceline.client.internal.call.Dispatcher;
import dev.fenceline.client.internal.group.GroupSessions;
import dev.fenceline.client.internal.group.ZoneRouter;
import dev.fenceline.protocol.AmbiguousNames;
import dev.fenceline.protocol.InputRules;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.wire.LeaseRecord;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ScanAnswer;
import dev.fenceline.protocol.wire.ScanPosition;
import dev.fenceline.protocol.wire.ScanQuery;
import dev.fenceline.protocol.wire.ScannedResource;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads one snapshot. Free windows and leases by holder are filters over its resources. */
final class SnapshotReader implements ReadSnapshot {
  /** The heap of a blocked window, or of a lease with a short holder. */
  private static final long ITEM_BYTES = 96;

  private static final long LEASE_BYTES_WITHOUT_HOLDER = 64;
  private static final long TARGET_BYTES = SnapshotPage.TARGET_LEASES * ITEM_BYTES;
  private static final long MAX_BYTES = SnapshotPage.MAX_LEASES * ITEM_BYTES;

  /** Converts a resource, of whose leases {@code state} has all that overlap {@code window}. */
  private interface Filter<T> {
    List<T> selectItems(ResourceState state, TimeWindow window);
  }

  /** Collects one {@link SnapshotPage} from consecutive pages of replicas. */
  private final class PageCollector<T> {
    private final TimeWindow window;
    private final int limit;
    private final ByteString queryBytes;
    private final Filter<T> filter;
    private final CallDeadline deadline = dispatcher.createDeadline();
    private final Map<String, List<T>> itemsByResource = new TreeMap<>();
    private int segmentIndex;
    private ScanPosition start = ScanPosition.getDefaultInstance();
    private long byteCount;

    /** The leases so far of the resource at {@code start}, and the time from which they count. */
    private ResourceAnswer.@Nullable Builder partialState;

    private long partialStartTime;

    PageCollector(String parameters, TimeWindow window, PageRequest page, Filter<T> filter) {
      this.window = window;
      this.limit = page.limit();
      this.filter = filter;
      ByteString bytes =
          ByteString.copyFromUtf8(window.start() + " " + window.end() + " " + parameters);
      this.queryBytes =
          bytes.concat(
              selection instanceof ResourceSelection.Prefix prefix
                  ? ByteString.copyFromUtf8(" " + prefix.prefix())
                  : segmentBytes);
      page.token().map(PageToken::parseText).ifPresent(this::continueAt);
    }

    private void continueAt(PageToken token) {
      segmentIndex = token.segmentIndex();
      start = token.start();
      if (token.isOfQuery(queryBytes) && token.segmentChecksum() != segmentChecksum) {
        throw new FencelineException(
            FencelineException.Code.SNAPSHOT_EXPIRED,
            "the selection has other terminals than at the first page; open a new snapshot");
      }
      if (!token.equals(createToken()) || segmentIndex < 0 || segmentIndex >= segments.size()) {
        throw new IllegalArgumentException(
            "the page token is damaged or belongs to another query; repeat the parameters of the"
                + " first page");
      }
    }

    CompletableFuture<SnapshotPage<T>> readPages() {
      ScanSegment segment = segments.get(segmentIndex);
      Position position = cursor.getPosition(segment.group());
      int resourceLimit = byteCount >= TARGET_BYTES ? 1 : countRemainingResources();
      ScanQuery query =
          ScanQuery.newBuilder()
              .setSelection(segment.selection())
              .setTimestamp(cursor.timestamp())
              .setSequence(position.getSequence())
              .setEpoch(position.getEpoch())
              .setFrom(window.start())
              .setTo(window.end())
              .setResourceLimit(Math.min(resourceLimit, Limits.MAX_SCAN_RESOURCES))
              .setStart(start)
              .setShardMapVersion(shardMapVersion)
              .build();
      return dispatcher
          .startStep(deadline, new ScanCall(sessions, segment.group(), query))
          .exceptionallyCompose(SnapshotReader::convertMoveFailure)
          .thenCompose(this::addPage);
    }

    private CompletableFuture<SnapshotPage<T>> addPage(ScanAnswer page) {
      page.getResourcesList().forEach(this::addResource);
      start = page.getNext();
      segmentIndex += page.hasNext() ? 0 : 1;
      boolean isLast = segmentIndex == segments.size();
      long maxByteCount = partialState == null ? TARGET_BYTES : MAX_BYTES;
      // A timeout would discard the page. A selection that one scan could hold is never divided.
      boolean isLate =
          !deadline.isInFirstHalf()
              && (page.hasNext() || itemsByResource.size() >= Limits.MAX_SCAN_RESOURCES);
      if (!isLast && !isLate && countRemainingResources() > 0 && byteCount < maxByteCount) {
        return readPages();
      }
      if (partialState != null) {
        finishResource(start.getResource(), partialState.build(), start.getLeaseTime());
      }
      return CompletableFuture.completedFuture(
          new SnapshotPage<>(
              itemsByResource.values().stream().flatMap(List::stream).toList(),
              isLast ? Optional.empty() : Optional.of(createToken().formatText())));
    }

    private void addResource(ScannedResource scanned) {
      ResourceAnswer state = scanned.getState();
      byteCount +=
          state.getLeasesList().stream().mapToLong(SnapshotReader::computeLeaseBytes).sum();
      if (partialState == null) {
        byteCount += state.getBlockedWindowsCount() * ITEM_BYTES;
        boolean isContinued =
            start.hasLeaseTime() && start.getResource().equals(scanned.getResource());
        partialStartTime = isContinued ? start.getLeaseTime() : window.start();
      } else {
        // The first piece has all blocked windows.
        partialState
            .mergeFrom(state.toBuilder().clearBlockedWindows().build())
            .setHasMoreLeases(state.getHasMoreLeases());
      }
      if (!state.getHasMoreLeases()) {
        finishResource(
            scanned.getResource(),
            partialState == null ? state : partialState.build(),
            window.end());
      } else if (partialState == null) {
        partialState = state.toBuilder();
      }
    }

    private void finishResource(String resource, ResourceAnswer answer, long endTime) {
      partialState = null;
      if (answer.getVersion() == 0) {
        Queries.refuseEmptyAnswer(InputRules.describeMissingResource(resource));
      }
      ResourceState state = Queries.createState(resource, answer, Optional.empty());
      itemsByResource.put(
          resource, filter.selectItems(state, new TimeWindow(partialStartTime, endTime)));
    }

    private int countRemainingResources() {
      return limit - itemsByResource.size();
    }

    private PageToken createToken() {
      return PageToken.createToken(
          cursor, shardMapVersion, segmentIndex, start, segmentChecksum, queryBytes);
    }
  }

  private final Dispatcher dispatcher;
  private final GroupSessions sessions;
  private final ResourceSelection selection;
  private final List<ScanSegment> segments;
  private final ByteString segmentBytes;
  private final int segmentChecksum;
  private final int shardMapVersion;
  private final SnapshotCursor cursor;

  SnapshotReader(
      Dispatcher dispatcher,
      GroupSessions sessions,
      ResourceSelection selection,
      List<ScanSegment> segments,
      int shardMapVersion,
      SnapshotCursor cursor) {
    this.shardMapVersion = shardMapVersion;
    this.dispatcher = dispatcher;
    this.sessions = sessions;
    this.selection = selection;
    this.segments = segments;
    segmentBytes =
        ByteString.copyFrom(
            segments.stream().map(segment -> segment.selection().toByteString()).toList());
    segmentChecksum = PageToken.computeChecksum(segmentBytes);
    this.cursor = cursor;
  }

  @Override
  public SnapshotCursor getCursor() {
    return cursor;
  }

  @Override
  public CompletableFuture<SnapshotPage<ResourceState>> listResources(
      TimeWindow window, PageRequest page) {
    return readPage("resources", window, page, (state, covered) -> List.of(state));
  }

  @Override
  public CompletableFuture<SnapshotPage<FreeWindows>> findFreeWindows(
      TimeWindow window, Duration minimumLength, PageRequest page) {
    long minimumSeconds = Queries.checkSearch(window, minimumLength);
    return readPage(
        "windows " + minimumSeconds,
        window,
        page,
        (state, covered) -> {
          List<TimeWindow> gaps = FreeWindowSearch.listGaps(state, covered, minimumSeconds);
          return gaps.isEmpty()
              ? List.of()
              : List.of(new FreeWindows(state.resource(), state.version(), gaps));
        });
  }

  @Override
  public CompletableFuture<SnapshotPage<HeldLease>> listLeasesByHolder(
      String holder, TimeWindow window, PageRequest page) {
    Names.checkText("holder", holder, 1, Limits.MAX_NAME_BYTES);
    InputRules.throwIfPresent(AmbiguousNames.describeName("holder", holder));
    return readPage(
        "leases " + holder,
        window,
        page,
        (state, covered) ->
            state.leases().stream()
                .filter(lease -> lease.holder().equals(holder))
                .map(lease -> new HeldLease(state.resource(), lease.start(), lease.end(), holder))
                .toList());
  }

  private <T> CompletableFuture<SnapshotPage<T>> readPage(
      String parameters, TimeWindow window, PageRequest page, Filter<T> filter) {
    InputRules.throwIfPresent(InputRules.describeTime("from", window.start()));
    PageCollector<T> collector = new PageCollector<>(parameters, window, page, filter);
    return collector.deadline.runSteps(unused -> collector.readPages());
  }

  /** A string takes up to 2 bytes for each of UTF-8, and JSON takes 6 for a control character. */
  private static long computeLeaseBytes(LeaseRecord lease) {
    ByteString holder = lease.getHolderBytes();
    long byteCount = LEASE_BYTES_WITHOUT_HOLDER;
    for (int index = 0; index < holder.size(); index++) {
      byteCount += Byte.toUnsignedInt(holder.byteAt(index)) < ' ' ? 6 : 2;
    }
    return Math.max(byteCount, ITEM_BYTES);
  }

  private static CompletableFuture<ScanAnswer> convertMoveFailure(Throwable failure) {
    return CompletableFuture.failedFuture(
        ZoneRouter.isMoveFailure(failure)
            ? new FencelineException(
                FencelineException.Code.SNAPSHOT_EXPIRED,
                "a zone of the snapshot has moved to another group; open a new snapshot")
            : failure);
  }
}
