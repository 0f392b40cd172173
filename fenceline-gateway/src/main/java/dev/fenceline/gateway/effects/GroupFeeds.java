package dev.fenceline.gateway.effects;

import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Assigns one group's followers to feeds. Each reads the most advanced feed that continues from its
 * position, so feeds merge as they catch up. A follower that no feed serves gets a new one, which
 * collects the others that it passes. Use it on the streams' thread.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class GroupFeeds implements Feed.Listener {
  /** A feed that is paused for this long is closed, and one that is this old yields to another. */
  static final Duration TIME_SLICE = Duration.ofSeconds(5);

  /** These failures concern one position. Any other ends all watches of the group. */
  private static final Set<DeliveryException.Code> POSITION_FAILURES =
      EnumSet.of(
          DeliveryException.Code.POSITION_PRUNED,
          DeliveryException.Code.POSITION_BEYOND_HEAD,
          DeliveryException.Code.HISTORY_MISMATCH,
          DeliveryException.Code.COMMITS_LOST);

  private final WatchHub hub;
  private final Upstream upstream;
  private final int group;

  /** Oldest first. */
  private final List<Feed> feeds = new ArrayList<>();

  /** In the order in which they get a feed of their own. */
  private final SequencedSet<Follower> followers = new LinkedHashSet<>();

  /** The head query that starts next. Only one that starts after a request may answer it. */
  private @Nullable CompletableFuture<Position> nextHead;

  private int runningHeadQueryCount;
  private boolean isLowestNext = true;

  GroupFeeds(WatchHub hub, Upstream upstream, int group) {
    this.hub = hub;
    this.upstream = upstream;
    this.group = group;
  }

  /** Requests that arrive during a query share one that starts at the next tick. */
  CompletableFuture<Position> readHead() {
    if (runningHeadQueryCount == 0) {
      return startHeadQuery();
    }
    if (nextHead == null) {
      nextHead = new CompletableFuture<>();
    }
    return nextHead;
  }

  Follower addFollower(Watch watch, Position position) {
    var follower = new Follower(watch, this, position);
    followers.add(follower);
    if (feeds.isEmpty()) {
      openFeed(follower);
    }
    follower.selectFeed();
    return follower;
  }

  void removeFollower(Follower follower) {
    followers.remove(follower);
  }

  int getFeedCount() {
    return feeds.size();
  }

  boolean isIdle() {
    return followers.isEmpty() && feeds.isEmpty() && runningHeadQueryCount == 0;
  }

  @Nullable Feed findFeed(Position position) {
    Feed best = null;
    for (Feed feed : feeds) {
      if (feed.continuesFrom(position)
          && (best == null || feed.getTail().isAfter(best.getTail()))) {
        best = feed;
      }
    }
    return best;
  }

  void sendEvents() {
    List.copyOf(followers).forEach(follower -> follower.watch.sendEvents());
  }

  void onTick() {
    CompletableFuture<Position> head = nextHead;
    if (head != null) {
      nextHead = null;
      startHeadQuery()
          .whenComplete(
              (position, failure) -> {
                var _ =
                    failure == null ? head.complete(position) : head.completeExceptionally(failure);
              });
    }
    Set<Feed> usedFeeds = new HashSet<>();
    for (Follower follower : followers) {
      follower.selectFeed();
      usedFeeds.add(follower.feed);
    }
    closeFeeds(
        feed -> !usedFeeds.contains(feed) || feed.getPausedTime().compareTo(TIME_SLICE) >= 0);
    feeds.forEach(feed -> feed.trimBlocks(hub.getMaxFeedBytes()));
    serveNextFollower();
  }

  @Override
  public void onProgress(Feed feed) {
    feed.trimBlocks(hub.getMaxFeedBytes());
    hub.scheduleEvents(this);
  }

  /** The other feeds may hold blocks that the restore has discarded. */
  @Override
  public void onRestore(Feed feed) {
    closeFeeds(other -> !other.equals(feed));
  }

  @Override
  public void onFailure(Feed feed, Throwable failure) {
    boolean isOfPosition =
        failure.getCause() instanceof DeliveryException cause
            && POSITION_FAILURES.contains(cause.getCode());
    // A feed that fails after its confirmation may have seen a restore.
    closeFeeds(other -> other.equals(feed) || !isOfPosition || feed.isConfirmed());
    for (Follower follower : List.copyOf(followers)) {
      if (!isOfPosition || follower.position.equals(feed.getTail())) {
        follower.watch.endWithFailure(failure);
      }
    }
    serveNextFollower();
  }

  void closeFeeds(Predicate<Feed> selection) {
    List<Feed> closed = feeds.stream().filter(selection).toList();
    if (!closed.isEmpty()) {
      feeds.removeAll(closed);
      closed.forEach(Feed::close);
      followers.forEach(Follower::selectFeed);
    }
  }

  /**
   * A follower first waits for a tick, since a feed may be about to reach its position. New feeds
   * alternate between the lowest position, which passes the most followers, and the next in turn.
   */
  private void serveNextFollower() {
    Follower next =
        followers.stream()
            .filter(follower -> follower.feed == null && !follower.watch.isWritePending())
            .filter(follower -> follower.getWaitTime().compareTo(WatchHub.TICK_INTERVAL) >= 0)
            .reduce(
                (first, later) ->
                    isLowestNext && first.position.isAfter(later.position) ? later : first)
            .orElse(null);
    if (next == null) {
      return;
    }
    if (feeds.size() >= hub.getMaxFeedsPerGroup()) {
      findReplaceableFeed().ifPresent(feed -> closeFeeds(feed::equals));
    }
    if (feeds.size() < hub.getMaxFeedsPerGroup()) {
      openFeed(next);
      isLowestNext = !isLowestNext;
      followers.forEach(Follower::selectFeed);
    }
  }

  /** The most advanced feed serves the current readers, so it never yields. */
  private Optional<Feed> findReplaceableFeed() {
    Optional<Feed> leader =
        feeds.stream()
            .filter(Feed::isConfirmed)
            .reduce((best, feed) -> feed.getTail().isAfter(best.getTail()) ? feed : best);
    return feeds.stream()
        .filter(feed -> !Optional.of(feed).equals(leader))
        .filter(
            feed -> feed.getPausedTime().isPositive() || feed.getAge().compareTo(TIME_SLICE) >= 0)
        .findFirst();
  }

  private void openFeed(Follower follower) {
    feeds.add(new Feed(hub.getEventLoop(), upstream, follower.position, this));
    followers.addLast(follower);
  }

  private CompletableFuture<Position> startHeadQuery() {
    runningHeadQueryCount++;
    return upstream
        .readHead(group)
        .whenCompleteAsync((_, _) -> runningHeadQueryCount--, hub.getEventLoop());
  }
}
