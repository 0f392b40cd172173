package dev.fenceline.client.internal.decision;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.crypto.RelayAuthenticator;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.RelayKey;
import dev.fenceline.protocol.wire.RelayReply;
import dev.fenceline.protocol.wire.RelayRequest;
import org.jspecify.annotations.Nullable;

/**
 * Sends launches and reads to a group through its leader, in the packets that carry commits and
 * votes anyway. Each replica shares a key with the client, so the leader can only drop or delay
 * them, and the client then sends them directly. See journal/relay.md.
 */
final class Relay {
  /** A relayed request that has no quorum of answers after this time is repeated directly. */
  private static final long TIMEOUT_NANOS = ClientContext.toNanos(300);

  private static final int LAG_MULTIPLE = 32;

  private static final long SUSPENSION_NANOS = ClientContext.toNanos(3000);

  /** A larger frame fills its own packets, and would only cost the leader bandwidth. */
  private static final int MAX_FRAME_BYTES = 48 << 10;

  private final ClientContext context;
  private final GroupLink link;
  private final long thresholdDecisionCount;
  private final long sessionId;
  private final @Nullable RelayAuthenticator[] authenticators =
      new RelayAuthenticator[Quorums.GROUP_SIZE];

  private long sequence;
  private long suspendedUntilNanos;

  Relay(ClientContext context, GroupLink link) {
    this.context = context;
    this.link = link;
    this.thresholdDecisionCount = context.config.getSetting(Setting.RELAY_THRESHOLD_DECISIONS);
    this.sessionId = context.environment.random().nextLong();
    this.suspendedUntilNanos = context.getNowNanos();
  }

  /** Only a client with many live decisions gains: its think time hides the added latency. */
  boolean isAvailable() {
    return context.principal.role() == Principal.Role.COORDINATOR
        && context.decisions.size() >= thresholdDecisionCount
        && link.getEpoch() != GroupLink.UNKNOWN_EPOCH
        && link.isActive(getRelayIndex())
        && context.getNowNanos() - suspendedUntilNanos >= 0;
  }

  long computeTimeoutNanos() {
    return TIMEOUT_NANOS + computeLagMarginNanos();
  }

  /**
   * Returns the time by which the client's own lag extends the relay's timeouts. Direct requests
   * cost it 14 packets each, so a saturated client that bypassed the relay would stay saturated.
   */
  long computeLagMarginNanos() {
    return LAG_MULTIPLE * context.getLagNanos();
  }

  /** Returns false if the caller must send {@code frame} to {@code recipientMask} directly. */
  boolean send(int recipientMask, Frame frame) {
    if (!isAvailable() || frame.getSerializedSize() > MAX_FRAME_BYTES || sendMissingKeys()) {
      return false;
    }
    ByteString bytes = frame.toByteString();
    ByteString digest = RelayAuthenticator.computeFrameDigest(bytes);
    RelayRequest.Builder request =
        RelayRequest.newBuilder().setSessionId(sessionId).setSequence(++sequence).setFrame(bytes);
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      RelayAuthenticator authenticator = authenticators[index];
      request.addTags(
          authenticator == null || (recipientMask & 1 << index) == 0
              ? ByteString.EMPTY
              : authenticator.createTag(sequence, digest));
    }
    return link.sendDeferred(getRelayIndex(), Frame.newBuilder().setRelayRequest(request).build());
  }

  void onReply(RelayReply reply) {
    int index = reply.getReplicaIndex();
    RelayAuthenticator authenticator =
        index >= 0 && index < Quorums.GROUP_SIZE ? authenticators[index] : null;
    Frame frame =
        authenticator == null
            ? null
            : authenticator.verifyFrame(reply.getSequence(), reply.getFrame(), reply.getTag());
    if (frame != null) {
      link.onRelayedFrame(index, frame);
    }
  }

  void onRefusal(int senderIndex) {
    if (isAvailable() && senderIndex == getRelayIndex()) {
      suspend();
    }
  }

  void onDisconnected(int replicaIndex) {
    authenticators[replicaIndex] = null;
    if (link.getEpoch() != GroupLink.UNKNOWN_EPOCH && replicaIndex == getRelayIndex()) {
      bypassRelay();
    }
  }

  /** Sends the outstanding requests directly, and the new ones too for a while. */
  void suspend() {
    suspendedUntilNanos = context.getNowNanos() + SUSPENSION_NANOS;
    bypassRelay();
  }

  private void bypassRelay() {
    link.launcher.retransmitter.bypassRelay();
    link.reads.values().forEach(QuorumRead::bypassRelay);
  }

  /** Returns whether it sent a key, which a relayed frame could overtake. */
  private boolean sendMissingKeys() {
    boolean isKeySent = false;
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      if (authenticators[index] == null && link.isActive(index)) {
        byte[] bytes = new byte[RelayAuthenticator.KEY_BYTES];
        context.environment.random().nextBytes(bytes);
        RelayKey key =
            RelayKey.newBuilder()
                .setSessionId(sessionId)
                .setKey(ByteString.copyFrom(bytes))
                .build();
        if (link.send(index, Frame.newBuilder().setRelayKey(key).build())) {
          authenticators[index] = new RelayAuthenticator(key.getKey(), true);
          isKeySent = true;
        }
      }
    }
    return isKeySent;
  }

  private int getRelayIndex() {
    return Quorums.getLeaderIndex(link.getEpoch());
  }
}
