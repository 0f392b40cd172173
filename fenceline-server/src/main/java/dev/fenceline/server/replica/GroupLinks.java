package dev.fenceline.server.replica;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.Frame;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * This replica's connections to the replicas of other groups. The leader and its successor stay
 * connected to every group with which they share a terminal, so that a leader change on either side
 * needs no handshake. Other connections open on demand, and close when idle.
 */
final class GroupLinks {
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** Of all frames that await a handshake. */
  private static final int MAX_QUEUED_BYTES = 256 << 10;

  /** A silent connection may be broken, and has no packet to acknowledge. */
  private static final long SHARED_LINK_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final class Link {
    final Connection connection;
    long lastUsedNanos;

    Link(Connection connection) {
      this.connection = connection;
    }
  }

  private record QueuedFrame(Connection connection, Frame frame, long queuedAtNanos) {}

  private final Environment environment;
  private BitSet neighborGroups;
  private final Map<Principal, Link> links = new LinkedHashMap<>();

  /** The connections on which replicas of lower groups have recently sent results. */
  private final Map<Principal, Link> sharedLinks = new LinkedHashMap<>();

  private final List<QueuedFrame> queuedFrames = new ArrayList<>();
  private int queuedByteCount;

  GroupLinks(Environment environment) {
    this.environment = environment;
    Principal self = environment.keyring().getPrincipal();
    this.neighborGroups = environment.config().findNeighborGroups(self.group());
    environment
        .membership()
        .addListener(config -> neighborGroups = config.findNeighborGroups(self.group()));
  }

  boolean isConnected(Principal replica) {
    Link link = links.get(replica);
    return link != null && link.connection.isConnected();
  }

  Connection getConnection(Principal replica) {
    Link link =
        links.computeIfAbsent(replica, _ -> new Link(environment.network().getConnection(replica)));
    link.lastUsedNanos = environment.scheduler().getMonotonicNanos();
    return link.connection;
  }

  /** Call it when valid results arrive on {@code connection}. */
  void recordResults(Connection connection) {
    if (connection.getPeer().group() < environment.keyring().getPrincipal().group()) {
      Link link = new Link(connection);
      link.lastUsedNanos = environment.scheduler().getMonotonicNanos();
      sharedLinks.put(connection.getPeer(), link);
    }
  }

  /**
   * Like {@link #sendFrame}, but two replicas that exchange results both use the connection of the
   * lower group's, so that their data packets carry the TCP acknowledgements.
   */
  void sendResults(Principal replica, Frame frame) {
    Link shared = sharedLinks.get(replica);
    if (shared == null || !shared.connection.send(frame)) {
      sendFrame(replica, frame);
    }
  }

  /** Sends the frame now or after a prompt handshake, and otherwise drops it. */
  void sendFrame(Principal replica, Frame frame) {
    Connection connection = getConnection(replica);
    if (connection.isConnected()) {
      connection.send(frame);
    } else if (queuedByteCount + frame.getSerializedSize() <= MAX_QUEUED_BYTES) {
      queuedByteCount += frame.getSerializedSize();
      queuedFrames.add(
          new QueuedFrame(connection, frame, environment.scheduler().getMonotonicNanos()));
    }
  }

  /** Sends the frames whose handshake has ended, and drops those that {@link Resolver} replaces. */
  void sendQueuedFrames() {
    long nowNanos = environment.scheduler().getMonotonicNanos();
    queuedFrames.removeIf(
        queued -> {
          boolean isRemoved =
              TimeUnit.NANOSECONDS.toMillis(nowNanos - queued.queuedAtNanos)
                      > Resolver.LEADER_AGE_MS
                  || (queued.connection.isConnected() && queued.connection.send(queued.frame));
          queuedByteCount -= isRemoved ? queued.frame.getSerializedSize() : 0;
          return isRemoved;
        });
  }

  void onTick(long nowNanos, boolean isLeaderOrSuccessor) {
    if (isLeaderOrSuccessor) {
      neighborGroups.stream().forEach(this::connectGroup);
    }
    sendQueuedFrames();
    sharedLinks
        .values()
        .removeIf(link -> nowNanos - link.lastUsedNanos > SHARED_LINK_TIMEOUT_NANOS);
    for (Link link : List.copyOf(links.values())) {
      if (nowNanos - link.lastUsedNanos > IDLE_TIMEOUT_NANOS) {
        links.remove(link.connection.getPeer());
        link.connection.close();
      }
    }
  }

  private void connectGroup(int group) {
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      getConnection(Principal.ofReplica(group, index));
    }
  }
}
