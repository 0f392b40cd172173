package dev.fenceline.testkit.byzantine;

import com.google.protobuf.ByteString;
import dev.fenceline.consensus.ConsensusEncoding;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.BlockId;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.Frame;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Sends its peers validly signed votes for distant epochs and sequences, suspects every leader, and
 * asks for blocks and handovers.
 */
final class Flood implements ByzantineBehavior {
  private static final int MIN_MESSAGES_PER_SECOND = 20;
  private static final int MAX_VOTES_PER_MESSAGE = 16;

  private final Environment environment;
  private final int votesPerMessage;
  private final long intervalNanos;
  private long nextSendNanos;
  private long epoch;

  Flood(Environment environment, int votesPerSecond) {
    this.environment = environment;
    votesPerMessage =
        Math.min(Math.ceilDiv(votesPerSecond, MIN_MESSAGES_PER_SECOND), MAX_VOTES_PER_MESSAGE);
    intervalNanos = TimeUnit.SECONDS.toNanos(votesPerMessage) / votesPerSecond;
    nextSendNanos = environment.scheduler().getMonotonicNanos();
    environment.scheduler().execute(this::sendMessage);
  }

  @Override
  public Frame rewriteOutbound(Connection connection, Frame frame) {
    epoch = frame.hasConsensus() ? frame.getConsensus().getEpoch() : epoch;
    return frame;
  }

  private void sendMessage() {
    Frame frame = createFrame(votesPerMessage);
    Forgeries.listGroupPeers(environment).forEach(peer -> peer.send(frame));
    // It keeps the rate despite late timers, but does not make up for a pause.
    long nowNanos = environment.scheduler().getMonotonicNanos();
    long delayNanos = Math.max(0, nextSendNanos + intervalNanos - nowNanos);
    nextSendNanos = nowNanos + delayNanos;
    environment.scheduler().schedule(delayNanos, this::sendMessage);
  }

  private Frame createFrame(int voteCount) {
    RandomGenerator random = environment.random();
    Keyring keyring = environment.keyring();
    int group = keyring.getPrincipal().group();
    long claimedEpoch = epoch + (random.nextBoolean() ? 0 : random.nextInt(1_000_000));
    ConsensusMessage.Builder message =
        ConsensusMessage.newBuilder()
            .setEpoch(claimedEpoch)
            .setSuspectSignature(
                keyring.sign(
                    Keyring.Domain.SUSPECT, ConsensusEncoding.encodeSuspect(group, claimedEpoch)));
    switch (random.nextInt(8)) {
      case 0 -> message.setRequestedPageSequence(1 + random.nextInt(100));
      case 1 ->
          message.getStatusBuilder().setProbeNonce(random.nextLong()).setRequestsHandover(true);
      default -> {}
    }
    for (int index = 0; index < voteCount; index++) {
      BlockId block =
          BlockId.newBuilder()
              .setEpoch(claimedEpoch)
              .setSequence(random.nextLong(1L << random.nextInt(4, 40)))
              .setHash(ByteString.copyFrom(new byte[Digests.SIZE]))
              .build();
      message
          .addPrepareVotesBuilder()
          .setSequence(block.getSequence())
          .setSignature(
              keyring.sign(
                  Keyring.Domain.PREPARE, ConsensusEncoding.encodePrepareVote(group, block)));
    }
    return Frame.newBuilder().setConsensus(message).build();
  }
}
