package dev.fenceline.testkit.byzantine;

import dev.fenceline.consensus.ConsensusEncoding;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.Frame;
import java.util.concurrent.TimeUnit;

/** Falsifies every input to the choice of a leader, in order to lead or to split the suspects. */
record LeaderSteering(Environment environment) implements ByzantineBehavior {
  private static final long ADDED_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  @Override
  public Frame rewriteOutbound(Connection connection, Frame frame) {
    ConsensusMessage original = frame.getConsensus();
    if (!original.hasStatus() && original.getSuspectSignature().isEmpty()) {
      return frame;
    }
    ConsensusMessage.Builder message = original.toBuilder();
    if (original.hasStatus()) {
      message
          .getStatusBuilder()
          .setOffersToLead(true)
          .setQuorumRoundTripNanos(0)
          .setEchoedClockNanos(original.getStatus().getEchoedClockNanos() - ADDED_ROUND_TRIP_NANOS);
    }
    Keyring keyring = environment.keyring();
    Principal self = keyring.getPrincipal();
    int skipCount =
        environment.random().nextBoolean()
            ? Math.floorMod(self.index() - original.getEpoch() - 1, Quorums.GROUP_SIZE)
            : environment.random().nextInt(Quorums.GROUP_SIZE);
    message
        .setSuspectSkipCount(skipCount)
        .setSuspectSignature(
            keyring.sign(
                Keyring.Domain.SUSPECT,
                ConsensusEncoding.encodeSuspect(self.group(), original.getEpoch(), skipCount)));
    return frame.toBuilder().setConsensus(message).build();
  }
}
