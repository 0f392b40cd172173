package dev.fenceline.testkit.simulation.world;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.wire.Frame;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The hosts of a simulation and the links between them. */
public final class SimulatedNetwork {
  /** Sees each frame as it is sent, and returns false to drop it. */
  public interface FrameFilter {
    boolean acceptFrame(Principal sender, Principal receiver, Frame frame);
  }

  private final EventQueue queue;
  private final NetworkProfile profile;
  private final RandomGenerator random;
  private final Trace trace;
  private final Map<Principal, Host> hosts = new LinkedHashMap<>();
  private final List<FrameFilter> filters = new ArrayList<>();

  /** By source and destination: the number of partitions that block the link. */
  private int[][] blockCounts = new int[0][];

  private long[][] extraDelayNanos = new long[0][];
  private BiConsumer<Principal, Principal> handshakeListener = (_, _) -> {};
  private Frame lastSentFrame = Frame.getDefaultInstance();
  private Frame lastCopy = Frame.getDefaultInstance();

  public SimulatedNetwork(
      EventQueue queue,
      Collection<Principal> principals,
      NetworkProfile profile,
      RandomGenerator random,
      Trace trace) {
    this.queue = queue;
    this.profile = profile;
    this.random = random;
    this.trace = trace;
    addHosts(principals);
  }

  public void addHosts(Collection<Principal> principals) {
    principals.forEach(principal -> hosts.put(principal, new Host(principal, hosts.size())));
    int count = hosts.size();
    int earlierCount = blockCounts.length;
    blockCounts = Arrays.copyOf(blockCounts, count);
    extraDelayNanos = Arrays.copyOf(extraDelayNanos, count);
    for (int index = 0; index < count; index++) {
      boolean isNew = index >= earlierCount;
      blockCounts[index] = isNew ? new int[count] : Arrays.copyOf(blockCounts[index], count);
      extraDelayNanos[index] =
          isNew ? new long[count] : Arrays.copyOf(extraDelayNanos[index], count);
    }
  }

  public Host getHost(Principal principal) {
    return Objects.requireNonNull(hosts.get(principal), principal::toString);
  }

  public SimulatedProcess startProcess(Principal principal) {
    Host host = getHost(principal);
    // System.nanoTime has an arbitrary origin, which may be negative.
    SimulatedProcess process = new SimulatedProcess(this, host, random.nextLong() >> 8);
    host.setProcess(process);
    return process;
  }

  public void addFilter(FrameFilter filter) {
    filters.add(filter);
  }

  /** {@code listener} gets the dialing and the accepting principal of each new socket. */
  public void setHandshakeListener(BiConsumer<Principal, Principal> listener) {
    handshakeListener = listener;
  }

  void recordHandshake(Host dialer, Host acceptor) {
    handshakeListener.accept(dialer.getPrincipal(), acceptor.getPrincipal());
  }

  public void removeFilter(FrameFilter filter) {
    filters.remove(filter);
  }

  /** Blocks one direction between two sets of hosts, and returns the action that reverses this. */
  public Runnable blockLinks(Collection<Principal> sources, Collection<Principal> destinations) {
    forEachLink(sources, destinations, (source, target) -> blockCounts[source][target]++);
    return () -> {
      forEachLink(sources, destinations, (source, target) -> blockCounts[source][target]--);
      listPipes(sources, destinations).forEach(Pipe::resumeDelivery);
    };
  }

  /** Blocks both directions, and returns the action that reverses this. */
  public Runnable partitionHosts(Collection<Principal> first, Collection<Principal> second) {
    Runnable unblockForward = blockLinks(first, second);
    Runnable unblockBackward = blockLinks(second, first);
    return () -> {
      unblockForward.run();
      unblockBackward.run();
    };
  }

  /** Slows one direction, and returns the action that reverses this. */
  public Runnable delayLinks(
      Collection<Principal> sources, Collection<Principal> destinations, long nanos) {
    forEachLink(sources, destinations, (from, to) -> extraDelayNanos[from][to] += nanos);
    return () ->
        forEachLink(sources, destinations, (from, to) -> extraDelayNanos[from][to] -= nanos);
  }

  /** Resets the sockets between two sets of hosts, which loses their frames in flight. */
  public void resetSockets(Collection<Principal> first, Collection<Principal> second) {
    listPipes(first, second).forEach(Pipe::resetSocket);
  }

  private void forEachLink(
      Collection<Principal> sources,
      Collection<Principal> destinations,
      BiConsumer<Integer, Integer> action) {
    for (Principal source : sources) {
      for (Principal destination : destinations) {
        action.accept(getHost(source).getIndex(), getHost(destination).getIndex());
      }
    }
  }

  private List<Pipe> listPipes(Collection<Principal> sources, Collection<Principal> destinations) {
    return sources.stream()
        .map(source -> getHost(source).getProcess())
        .filter(Objects::nonNull)
        .flatMap(process -> process.getConnections().stream())
        .filter(connection -> destinations.contains(connection.getPeer()))
        .map(SimulatedConnection::getOutput)
        .filter(Objects::nonNull)
        .toList();
  }

  EventQueue getQueue() {
    return queue;
  }

  NetworkProfile getProfile() {
    return profile;
  }

  boolean isBlocked(Host source, Host destination) {
    return blockCounts[source.getIndex()][destination.getIndex()] > 0;
  }

  long drawDelayNanos(Host source, Host destination) {
    return profile.delayNanos()
        + random.nextLong(profile.jitterNanos() + 1)
        + extraDelayNanos[source.getIndex()][destination.getIndex()];
  }

  long drawArrivalNanos(Host source, Host destination) {
    long quantum = profile.arrivalQuantumNanos();
    return Math.ceilDiv(queue.getNowNanos() + drawDelayNanos(source, destination), quantum)
        * quantum;
  }

  /**
   * Returns the frame as its receiver parses it, or null if a filter drops it. The copy shares no
   * array with the sender, which may have wrapped a mutable one. A broadcast is copied once.
   */
  @SuppressWarnings("ReferenceEquality")
  @Nullable Frame transmitFrame(Host source, Host destination, Frame frame) {
    if (frame != lastSentFrame) {
      lastCopy = copyFrame(source, frame);
      lastSentFrame = frame;
    }
    Frame copy = lastCopy;
    for (int index = 0; index < filters.size(); index++) {
      if (!filters
          .get(index)
          .acceptFrame(source.getPrincipal(), destination.getPrincipal(), copy)) {
        return null;
      }
    }
    return copy;
  }

  private static Frame copyFrame(Host source, Frame frame) {
    if (frame.getSerializedSize() > Limits.MAX_FRAME_BYTES) {
      throw new IllegalStateException(
          "%s sent a frame of %d bytes"
              .formatted(source.getPrincipal(), frame.getSerializedSize()));
    }
    try {
      return Frame.parseFrom(frame.toByteArray());
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalStateException(exception);
    }
  }

  void recordDelivery(Host source, Host destination, Frame frame) {
    trace.recordFrame(source.getPrincipal(), destination.getPrincipal(), frame);
  }
}
