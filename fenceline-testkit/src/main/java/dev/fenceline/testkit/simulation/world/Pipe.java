package dev.fenceline.testkit.simulation.world;

import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.SignedChange;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One direction of a socket. Like TCP, it holds frames during a partition until it times out. */
final class Pipe {
  /** A frame in flight; a null {@code frame} is the end of the stream. */
  private record Segment(long arrivalNanos, @Nullable Frame frame) {}

  private final SimulatedNetwork network;
  private final EventQueue queue;

  private final SimulatedConnection receiver;
  private final Host source;
  private final Host destination;
  private final ArrayDeque<Segment> segments = new ArrayDeque<>(4);
  private final Runnable deliveryTask = this::deliverSegments;
  private @Nullable Pipe reverse;
  private Scheduler.@Nullable Timer stallTimer;
  private boolean isDeliveryScheduled;
  private boolean isClosed;

  Pipe(SimulatedNetwork network, SimulatedConnection sender, SimulatedConnection receiver) {
    this.network = network;
    this.queue = network.getQueue();

    this.receiver = receiver;
    this.source = sender.getProcess().getHost();
    this.destination = receiver.getProcess().getHost();
  }

  void setReverse(Pipe reverse) {
    this.reverse = reverse;
  }

  private Pipe getReverse() {
    return Objects.requireNonNull(reverse);
  }

  boolean isWritable() {
    return segments.size() < network.getProfile().queueFrameCount() / 2;
  }

  boolean sendFrame(Frame frame) {
    if (segments.size() >= network.getProfile().queueFrameCount()) {
      return false;
    }
    Frame copy = network.transmitFrame(source, destination, frame);
    if (copy != null && !isClosed) {
      appendSegment(copy);
    }
    return true;
  }

  /** Like the transport, it loses a change only with the socket. */
  void sendChange(SignedChange change) {
    if (!isClosed) {
      appendSegment(Frame.newBuilder().setMembershipChange(change).build());
    }
  }

  SimulatedIdentity getReceiverIdentity() {
    return receiver.getProcess().getIdentity();
  }

  private void appendSegment(@Nullable Frame frame) {
    segments.add(new Segment(network.drawArrivalNanos(source, destination), frame));
    scheduleDelivery();
  }

  private void scheduleDelivery() {
    if (!isDeliveryScheduled && stallTimer == null && !segments.isEmpty()) {
      isDeliveryScheduled = true;
      queue.scheduleAt(segments.getFirst().arrivalNanos(), receiver.getProcess(), deliveryTask);
    }
  }

  private void deliverSegments() {
    SimulatedProcess process = receiver.getProcess();
    while (!segments.isEmpty() && segments.getFirst().arrivalNanos() <= queue.getNowNanos()) {
      if (network.isBlocked(source, destination)) {
        long deadlineNanos = queue.getNowNanos() + network.getProfile().socketTimeoutNanos();
        stallTimer = queue.scheduleAt(deadlineNanos, null, this::resetSocket);
        break;
      }
      Frame frame = segments.removeFirst().frame();
      if (frame == null) {
        receiver.detachSocket(getReverse());
      } else if (getReverse().equals(receiver.getOutput()) && process.isAlive()) {
        network.recordDelivery(source, destination, frame);
        process.deliverFrame(receiver, frame);
      }
    }
    isDeliveryScheduled = false;
    scheduleDelivery();
  }

  /** Retries the delivery after a change of the partitions. */
  void resumeDelivery() {
    if (stallTimer != null && !network.isBlocked(source, destination)) {
      stallTimer.cancel();
      stallTimer = null;
      scheduleDelivery();
    }
  }

  void closeFromSender(boolean isOrderly) {
    if (isClosed) {
      return;
    }
    isClosed = true;
    getReverse().discardSegments();
    if (isOrderly) {
      appendSegment(null);
    } else {
      segments.clear();
    }
    notifyReceiver(network.getProfile().socketTimeoutNanos());
  }

  /** Drops the frames in flight in both directions, and tells each end after a network delay. */
  void resetSocket() {
    for (Pipe pipe : List.of(this, getReverse())) {
      pipe.discardSegments();
      pipe.notifyReceiver(network.drawDelayNanos(source, destination));
    }
  }

  private void discardSegments() {
    isClosed = true;
    segments.clear();
  }

  private void notifyReceiver(long delayNanos) {
    receiver.getProcess().schedule(delayNanos, () -> receiver.detachSocket(getReverse()));
  }
}
