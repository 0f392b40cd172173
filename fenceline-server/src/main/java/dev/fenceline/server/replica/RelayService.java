package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import dev.fenceline.consensus.Consensus;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.crypto.MacKey;
import dev.fenceline.protocol.crypto.RelayAuthenticator;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.runtime.TokenBucket;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.RelayKey;
import dev.fenceline.protocol.wire.RelayRefusal;
import dev.fenceline.protocol.wire.RelayReply;
import dev.fenceline.protocol.wire.RelayRequest;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Forwards a coordinator's launches and reads to the other members and their replies back, in the
 * packets that agreement sends anyway, and accepts what another member forwards.
 */
final class RelayService {
  // These limits keep relayed traffic from delaying votes. The excess goes to each replica
  // directly.
  private static final int BYTES_PER_SECOND = 10 << 20;
  private static final int SESSION_BYTES_PER_SECOND = 3 << 20;
  private static final int BURST_BYTES = 1 << 20;
  private static final int MAX_REPLY_BYTES_PER_TICK = 64 << 10;
  private static final int MIN_CHARGED_BYTES = 4 << 10;

  private record SessionId(int coordinator, long id) {}

  /** One client connection that has sent a key. */
  private static final class Session {
    final SessionId id;
    final Connection client;
    final RelayAuthenticator authenticator;
    final @Nullable RelayedConnection[] connectionsByRelay =
        new RelayedConnection[Quorums.GROUP_SIZE];

    /** By sender, so that a faulty member cannot fill the client's queue. */
    final int[] forwardedByteCounts = new int[Quorums.GROUP_SIZE];

    final TokenBucket requestBytes;

    /** The replicas whose urgent replies are deferred, since the last urgent request. */
    int urgentReplyMask;

    /** The replicas whose urgent replies follow the request {@code urgentSequence}. */
    int currentReplyMask;

    long urgentSequence;
    long handledSequence;

    boolean areReadsUrgent;
    boolean areLaunchesUrgent;
    long replySequence;
    int replyByteCount;

    Session(SessionId id, Connection client, ByteString key, Scheduler clock) {
      this.requestBytes = new TokenBucket(clock, SESSION_BYTES_PER_SECOND, BURST_BYTES);
      this.id = id;
      this.client = client;
      this.authenticator = new RelayAuthenticator(key, false);
    }

    /**
     * Sends an urgent request's first 5 replies in one packet. The others are seldom needed. A slow
     * replica's reply to an earlier request may be among those 5, so the fifth current one is sent
     * at once too.
     */
    boolean sendToClient(RelayReply reply) {
      boolean isQueued = client.sendDeferred(Frame.newBuilder().setRelayReply(reply).build());
      int senderMask = reply.getIsUrgent() ? 1 << reply.getReplicaIndex() : 0;
      urgentReplyMask |= senderMask;
      currentReplyMask |= reply.getRequestSequence() >= urgentSequence ? senderMask : 0;
      boolean hasCurrentQuorum = Integer.bitCount(currentReplyMask) == Quorums.QUORUM;
      boolean hasQuorum = Integer.bitCount(urgentReplyMask) == Quorums.QUORUM;
      if (hasQuorum || hasCurrentQuorum) {
        urgentReplyMask = hasQuorum ? 0 : urgentReplyMask;
        currentReplyMask = hasCurrentQuorum ? 0 : currentReplyMask;
        client.flush();
      }
      return isQueued;
    }

    /** The limit has slack for the envelopes, and for ticks that are out of phase. */
    boolean chargeForwardedReply(RelayReply reply) {
      int index = reply.getReplicaIndex();
      if (forwardedByteCounts[index] + reply.getSerializedSize() > 3 * MAX_REPLY_BYTES_PER_TICK) {
        return false;
      }
      forwardedByteCounts[index] += reply.getSerializedSize();
      return true;
    }
  }

  private final Environment environment;
  private final Principal self;
  private final Consensus consensus;
  private final BiConsumer<Connection, Frame> requestHandler;
  private final Map<SessionId, Session> sessionsById = new HashMap<>();
  private final Map<Connection, Session> sessionsByClient = new LinkedHashMap<>();
  private final TokenBucket requestBytes;

  RelayService(
      Environment environment, Consensus consensus, BiConsumer<Connection, Frame> requestHandler) {
    this.consensus = consensus;
    this.environment = environment;
    this.self = environment.keyring().getPrincipal();
    this.requestHandler = requestHandler;
    this.requestBytes = new TokenBucket(environment.scheduler(), BYTES_PER_SECOND, BURST_BYTES);
  }

  void onKey(Connection client, RelayKey key) {
    if (client.getPeer().role() == Principal.Role.COORDINATOR
        && key.getKey().size() == RelayAuthenticator.KEY_BYTES
        && !sessionsByClient.containsKey(client)) {
      SessionId id = new SessionId(client.getPeer().index(), key.getSessionId());
      Session session = new Session(id, client, key.getKey(), environment.scheduler());
      sessionsByClient.put(client, session);
      sessionsById.put(id, session);
    }
  }

  @Nullable MacKey findKey(Principal sender, long sessionId) {
    Session session = sessionsById.get(new SessionId(sender.index(), sessionId));
    return session != null
            && session.client.getPeer().equals(sender)
            && session.client.isConnected()
        ? session.authenticator.getKey()
        : null;
  }

  void onDisconnected(Connection client) {
    Session session = sessionsByClient.remove(client);
    if (session != null) {
      sessionsById.remove(session.id, session);
    }
  }

  void onTick() {
    for (Session session : sessionsByClient.values()) {
      session.replyByteCount = 0;
      Arrays.fill(session.forwardedByteCounts, 0);
    }
  }

  void onRequest(Connection connection, RelayRequest request) {
    if (request.getTagsCount() != Quorums.GROUP_SIZE) {
      return;
    }
    if (connection.getPeer().isReplicaOf(self.group())) {
      // A faulty follower could otherwise overtake the leader's copy, and drop the replies.
      if (connection.getPeer().index() == Quorums.getLeaderIndex(consensus.getEpoch())) {
        acceptRequest(connection.getPeer().index(), request);
      }
      return;
    }
    Session session = sessionsByClient.get(connection);
    if (session == null || !chargeRequest(session, request.getSerializedSize())) {
      boolean isNamed = environment.config().getProtocolVersion().namesRefusedRelayRequest();
      var refusal = RelayRefusal.newBuilder().setSequence(isNamed ? request.getSequence() : 0);
      connection.send(Frame.newBuilder().setRelayRefusal(refusal).build());
      return;
    }
    RelayRequest forwarded =
        request.toBuilder()
            .setCoordinator(session.id.coordinator)
            .setSessionId(session.id.id)
            .build();
    Frame frame = Frame.newBuilder().setRelayRequest(forwarded).build();
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      if (index != self.index()
          && !request.getTags(index).isEmpty()
          && getMember(index).isWritable()) {
        getMember(index).sendDeferred(frame);
      }
    }
    if (request.getIsUrgent()) {
      session.urgentReplyMask = 0;
      session.currentReplyMask = 0;
      session.urgentSequence = request.getSequence();
      consensus.expediteCommitProof();
      environment.scheduler().execute(this::flushMembers);
    }
    acceptRequest(self.index(), forwarded);
  }

  void onReply(Connection connection, RelayReply reply) {
    Session session = sessionsById.get(new SessionId(reply.getCoordinator(), reply.getSessionId()));
    if (session != null
        && connection.getPeer().isReplicaOf(self.group())
        && connection.getPeer().index() == reply.getReplicaIndex()
        && session.chargeForwardedReply(reply)
        && session.client.isWritable()) {
      session.sendToClient(reply);
    }
  }

  private boolean chargeRequest(Session session, int size) {
    int byteCount = Math.max(size, MIN_CHARGED_BYTES);
    return requestBytes.hasTokens(byteCount)
        && session.requestBytes.tryTakeTokens(byteCount)
        && requestBytes.tryTakeTokens(byteCount);
  }

  private void acceptRequest(int relayIndex, RelayRequest request) {
    Session session =
        sessionsById.get(new SessionId(request.getCoordinator(), request.getSessionId()));
    ByteString tag = request.getTags(self.index());
    if (session == null || tag.isEmpty()) {
      return;
    }
    Frame frame =
        session.authenticator.verifyFrame(
            request.getSequence(),
            request.getFrame(),
            tag,
            environment.membership().getConfig().getProtocolVersion());
    if (frame != null && (frame.hasLaunch() || frame.hasRead())) {
      RelayedConnection connection = session.connectionsByRelay[relayIndex];
      if (connection == null) {
        connection = new RelayedConnection(session, relayIndex);
        session.connectionsByRelay[relayIndex] = connection;
      }
      if (frame.hasRead()) {
        session.areReadsUrgent = request.getIsUrgent();
      } else {
        session.areLaunchesUrgent = request.getIsUrgent();
      }
      Connection source = connection;
      // A timer runs after the tasks of this iteration, and so after the vote.
      environment
          .scheduler()
          .schedule(
              0,
              () -> {
                session.handledSequence = request.getSequence();
                requestHandler.accept(source, frame);
              });
    }
  }

  private void flushMembers() {
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      if (index != self.index()) {
        getMember(index).flush();
      }
    }
  }

  private Connection getMember(int index) {
    return environment.network().getConnection(Principal.ofReplica(self.group(), index));
  }

  /** A client as seen through one relay. Bulk replies take the client's own connection. */
  private final class RelayedConnection implements Connection {
    private final Session session;
    private final Connection nextHop;

    RelayedConnection(Session session, int relayIndex) {
      this.session = session;
      this.nextHop = relayIndex == self.index() ? session.client : getMember(relayIndex);
    }

    @Override
    public Principal getPeer() {
      return session.client.getPeer();
    }

    @Override
    public boolean send(Frame frame) {
      int size = frame.getSerializedSize();
      if (session.replyByteCount + size > MAX_REPLY_BYTES_PER_TICK || !nextHop.isWritable()) {
        return session.client.send(frame);
      }
      session.replyByteCount += size;
      ByteString bytes = frame.toByteString();
      long sequence = ++session.replySequence;
      RelayReply.Builder reply =
          RelayReply.newBuilder()
              .setSessionId(session.id.id)
              .setCoordinator(session.id.coordinator)
              .setReplicaIndex(self.index())
              .setSequence(sequence)
              .setRequestSequence(session.handledSequence)
              .setFrame(bytes)
              .setIsUrgent(
                  frame.hasReadReply() ? session.areReadsUrgent : session.areLaunchesUrgent)
              .setTag(
                  session.authenticator.createTag(
                      sequence, RelayAuthenticator.computeFrameDigest(bytes)));
      if (nextHop.equals(session.client)) {
        return session.sendToClient(reply.build());
      }
      boolean isQueued = nextHop.sendDeferred(Frame.newBuilder().setRelayReply(reply).build());
      if (reply.getIsUrgent()) {
        environment.scheduler().execute(nextHop::flush);
      }
      return isQueued;
    }

    @Override
    public boolean isConnected() {
      return session.client.isConnected();
    }

    @Override
    public boolean isWritable() {
      return session.client.isWritable();
    }

    @Override
    public void disconnectPeer(RuntimeException cause) {
      session.client.disconnectPeer(cause);
    }

    @Override
    public void close() {
      session.client.close();
    }
  }
}
