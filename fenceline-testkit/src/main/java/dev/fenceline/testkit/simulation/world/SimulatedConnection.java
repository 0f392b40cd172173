package dev.fenceline.testkit.simulation.world;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.Frame;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** One process's end of a connection. A socket is a pair of {@link Pipe}s. */
final class SimulatedConnection implements Connection {
  /** How the connection gets its sockets. */
  enum Kind {
    DIALING,

    /** It ends with its only socket. */
    INBOUND
  }

  private static final long MIN_REDIAL_NANOS = 20_000_000;
  private static final long MAX_REDIAL_NANOS = 500_000_000;

  private final SimulatedNetwork network;
  private final SimulatedProcess process;
  private final Host peer;
  private final Kind kind;
  private final ArrayDeque<Frame> deferredFrames = new ArrayDeque<>();
  private Scheduler.@Nullable Timer deferralTimer;
  private @Nullable Pipe output;
  private long redialNanos = MIN_REDIAL_NANOS;
  private boolean isClosed;

  SimulatedConnection(SimulatedNetwork network, SimulatedProcess process, Host peer, Kind kind) {
    this.network = network;
    this.process = process;
    this.peer = peer;
    this.kind = kind;
    if (kind == Kind.DIALING) {
      process.schedule(network.drawDelayNanos(process.getHost(), peer), this::dial);
    }
  }

  SimulatedProcess getProcess() {
    return process;
  }

  @Nullable Pipe getOutput() {
    return output;
  }

  private void dial() {
    if (isClosed || output != null) {
      return;
    }
    SimulatedProcess listener = peer.getProcess();
    if (listener != null && !process.knowsAddress(listener)) {
      process.pollChanges();
    }
    SimulatedProcess target = process.exchangeGreetings(peer);
    if (target == null) {
      handleDisconnection();
      return;
    }
    network.recordHandshake(process.getHost(), peer);
    SimulatedConnection accepted = target.acceptConnection(process.getHost());
    Pipe forward = new Pipe(network, this, accepted);
    Pipe backward = new Pipe(network, accepted, this);
    forward.setReverse(backward);
    backward.setReverse(forward);
    redialNanos = MIN_REDIAL_NANOS;
    accepted.attachSocket(backward);
    attachSocket(forward);
  }

  private void attachSocket(Pipe pipe) {
    if (output != null) {
      output.resetSocket();
      detachSocket(output);
    }
    output = pipe;
    process.getEndpoint().onConnected(this);
  }

  /** Reports the end of the socket that {@code pipe} writes to, unless another has replaced it. */
  void detachSocket(Pipe pipe) {
    if (pipe.equals(output)) {
      output = null;
      deferredFrames.clear();
      handleDisconnection();
    }
  }

  private void handleDisconnection() {
    if (kind == Kind.DIALING) {
      process.schedule(redialNanos, this::dial);
      redialNanos = Math.min(MAX_REDIAL_NANOS, redialNanos * 2);
    } else if (kind == Kind.INBOUND) {
      process.removeConnection(this);
    }
    process.getEndpoint().onDisconnected(this);
  }

  /** Passes on the changes that the peer lacks, and closes the socket if they retire its key. */
  void applyMembership() {
    Pipe pipe = output;
    if (pipe == null) {
      return;
    }
    SimulatedIdentity peerIdentity = pipe.getReceiverIdentity();
    process.listChangesFor(peerIdentity).forEach(pipe::sendChange);
    if (process.getIdentity().refusesPeer(peerIdentity)) {
      breakSocket(true);
      process.execute(() -> detachSocket(pipe));
    }
  }

  /** Ends the socket from this side. Frames in flight arrive only if {@code isOrderly}. */
  void breakSocket(boolean isOrderly) {
    if (output != null) {
      output.closeFromSender(isOrderly);
    }
  }

  @Override
  public Principal getPeer() {
    return peer.getPrincipal();
  }

  @Override
  public boolean send(Frame frame) {
    process.checkEventLoop("Connection.send");
    if (!deferredFrames.isEmpty()) {
      process.execute(this::flush);
    }
    return writeFrame(frame);
  }

  @Override
  public boolean sendDeferred(Frame frame) {
    process.checkEventLoop("Connection.sendDeferred");
    if (deferralTimer == null) {
      deferralTimer = process.schedule(MAX_DEFERRAL_NANOS, this::flush);
    }
    return output != null && deferredFrames.add(frame);
  }

  @Override
  public void flush() {
    if (deferralTimer != null) {
      deferralTimer.cancel();
      deferralTimer = null;
    }
    while (!deferredFrames.isEmpty()) {
      writeFrame(deferredFrames.remove());
    }
  }

  private boolean writeFrame(Frame frame) {
    return output != null && process.isAlive() && output.sendFrame(frame);
  }

  @Override
  public boolean isConnected() {
    return output != null;
  }

  @Override
  public boolean isWritable() {
    return output != null && output.isWritable();
  }

  @Override
  public void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    breakSocket(true);
    process.removeConnection(this);
    output = null;
  }
}
