package dev.fenceline.client.stream;

import dev.fenceline.client.delivery.DeliveredBranch;
import dev.fenceline.client.delivery.Delivery;
import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.EffectConsumer;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.SnapshotCursor;
import dev.fenceline.client.delivery.Subscription;
import dev.fenceline.client.delivery.Watch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** One subscription for each group of a cursor, without the commits that its snapshot includes. */
final class SnapshotWatch implements Watch {
  private final String prefix;
  private final Handler handler;
  private final List<Subscription> subscriptions = new ArrayList<>();
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
  private volatile SnapshotCursor cursor;

  SnapshotWatch(SnapshotCursor cursor, String prefix, Handler handler) {
    this.prefix = prefix;
    this.cursor = cursor;
    this.handler = handler;
  }

  /** The caller has checked that {@code consumer} can subscribe to every group. */
  void subscribeToGroups(EffectConsumer consumer) {
    List<Position> positions = cursor.positions();
    positions.forEach(start -> subscriptions.add(consumer.subscribe(start, this::deliverEffects)));
    CompletableFuture<?>[] ends = new CompletableFuture<?>[positions.size()];
    for (int index = 0; index < ends.length; index++) {
      int group = positions.get(index).getGroup();
      ends[index] =
          subscriptions
              .get(index)
              .getTermination()
              .whenComplete((unused, failure) -> endWatch(group, failure));
    }
    var unused =
        CompletableFuture.allOf(ends).whenComplete((none, failure) -> completeTermination());
  }

  @Override
  public SnapshotCursor getCursor() {
    return cursor;
  }

  @Override
  public CompletableFuture<Void> getTermination() {
    return termination.copy();
  }

  @Override
  public void cancel() {
    subscriptions.forEach(Subscription::cancel);
  }

  private synchronized void deliverEffects(Delivery delivery) throws Exception {
    try {
      delivery.blocks().forEach(block -> cursor.checkBlock(delivery.position().getGroup(), block));
    } catch (DeliveryException expiry) {
      firstFailure.compareAndSet(null, expiry);
      throw expiry;
    }
    SnapshotCursor next = cursor.withPosition(delivery.position());
    handler.handleBranches(
        delivery.listBranches().stream()
            .filter(branch -> !next.includesCommit(branch.commitTimestamp()))
            .map(this::selectEffects)
            .filter(branch -> !branch.effects().isEmpty())
            .toList(),
        next);
    cursor = next;
  }

  private DeliveredBranch selectEffects(DeliveredBranch branch) {
    return new DeliveredBranch(
        branch.decision(),
        branch.branchId(),
        branch.commitTimestamp(),
        branch.effects().stream()
            .filter(effect -> effect.effect().resource().startsWith(prefix))
            .toList());
  }

  private void endWatch(int group, @Nullable Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    boolean isRestored =
        cause instanceof DeliveryException exception
            && exception.getCode() == DeliveryException.Code.COMMITS_LOST;
    firstFailure.compareAndSet(null, isRestored ? cursor.createExpiry(group) : cause);
    cancel();
  }

  private void completeTermination() {
    Throwable failure = firstFailure.get();
    if (failure == null) {
      termination.complete(null);
    } else {
      termination.completeExceptionally(failure);
    }
  }
}
