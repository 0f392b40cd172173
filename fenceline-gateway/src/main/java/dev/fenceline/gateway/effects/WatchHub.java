package dev.fenceline.gateway.effects;

import dev.fenceline.client.delivery.Position;
import dev.fenceline.gateway.credentials.PeriodicTasks;
import dev.fenceline.gateway.http.Problem;
import dev.fenceline.gateway.http.Response;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs all watches of a gateway, and divides its limits among them. It has a thread apart from the
 * other requests, since each event costs a write for each reader. See journal/shared-watches.md.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class WatchHub {
  static final Duration TICK_INTERVAL = Duration.ofMillis(100);

  static final int MAX_WATCHES = 2_048;

  /** A reader that has blocked a write for this long yields to a new one, or to a shutdown. */
  private static final Duration EVICTION_TIMEOUT = Duration.ofSeconds(1);

  /** The heap for the blocks that all feeds keep for their slower readers. */
  private static final int MAX_BUFFERED_BYTES = 64 << 20;

  /** The groups share these feeds, beyond the first of each. */
  private static final int CATCH_UP_FEEDS = 16;

  private static final int MAX_FEEDS_PER_GROUP = 8;

  private final EventLoop eventLoop;
  private final Upstream upstream;
  private final Set<Watch> watches = new LinkedHashSet<>();
  private final Map<Integer, GroupFeeds> groups = new TreeMap<>();

  /** The groups with blocks that the next pass sends. */
  private final Set<GroupFeeds> changedGroups = new LinkedHashSet<>();

  private long nextPassNanos = System.nanoTime();
  private @Nullable Problem stopCause;

  // As of the last tick.
  private volatile int watchCount;
  private volatile int feedCount;

  WatchHub(EventLoop eventLoop, Upstream upstream) {
    this.eventLoop = eventLoop;
    this.upstream = upstream;
    PeriodicTasks.scheduleTask(eventLoop, TICK_INTERVAL, this::onTick);
  }

  /**
   * Any thread may call it. Each tick adds the new groups of {@code selection} to the watch.
   * Failing the returned future ends a watch that has not started.
   */
  CompletableFuture<Response> openWatch(
      Cursor cursor, EffectFilter filter, GroupSelection selection) {
    var watch = new Watch(eventLoop, filter, selection, this::getFeeds);
    CompletableFuture.runAsync(() -> addWatch(watch, cursor, selection), eventLoop)
        .thenCompose(_ -> watch.getResponse())
        .whenCompleteAsync((_, failure) -> endIfFailed(watch, failure), eventLoop);
    return watch.getResponse();
  }

  /**
   * Sends {@code cause} to every reader, and completes once all are closed. Any thread may call it.
   */
  CompletableFuture<Void> endWatches(Problem cause) {
    return CompletableFuture.completedFuture(cause)
        .thenComposeAsync(this::stopWatches, eventLoop)
        .completeOnTimeout(null, EVICTION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .thenRunAsync(() -> List.copyOf(watches).forEach(Watch::abortConnection), eventLoop);
  }

  int getWatchCount() {
    return watchCount;
  }

  int getFeedCount() {
    return feedCount;
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  long getMaxFeedBytes() {
    return MAX_BUFFERED_BYTES / Math.max(1, feedCount);
  }

  int getMaxFeedsPerGroup() {
    return Math.clamp(1L + CATCH_UP_FEEDS / Math.max(1, groups.size()), 2, MAX_FEEDS_PER_GROUP);
  }

  /**
   * Schedules a pass over the group's watches. Passes rest for as long as they run, so that many
   * readers get several blocks in one write, and a few get each at once.
   */
  void scheduleEvents(GroupFeeds group) {
    if (changedGroups.isEmpty()) {
      eventLoop.schedule(this::runPass, nextPassNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
    changedGroups.add(group);
  }

  private void runPass() {
    long startNanos = System.nanoTime();
    List<GroupFeeds> changed = List.copyOf(changedGroups);
    changedGroups.clear();
    changed.forEach(GroupFeeds::sendEvents);
    nextPassNanos = 2 * System.nanoTime() - startNanos;
  }

  private void addWatch(Watch watch, Cursor cursor, GroupSelection selection) {
    if (stopCause != null) {
      throw stopCause;
    }
    if (watches.size() == MAX_WATCHES) {
      evictBlockedWatch();
    }
    watches.add(watch);
    watch.getClosure().thenRun(() -> watches.remove(watch));
    if (cursor.positions().isEmpty()) {
      CompletableFuture.completedFuture(selection)
          .thenCompose(_ -> selection.readHeads(group -> readHead(watch, group)))
          .thenAcceptAsync(watch::followGroups, eventLoop)
          .whenCompleteAsync((_, failure) -> endIfFailed(watch, failure), eventLoop);
    } else {
      watch.followGroups(cursor.positions());
    }
  }

  /** Any thread may call it. A failure ends {@code watch} without waiting for its other groups. */
  private CompletableFuture<Position> readHead(Watch watch, int group) {
    return CompletableFuture.completedFuture(group)
        .thenComposeAsync(
            _ ->
                stopCause == null
                    ? getFeeds(group).readHead()
                    : CompletableFuture.<Position>failedFuture(stopCause),
            eventLoop)
        .whenCompleteAsync((_, failure) -> endIfFailed(watch, failure), eventLoop);
  }

  private static void endIfFailed(Watch watch, @Nullable Throwable failure) {
    if (failure != null) {
      watch.endWithFailure(failure);
    }
  }

  private void evictBlockedWatch() {
    watches.stream()
        .filter(watch -> watch.getBlockedTime().compareTo(EVICTION_TIMEOUT) >= 0)
        .findFirst()
        .orElseThrow(
            () ->
                Problem.fromCode(
                    "RESOURCE_EXHAUSTED",
                    "the gateway serves at most " + MAX_WATCHES + " effect streams"))
        .abortConnection();
  }

  private CompletableFuture<Void> stopWatches(Problem cause) {
    stopCause = cause;
    List<Watch> current = List.copyOf(watches);
    current.forEach(watch -> watch.endWithFailure(cause));
    groups.values().forEach(group -> group.closeFeeds(_ -> true));
    return CompletableFuture.allOf(
        current.stream().map(Watch::getClosure).toArray(CompletableFuture<?>[]::new));
  }

  private GroupFeeds getFeeds(int group) {
    return groups.computeIfAbsent(group, _ -> new GroupFeeds(this, upstream, group));
  }

  private void onTick() {
    List.copyOf(groups.values()).forEach(GroupFeeds::onTick);
    groups.values().removeIf(GroupFeeds::isIdle);
    List.copyOf(watches).forEach(Watch::onTick);
    watchCount = watches.size();
    feedCount = groups.values().stream().mapToInt(GroupFeeds::getFeedCount).sum();
  }
}
