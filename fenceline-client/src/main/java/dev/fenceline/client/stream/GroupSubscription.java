package dev.fenceline.client.stream;

import com.google.protobuf.ByteString;
import dev.fenceline.client.delivery.DeliveredBlock;
import dev.fenceline.client.delivery.Delivery;
import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.DeliveryHandler;
import dev.fenceline.client.delivery.DeliveryStatus;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.Subscription;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.ReplicaStatus;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Passes a stream's blocks from the scheduler's thread to a handler on an executor, through a
 * bounded queue. It completes its termination outside its lock, and never while the handler runs.
 */
final class GroupSubscription implements Subscription, StreamListener {
  /** A delivery ends at the block that reaches this size. */
  private static final int DELIVERY_BYTES = 1 << 20;

  /** The stream requests no page while the queue is at either limit. */
  private static final int MAX_QUEUED_DELIVERIES = 4;

  private static final int MAX_QUEUED_BYTES = 4 << 20;

  private record QueuedDelivery(Delivery delivery, long byteCount) {}

  private final Scheduler scheduler;
  private final StreamConsumer streams;
  private final StreamMode mode;
  private final Executor executor;
  private final DeliveryHandler handler;
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private final CompletableFuture<Long> verifiedRestartEpoch = new CompletableFuture<>();
  private final CompletableFuture<Void> streamClosure = new CompletableFuture<>();
  private final CompletableFuture<Void> startConfirmation = new CompletableFuture<>();
  private final StallDetector stalls;
  private volatile Position position;

  /** The last position that the handler has been given. */
  private volatile Position offeredPosition;

  // Used only on the scheduler's thread.
  private final RepeatFilter repeatFilter;
  private @Nullable GroupStream stream;

  // Guarded by this.
  private final Deque<QueuedDelivery> queue = new ArrayDeque<>();
  private boolean isHandlerScheduled;
  private boolean isEnded;
  private @Nullable DeliveryException failure;

  GroupSubscription(
      Environment environment,
      StreamConsumer streams,
      StreamMode mode,
      Executor executor,
      Position position,
      DeliveryHandler handler) {
    this.scheduler = environment.scheduler();
    this.streams = streams;
    this.mode = mode;
    this.repeatFilter =
        new RepeatFilter(
            environment.membership(), environment.keyring(), position, mode.needsEveryEffect());
    this.stalls = new StallDetector(environment, position.getGroup());
    this.executor = executor;
    this.position = position;
    this.offeredPosition = position;
    this.handler = handler;
  }

  /** Runs on the scheduler's thread. */
  void openStream(Position start) {
    try {
      stream = streams.openStream(start, mode, this);
      updateStream();
    } catch (IllegalArgumentException exception) {
      failWithCause(DeliveryException.Code.HISTORY_MISMATCH, exception);
    }
  }

  void acknowledgePosition(Position saved) {
    checkOffered(saved);
    scheduler.execute(
        () -> {
          if (stream != null) {
            stream.acknowledgePosition(saved);
          }
        });
  }

  CompletableFuture<Void> confirmPosition(Position saved) {
    checkOffered(saved);
    return CompletableFuture.completedFuture(saved)
        .thenComposeAsync(
            durable ->
                stream == null
                    ? CompletableFuture.<Void>failedFuture(createEndFailure())
                    : stream.confirmPosition(durable),
            scheduler::execute);
  }

  /** Completes after the termination, once the stream has sent its last acknowledgement. */
  CompletableFuture<Void> getStreamClosure() {
    return streamClosure;
  }

  void failWithCause(DeliveryException.Code code, Throwable cause) {
    String message = "after sequence=" + position.getSequence() + ": " + cause;
    endSubscription(new DeliveryException(code, position.getGroup(), message, null, cause));
  }

  boolean isTerminated() {
    return termination.isDone();
  }

  @Override
  public Position getPosition() {
    return position;
  }

  @Override
  public CompletableFuture<Void> getTermination() {
    return termination.copy();
  }

  @Override
  public CompletableFuture<Long> getVerifiedRestartEpoch() {
    return verifiedRestartEpoch.copy();
  }

  @Override
  public void onPositionVerified(long restartEpoch) {
    verifiedRestartEpoch.complete(restartEpoch);
  }

  @Override
  public CompletableFuture<Void> getStartConfirmation() {
    return startConfirmation.copy();
  }

  @Override
  public void onPositionConfirmed() {
    if (!repeatFilter.isRebasing()) {
      startConfirmation.complete(null);
    }
  }

  @Override
  public DeliveryStatus getStatus() {
    return stalls.getStatus();
  }

  @Override
  public void onVotingReplica(int replicaIndex, ReplicaStatus status) {
    stalls.recordVotingReplica(replicaIndex, status);
  }

  @Override
  public boolean needsWaitingReservations() {
    return stalls.isSettlementDelayed();
  }

  @Override
  public void onForeignAcknowledgement() {
    stalls.recordSecondProcess();
  }

  @Override
  public void onTick(long headSequence, long sequence) {
    QueuedDelivery next;
    synchronized (this) {
      next = queue.peek();
    }
    long handledSequence =
        next == null ? sequence : next.delivery().blocks().get(0).getSequence() - 1;
    stalls.checkProgress(headSequence, sequence, handledSequence);
  }

  @Override
  public void cancel() {
    endSubscription(null);
  }

  @Override
  public void onFailure(DeliveryException streamFailure) {
    if (streamFailure.getCode() == DeliveryException.Code.COMMITS_LOST && !isTerminated()) {
      repeatFilter.startRebase();
      openStream(streamFailure.getResumePosition().orElseThrow());
    } else {
      endSubscription(streamFailure);
    }
  }

  @Override
  public void onBlocks(List<StreamBlock> blocks, StreamPosition end) {
    List<VerifiedBlock> marked;
    try {
      marked = repeatFilter.markBlocks(blocks, end.toPosition(position.getGroup()));
    } catch (DeliveryException divergence) {
      endSubscription(divergence);
      return;
    }
    onPositionConfirmed();
    List<QueuedDelivery> deliveries = splitBlocks(marked, repeatFilter.getPosition());
    synchronized (this) {
      if (isEnded) {
        return;
      }
      queue.addAll(deliveries);
    }
    updateStream();
    startNextStep();
  }

  private void checkOffered(Position saved) {
    if (saved.isAfter(offeredPosition)) {
      throw new IllegalArgumentException(
          "position %s is not delivered; the last delivery ends at %s"
              .formatted(saved, offeredPosition));
    }
  }

  private DeliveryException createEndFailure() {
    return new DeliveryException(
        DeliveryException.Code.UNAVAILABLE, position.getGroup(), "the subscription has ended");
  }

  private static List<QueuedDelivery> splitBlocks(List<VerifiedBlock> blocks, Position end) {
    List<QueuedDelivery> deliveries = new ArrayList<>();
    List<DeliveredBlock> pending = new ArrayList<>();
    long byteCount = 0;
    for (int index = 0; index < blocks.size(); index++) {
      VerifiedBlock block = blocks.get(index);
      byteCount += block.block().results().stream().mapToLong(ByteString::size).sum();
      pending.add(block);
      boolean isLast = index == blocks.size() - 1;
      if (isLast || byteCount >= DELIVERY_BYTES) {
        Delivery delivery = new Delivery(List.copyOf(pending), isLast ? end : block.getPosition());
        deliveries.add(new QueuedDelivery(delivery, byteCount));
        pending.clear();
        byteCount = 0;
      }
    }
    return deliveries;
  }

  private void endSubscription(@Nullable DeliveryException cause) {
    synchronized (this) {
      isEnded = true;
      queue.clear();
      if (failure == null) {
        failure = cause;
      }
    }
    scheduler.execute(this::updateStream);
    startNextStep();
  }

  /** Unless the handler is scheduled: schedules it, or completes the termination. */
  private void startNextStep() {
    Runnable step;
    synchronized (this) {
      DeliveryException cause = failure;
      if (isHandlerScheduled || (!isEnded && queue.isEmpty())) {
        return;
      } else if (!isEnded) {
        isHandlerScheduled = true;
        step = () -> executor.execute(this::runHandler);
      } else {
        step = () -> completeTermination(cause);
      }
    }
    step.run();
  }

  /** The stream closes only now, so that it sends what the last handler call acknowledged. */
  private void completeTermination(@Nullable DeliveryException cause) {
    scheduler.execute(
        () -> {
          if (stream == null) {
            streamClosure.complete(null);
          } else {
            var unused =
                stream.closeAfterAcknowledgement().thenRun(() -> streamClosure.complete(null));
          }
        });
    DeliveryException end = cause == null ? createEndFailure() : cause;
    verifiedRestartEpoch.completeExceptionally(end);
    startConfirmation.completeExceptionally(end);
    if (cause == null) {
      termination.complete(null);
    } else {
      termination.completeExceptionally(cause);
    }
  }

  private void runHandler() {
    QueuedDelivery next;
    synchronized (this) {
      next = queue.peek();
    }
    try {
      if (next != null) {
        offeredPosition = next.delivery().position();
        handler.handleDelivery(next.delivery());
        position = next.delivery().position();
      }
    } catch (Throwable cause) {
      failWithCause(DeliveryException.Code.HANDLER_FAILED, cause);
    }
    boolean wasFull;
    synchronized (this) {
      wasFull = isQueueFull();
      queue.poll();
      isHandlerScheduled = false;
    }
    if (wasFull) {
      scheduler.execute(this::updateStream);
    }
    startNextStep();
  }

  private void updateStream() {
    boolean isPaused;
    synchronized (this) {
      isPaused = isEnded || isQueueFull();
    }
    if (stream != null) {
      stream.setPaused(isPaused);
    }
  }

  private boolean isQueueFull() {
    return queue.size() >= MAX_QUEUED_DELIVERIES
        || queue.stream().mapToLong(QueuedDelivery::byteCount).sum() >= MAX_QUEUED_BYTES;
  }
}
