package dev.fenceline.client.stream;

import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.Position;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a restored group still has every command that an executor has received. A lost one
 * may have run, and would run again if its planner retried the decision. Use it only on the
 * scheduler's thread.
 */
final class LostCommandCheck {
  private final Function<Position, GroupSubscription> subscribe;
  private final Consumer<Throwable> onFailure;

  private @Nullable Position lastCommandPosition;
  private long checkedRestartEpoch;
  private @Nullable GroupSubscription probe;

  /** {@code subscribe} opens a subscription that discards its deliveries. */
  LostCommandCheck(Function<Position, GroupSubscription> subscribe, Consumer<Throwable> onFailure) {
    this.subscribe = subscribe;
    this.onFailure = onFailure;
  }

  void recordCommandBlock(Position position) {
    if (lastCommandPosition == null || position.isAfter(lastCommandPosition)) {
      lastCommandPosition = position;
    }
  }

  /** Starts the check of the history of {@code restartEpoch}, and returns whether it has passed. */
  boolean checkHistory(long restartEpoch) {
    if (lastCommandPosition == null) {
      checkedRestartEpoch = restartEpoch;
    } else if (checkedRestartEpoch < restartEpoch && probe == null) {
      GroupSubscription started = subscribe.apply(lastCommandPosition);
      probe = started;
      var unused =
          started
              .getStartConfirmation()
              .whenComplete((result, failure) -> endProbe(started, restartEpoch, failure));
    }
    return checkedRestartEpoch >= restartEpoch;
  }

  void cancelProbe() {
    GroupSubscription ended = probe;
    probe = null;
    if (ended != null) {
      ended.cancel();
    }
  }

  private void endProbe(GroupSubscription ended, long restartEpoch, @Nullable Throwable wrapper) {
    if (!ended.equals(probe)) {
      return;
    }
    cancelProbe();
    // Pruning waits for this consumer, so the block precedes one that it has had in this history.
    if (wrapper == null
        || (wrapper.getCause() instanceof DeliveryException failure
            && failure.getCode() == DeliveryException.Code.POSITION_PRUNED)) {
      checkedRestartEpoch = restartEpoch;
    } else {
      onFailure.accept(wrapper);
    }
  }
}
