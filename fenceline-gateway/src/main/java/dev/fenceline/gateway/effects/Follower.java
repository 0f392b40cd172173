package dev.fenceline.gateway.effects;

import dev.fenceline.client.delivery.DeliveryStatus;
import dev.fenceline.client.delivery.Position;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** One watch's position in one group, and the feed that it reads. */
final class Follower {
  /** Exceeds the time after which a feed reports a more specific cause. */
  private static final Duration FEED_TIMEOUT = Duration.ofSeconds(7);

  final Watch watch;
  private final GroupFeeds feeds;

  /** The last block that needs no further event. */
  Position position;

  @Nullable Feed feed;

  /** Whether the last status event of the group was {@code stalled}. */
  boolean isStalled;

  /** When the follower last had a confirmed feed, or did not need one. */
  private long servedNanos = System.nanoTime();

  Follower(Watch watch, GroupFeeds feeds, Position position) {
    this.watch = watch;
    this.feeds = feeds;
    this.position = position;
  }

  @Nullable FormattedBlock readNextBlock() {
    FormattedBlock block = feed == null ? null : feed.readBlockAfter(position);
    if (block != null) {
      return block;
    }
    selectFeed();
    return feed == null ? null : feed.readBlockAfter(position);
  }

  void selectFeed() {
    feed = feeds.findFeed(position);
    if (isConfirmed() || watch.isWritePending()) {
      servedNanos = System.nanoTime();
    }
  }

  boolean isConfirmed() {
    return feed != null && feed.isConfirmed();
  }

  /** Returns for how long the reader could have taken events, but had no confirmed feed. */
  Duration getWaitTime() {
    return Duration.ofNanos(System.nanoTime() - servedNanos);
  }

  /** Returns nothing while it is too early to tell. */
  Optional<DeliveryStatus> findStatus() {
    Optional<DeliveryStatus> status =
        Optional.ofNullable(feed)
            .flatMap(Feed::findStatus)
            .filter(reported -> isConfirmed() || reported.stallCause().isPresent());
    if (status.isPresent() || getWaitTime().compareTo(FEED_TIMEOUT) < 0) {
      return status;
    }
    String cause = "the gateway has no confirmed subscription from this position yet";
    return Optional.of(new DeliveryStatus(getWaitTime(), Optional.of(cause), OptionalInt.empty()));
  }

  void close() {
    feeds.removeFollower(this);
  }
}
