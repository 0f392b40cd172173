package dev.fenceline.server.replica;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.CertifiedResults;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Receipt;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * This replica's connections to the replicas of other groups. The leader and its successor keep
 * <em>standby links</em>, so that a leader change on either side needs no handshake: to every
 * replica of the groups with which they share a terminal, and to the leader of every other group
 * whose results this group has recently ordered. Other connections open on demand, and close when
 * idle. See journal/standby-links.md.
 */
final class GroupLinks {
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** Of all frames that await a handshake. */
  private static final int MAX_QUEUED_BYTES = 256 << 10;

  /**
   * A standby link opens at a random time in this range. All partners of a hot group learn of its
   * new leader together, and that leader has no CPU time for their handshakes at first.
   */
  private static final long MIN_STANDBY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long MAX_STANDBY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** Shows the recipient that a replica has dialed, and not a tool with that replica's key. */
  private static final Frame EMPTY_RESULTS =
      Frame.newBuilder().setCertifiedResults(CertifiedResults.getDefaultInstance()).build();

  private static final class Link {
    final Connection connection;
    long lastUsedNanos;

    Link(Connection connection) {
      this.connection = connection;
    }
  }

  private record QueuedFrame(Connection connection, Frame frame, long queuedAtNanos) {}

  /** The highest certified epoch of another group, and the time of its last proof. */
  private record Partner(long epoch, long lastProofNanos) {}

  private final Environment environment;
  private final Principal self;
  private final long startNanos;
  private BitSet neighborGroups;
  private final Map<Principal, Link> links = new LinkedHashMap<>();

  /** The connections that other groups' replicas have dialed, and have sent results on. */
  private final Map<Principal, Connection> inboundConnections = new HashMap<>();

  private final Map<Integer, Partner> partners = new TreeMap<>();

  /** When each standby link that does not exist yet opens. */
  private final Map<Principal, Long> standbyDialNanos = new HashMap<>();

  private final List<QueuedFrame> queuedFrames = new ArrayList<>();
  private int queuedByteCount;

  GroupLinks(Environment environment) {
    this.environment = environment;
    this.self = environment.keyring().getPrincipal();
    this.startNanos = environment.scheduler().getMonotonicNanos();
    this.neighborGroups = environment.config().findNeighborGroups(self.group());
    environment
        .membership()
        .addListener(config -> neighborGroups = config.findNeighborGroups(self.group()));
  }

  /** Returns whether this group shares a terminal with {@code group}. */
  boolean isNeighbor(int group) {
    return neighborGroups.get(group);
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

  /** Call it for each verified proof that this group orders. */
  void recordProof(Receipt receipt) {
    int group = receipt.getGroup();
    if (group != self.group()) {
      partners.put(
          group,
          new Partner(
              Math.max(receipt.getEpoch(), getKnownEpoch(group)),
              environment.scheduler().getMonotonicNanos()));
    }
  }

  /** Returns the highest epoch in the recent proofs of {@code group}, or 0. */
  long getKnownEpoch(int group) {
    Partner partner = partners.get(group);
    return partner == null ? 0 : partner.epoch;
  }

  /** Call it when a frame of results, even an empty one, arrives on {@code connection}. */
  void recordResults(Connection connection) {
    if (!isOutbound(connection)) {
      inboundConnections.put(connection.getPeer(), connection);
    }
  }

  /** Call it for each new socket to or from a replica of another group. */
  void onConnected(Connection connection) {
    if (isOutbound(connection) && !isNeighbor(connection.getPeer().group())) {
      connection.send(EMPTY_RESULTS);
    }
    sendQueuedFrames();
  }

  void onDisconnected(Connection connection) {
    inboundConnections.remove(connection.getPeer(), connection);
  }

  /**
   * Like {@link #sendFrame}, but it uses the connection that {@code replica} has dialed if that
   * saves a handshake. With two connections, both replicas use the lower group's, so that their
   * data packets carry the TCP acknowledgements.
   */
  void sendResults(Principal replica, Frame frame) {
    Connection inbound =
        replica.group() < self.group() || !isConnected(replica)
            ? inboundConnections.get(replica)
            : null;
    if (inbound == null || !inbound.send(frame)) {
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
  private void sendQueuedFrames() {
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
    partners.values().removeIf(partner -> nowNanos - partner.lastProofNanos > IDLE_TIMEOUT_NANOS);
    Set<Principal> standbyPeers = isLeaderOrSuccessor ? listStandbyPeers() : Set.of();
    standbyDialNanos.keySet().retainAll(standbyPeers);
    for (Principal replica : standbyPeers) {
      if (links.containsKey(replica) || isStandbyDialDue(replica, nowNanos)) {
        getConnection(replica);
      }
    }
    sendQueuedFrames();
    for (Link link : List.copyOf(links.values())) {
      if (nowNanos - link.lastUsedNanos > IDLE_TIMEOUT_NANOS) {
        links.remove(link.connection.getPeer());
        link.connection.close();
      }
    }
  }

  private boolean isOutbound(Connection connection) {
    Link link = links.get(connection.getPeer());
    return link != null && link.connection.equals(connection);
  }

  private Set<Principal> listStandbyPeers() {
    Set<Principal> peers = new LinkedHashSet<>();
    for (int group : neighborGroups.stream().toArray()) {
      for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
        peers.add(Principal.ofReplica(group, index));
      }
    }
    partners.forEach(
        (group, partner) ->
            peers.add(Principal.ofReplica(group, Quorums.getLeaderIndex(partner.epoch))));
    return peers;
  }

  /** A replica that has just started connects to its neighbors at once. */
  private boolean isStandbyDialDue(Principal replica, long nowNanos) {
    if (nowNanos - startNanos < MIN_STANDBY_DELAY_NANOS && isNeighbor(replica.group())) {
      return true;
    }
    long dialNanos =
        standbyDialNanos.computeIfAbsent(
            replica,
            _ ->
                nowNanos
                    + environment
                        .random()
                        .nextLong(MIN_STANDBY_DELAY_NANOS, MAX_STANDBY_DELAY_NANOS));
    return nowNanos - dialNanos >= 0;
  }
}
