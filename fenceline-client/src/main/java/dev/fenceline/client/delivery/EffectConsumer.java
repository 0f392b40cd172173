package dev.fenceline.client.delivery;

import dev.fenceline.client.internal.NettyClients;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/**
 * Delivers committed effects, each once and in each resource's version order. It verifies every
 * block against the cluster file, and trusts no single replica.
 *
 * <p>It is thread-safe, and no method blocks except {@code open} and {@link #close}. All handlers
 * of a consumer run on one thread. Futures may complete on the network thread, so a dependent
 * action that blocks needs its own executor.
 */
public interface EffectConsumer extends AutoCloseable {
  /** Opens a registered consumer with the cluster file and its keys in {@code directory}. */
  static EffectConsumer open(Path directory, int consumerIndex) {
    return open(directory, Principal.ofConsumer(consumerIndex));
  }

  /** Opens a consumer as any member. Only a registered consumer can {@link #acknowledge}. */
  static EffectConsumer open(Path directory, Principal principal) {
    return NettyClients.openConsumer(ClusterDirectory.open(directory), principal, fork -> {});
  }

  /** Returns the groups that the cluster file lets this member read, in ascending order. */
  List<Integer> listGroups();

  /**
   * Calls {@code visitor} once for each group of {@link #listGroups}: for the present ones before
   * it returns, and for each later one on the network thread, where it must not block.
   */
  void visitGroups(IntConsumer visitor);

  /**
   * Delivers the blocks after {@code position}. A registered consumer gets {@link
   * DeliveryException.Code#POSITION_ACKNOWLEDGED} if it has acknowledged a later position.
   *
   * @throws IllegalArgumentException if the position's group is not in the cluster file
   * @throws IllegalStateException if the group has a subscription, or the consumer is closed
   */
  Subscription subscribe(Position position, DeliveryHandler handler);

  /**
   * Like {@link #subscribe}, but it also delivers acknowledged blocks, through {@code
   * replayEndSequence}. A later acknowledgement still shows that the storage is outdated.
   */
  Subscription subscribeForReplay(
      Position position, long replayEndSequence, DeliveryHandler handler);

  /**
   * Like {@link #subscribeForReplay(Position, long, DeliveryHandler)}. If a restore has discarded
   * {@code replayEnd}, the replay ends at the last block that it has kept.
   */
  Subscription subscribeForReplay(Position position, Position replayEnd, DeliveryHandler handler);

  /**
   * Delivers each effect that the cursor's groups commit after its snapshot, once, also outside the
   * snapshot's selection. It takes the subscription of each of those groups, and of each group to
   * which their zones move. For a group that has one already, it opens further connections.
   *
   * @throws IllegalArgumentException if a group is not in the cluster file
   * @throws IllegalStateException if the consumer is closed
   */
  default Watch watchEffects(SnapshotCursor cursor, Watch.Handler handler) {
    return watchEffects(cursor, "", handler);
  }

  /**
   * Like {@link #watchEffects(SnapshotCursor, Watch.Handler)}, for only the resources whose names
   * start with {@code prefix}. The watch ends with {@link IllegalArgumentException} if a group that
   * the cursor lacks can have such a resource.
   */
  Watch watchEffects(SnapshotCursor cursor, String prefix, Watch.Handler handler);

  /**
   * Declares that everything up to {@code position} is durably saved, which allows the group to
   * prune it. The group's subscription sends it within 5 s, or when it is cancelled. Without a
   * subscription the call has no effect, which only delays pruning.
   *
   * @throws IllegalArgumentException if the handler has not yet been given {@code position}
   * @throws IllegalStateException if this member is not a registered consumer
   */
  void acknowledge(Position position);

  /**
   * Like {@link #acknowledge}, but it sends at once, and completes when the group has certified the
   * acknowledgement. From then on, a store with an earlier position cannot subscribe. It fails with
   * {@link DeliveryException.Code#UNAVAILABLE} if the group's subscription is absent or ends.
   */
  CompletableFuture<Void> confirmPosition(Position position);

  /**
   * Returns a position after the group's effects of every commit that was certified before the
   * call. Like a read, it waits for the reservations and queued commits that the group has at that
   * time. It fails with {@link DeliveryException} if that takes longer than {@code timeout}.
   */
  CompletableFuture<Position> readHead(int group, Duration timeout);

  /**
   * Returns a position at or after every block that was certified before the call. It waits for no
   * other group, so a later block may apply an earlier commit.
   */
  CompletableFuture<Position> readCertifiedHead(int group, Duration timeout);

  /**
   * Cancels all subscriptions and closes the connections. It waits for a running handler, unless
   * that handler is the caller, and up to 3 s for the last acknowledgements.
   */
  @Override
  void close();
}
