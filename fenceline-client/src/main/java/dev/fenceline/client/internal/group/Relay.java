package dev.fenceline.client.internal.group;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.crypto.MacKey;
import dev.fenceline.protocol.crypto.RelayAuthenticator;
import dev.fenceline.protocol.crypto.SignedStatement;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.RelayKey;
import dev.fenceline.protocol.wire.RelayReply;
import dev.fenceline.protocol.wire.RelayRequest;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates the frames that a group's leader relays. Each replica shares a key with the client,
 * so the leader can only drop or delay them. See journal/relay.md.
 */
final class Relay {
  private final RandomGenerator random;
  private final long sessionId;
  private final @Nullable RelayAuthenticator[] authenticators =
      new RelayAuthenticator[Quorums.GROUP_SIZE];
  private long sequence;

  Relay(RandomGenerator random) {
    this.random = random;
    this.sessionId = random.nextLong();
  }

  /** Sends a key on {@code connection} if its replica has none, and returns whether it did. */
  boolean sendMissingKey(int replicaIndex, Connection connection) {
    if (authenticators[replicaIndex] != null) {
      return false;
    }
    byte[] bytes = new byte[RelayAuthenticator.KEY_BYTES];
    random.nextBytes(bytes);
    RelayKey key =
        RelayKey.newBuilder().setSessionId(sessionId).setKey(ByteString.copyFrom(bytes)).build();
    if (!connection.send(Frame.newBuilder().setRelayKey(key).build())) {
      return false;
    }
    authenticators[replicaIndex] = new RelayAuthenticator(key.getKey(), true);
    return true;
  }

  long getLastSequence() {
    return sequence;
  }

  void discardKey(int replicaIndex) {
    authenticators[replicaIndex] = null;
  }

  /** Adds the MACs with which followers skip the verification of the batch's signature. */
  Batches.Signed authenticateBatch(Principal sender, int group, Batches.Signed signed) {
    var statement =
        new SignedStatement(
            sender, Keyring.Domain.BATCH, signed.digest(), signed.batch().getSignature());
    return new Batches.Signed(
        signed.batch().toBuilder()
            .setSessionId(sessionId)
            .setAuthenticator(statement.createAuthenticator(group, this::findKey))
            .build(),
        signed.digest());
  }

  private @Nullable MacKey findKey(int replicaIndex) {
    RelayAuthenticator authenticator = authenticators[replicaIndex];
    return authenticator == null ? null : authenticator.getKey();
  }

  Frame wrapRequest(int recipientMask, Frame frame, boolean isUrgent) {
    ByteString bytes = frame.toByteString();
    ByteString digest = RelayAuthenticator.computeFrameDigest(bytes);
    RelayRequest.Builder request =
        RelayRequest.newBuilder()
            .setSessionId(sessionId)
            .setSequence(++sequence)
            .setFrame(bytes)
            .setIsUrgent(isUrgent);
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      RelayAuthenticator authenticator = authenticators[index];
      request.addTags(
          authenticator == null || (recipientMask & 1 << index) == 0
              ? ByteString.EMPTY
              : authenticator.createTag(sequence, digest));
    }
    return Frame.newBuilder().setRelayRequest(request).build();
  }

  /** Returns the frame in {@code reply}, or null unless the replica that it names has sent it. */
  @Nullable Frame unwrapReply(RelayReply reply, ProtocolVersion version) {
    int index = reply.getReplicaIndex();
    RelayAuthenticator authenticator =
        index >= 0 && index < Quorums.GROUP_SIZE ? authenticators[index] : null;
    return authenticator == null
        ? null
        : authenticator.verifyFrame(reply.getSequence(), reply.getFrame(), reply.getTag(), version);
  }
}
