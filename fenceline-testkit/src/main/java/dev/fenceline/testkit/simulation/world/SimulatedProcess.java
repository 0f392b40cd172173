package dev.fenceline.testkit.simulation.world;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.runtime.CpuTimes;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.runtime.Network;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.SignedChange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One run of a node, from its start to its crash. */
public final class SimulatedProcess implements Scheduler, Network {
  /** The wall clock at simulated time 0: 2027-01-01T12:00:00Z. */
  public static final long START_WALL_CLOCK_MS = 1_798_804_800_000L;

  private static final long POLL_INTERVAL_NANOS = 2_500_000_000L;

  private final SimulatedNetwork network;
  private final EventQueue queue;
  private final Host host;
  private long monotonicOriginNanos;
  private final Map<Principal, SimulatedConnection> dialedConnections = new HashMap<>();
  private final Set<SimulatedConnection> connections = new LinkedHashSet<>();
  private final List<EventQueue.Event> deferredEvents = new ArrayList<>();
  private @Nullable Endpoint endpoint;
  private UnaryOperator<Frame> inboundRewriter = UnaryOperator.identity();
  private @Nullable SimulatedIdentity identity;
  private @Nullable String address;
  private boolean withholdsChanges;
  private long nextPollNanos;
  private int pollCount;
  private boolean isPaused;
  private boolean isAlive = true;
  private boolean isOnEventLoop = true;
  private long wakeUpDelayNanos;

  /** The events that wait for the CPU, which is in use until {@code busyEndNanos}. */
  private final ArrayDeque<EventQueue.Event> runnableEvents = new ArrayDeque<>();

  private long busyEndNanos;

  SimulatedProcess(SimulatedNetwork network, Host host, long monotonicOriginNanos) {
    this.network = network;
    this.queue = network.getQueue();
    this.host = host;
    this.monotonicOriginNanos = monotonicOriginNanos;
  }

  public void setEndpoint(Endpoint endpoint) {
    this.endpoint = endpoint;
  }

  public void setMembership(Membership membership, Keyring keyring) {
    address = findAddress(membership, host.getPrincipal());
    identity =
        new SimulatedIdentity(
            membership, keyring, membership.getConfig().getPublicKey(host.getPrincipal()));
    membership.addListener(
        _ -> List.copyOf(connections).forEach(SimulatedConnection::applyMembership));
  }

  /** Delivers changes as a connection from outside the simulated network would. */
  public void receiveChanges(List<SignedChange> changes) {
    execute(() -> changes.forEach(getIdentity()::receiveChange));
  }

  /** Makes this process a liar that learns membership changes, and passes none on. */
  public void withholdChanges() {
    withholdsChanges = true;
  }

  /** Lists the changes that this process sends to {@code peer}. */
  List<SignedChange> listChangesFor(SimulatedIdentity peer) {
    return withholdsChanges
        ? List.of()
        : getIdentity().getLog().listChangesAfter(peer.getLog().getGeneration());
  }

  /** Returns whether {@code target} listens on the address that this process has for it. */
  boolean knowsAddress(SimulatedProcess target) {
    return Objects.equals(
        findAddress(getIdentity().membership(), target.host.getPrincipal()), target.address);
  }

  /**
   * Exchanges changes with the process on {@code peer}, as two greetings do. Returns that process
   * if it is reachable and both keys are current.
   */
  @Nullable SimulatedProcess exchangeGreetings(Host peer) {
    SimulatedProcess target = peer.getProcess();
    if (target == null
        || target.isPaused()
        || network.isBlocked(host, peer)
        || network.isBlocked(peer, host)
        || !knowsAddress(target)) {
      return null;
    }
    SimulatedIdentity own = getIdentity();
    SimulatedIdentity other = target.getIdentity();
    listChangesFor(other).forEach(other::receiveChange);
    target.listChangesFor(own).forEach(own::receiveChange);
    return own.refusesPeer(other) || other.refusesPeer(own) ? null : target;
  }

  /** Greets the next replica once in each interval, as {@code ChangePoller} greets a random one. */
  void pollChanges() {
    if (queue.getNowNanos() >= nextPollNanos) {
      nextPollNanos = queue.getNowNanos() + POLL_INTERVAL_NANOS;
      List<Principal> replicas =
          getIdentity().membership().getConfig().getPrincipals(Principal.Role.REPLICA);
      exchangeGreetings(network.getHost(replicas.get(pollCount++ % replicas.size())));
    }
  }

  private static @Nullable String findAddress(Membership membership, Principal principal) {
    ClusterConfig.Member member = membership.getConfig().members().get(principal);
    return member == null ? null : member.host();
  }

  SimulatedIdentity getIdentity() {
    return Objects.requireNonNull(identity);
  }

  /** Replaces each frame before the endpoint gets it, as if its sender had lied. */
  public void setInboundRewriter(UnaryOperator<Frame> rewriter) {
    inboundRewriter = rewriter;
  }

  void deliverFrame(SimulatedConnection connection, Frame frame) {
    if (frame.hasMembershipChange()) {
      getIdentity().receiveChange(frame.getMembershipChange());
    } else {
      getEndpoint().onFrame(connection, inboundRewriter.apply(frame));
    }
  }

  public Endpoint getEndpoint() {
    return Objects.requireNonNull(endpoint);
  }

  Host getHost() {
    return host;
  }

  public boolean isAlive() {
    return isAlive;
  }

  public boolean isPaused() {
    return isPaused;
  }

  /** Defers the process's events, as SIGSTOP does. */
  public void pause() {
    isPaused = true;
  }

  public void resume() {
    isPaused = false;
    for (EventQueue.Event event : deferredEvents) {
      queue.scheduleAt(queue.getNowNanos(), this, event::runTask);
    }
    deferredEvents.clear();
  }

  /**
   * Ends the process.
   *
   * @param closesSockets true as for SIGKILL; false as for a power loss, which peers detect only by
   *     a timeout
   */
  public void crash(boolean closesSockets) {
    isAlive = false;
    host.setProcess(null);
    deferredEvents.clear();
    for (SimulatedConnection connection : List.copyOf(connections)) {
      connection.breakSocket(closesSockets);
    }
  }

  /** Delays the process's later events by {@code nanos}. Otherwise its work takes no time. */
  public void chargeCpuTime(long nanos) {
    busyEndNanos = Math.max(busyEndNanos, queue.getNowNanos()) + nanos;
  }

  /** Makes the running task seem to take {@code nanos} longer. Its timers are unaffected. */
  public void advanceMonotonicClock(long nanos) {
    monotonicOriginNanos += nanos;
  }

  void dispatchEvent(EventQueue.Event event) {
    if (runnableEvents.isEmpty() && busyEndNanos <= queue.getNowNanos()) {
      runEvent(event);
      return;
    }
    if (runnableEvents.isEmpty()) {
      queue.scheduleAt(busyEndNanos, null, this::runRunnableEvents);
    }
    runnableEvents.add(event);
  }

  private void runRunnableEvents() {
    while (!runnableEvents.isEmpty() && busyEndNanos <= queue.getNowNanos()) {
      runEvent(runnableEvents.remove());
    }
    if (!runnableEvents.isEmpty()) {
      queue.scheduleAt(busyEndNanos, null, this::runRunnableEvents);
    }
  }

  private void runEvent(EventQueue.Event event) {
    if (isAlive && isPaused) {
      deferredEvents.add(event);
    } else if (isAlive) {
      event.runTask();
    }
  }

  /**
   * Runs {@code task} as another thread, whose calls of {@link #execute} take {@code delayNanos}.
   */
  void runOffEventLoop(Runnable task, long delayNanos) {
    isOnEventLoop = false;
    wakeUpDelayNanos = delayNanos;
    task.run();
    isOnEventLoop = true;
    wakeUpDelayNanos = 0;
  }

  @Override
  public boolean isOnLoop() {
    return isOnEventLoop;
  }

  void checkEventLoop(String methodName) {
    if (!isOnEventLoop) {
      throw new IllegalStateException(
          "%s called %s outside its event loop".formatted(host.getPrincipal(), methodName));
    }
  }

  Collection<SimulatedConnection> getConnections() {
    return connections;
  }

  /** Returns the object on which this process receives a socket that {@code peer} dialed. */
  SimulatedConnection acceptConnection(Host peer) {
    if (isGroupPeer(peer.getPrincipal())) {
      return getConnection(peer.getPrincipal());
    }
    SimulatedConnection connection =
        new SimulatedConnection(network, this, peer, SimulatedConnection.Kind.INBOUND);
    connections.add(connection);
    return connection;
  }

  void removeConnection(SimulatedConnection connection) {
    connections.remove(connection);
    dialedConnections.remove(connection.getPeer(), connection);
  }

  @Override
  public SimulatedConnection getConnection(Principal replica) {
    SimulatedConnection connection = dialedConnections.get(replica);
    if (connection == null) {

      connection =
          new SimulatedConnection(
              network, this, network.getHost(replica), SimulatedConnection.Kind.DIALING);
      dialedConnections.put(replica, connection);
      connections.add(connection);
    }
    return connection;
  }

  private boolean isGroupPeer(Principal peer) {
    return peer.role() == Principal.Role.REPLICA && host.getPrincipal().isReplicaOf(peer.group());
  }

  @Override
  public long getMonotonicNanos() {
    return monotonicOriginNanos + queue.getNowNanos();
  }

  @Override
  public CpuTimes readCpuTimes() {
    return host.readCpuTimes(queue.getNowNanos());
  }

  @Override
  public long getWallClockMillis() {
    return START_WALL_CLOCK_MS + host.getClockOffsetMs() + queue.getNowNanos() / 1_000_000;
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    checkEventLoop("Scheduler.schedule");
    long boundedDelayNanos = Math.min(delayNanos, Long.MAX_VALUE / 2);
    return queue.scheduleAt(queue.getNowNanos() + boundedDelayNanos, this, task);
  }

  @Override
  public void execute(Runnable task) {
    queue.scheduleAt(queue.getNowNanos() + wakeUpDelayNanos, this, task);
  }
}
