package dev.fenceline.testkit.byzantine;

import dev.fenceline.protocol.effect.PartRecords;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.EpochNotice;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.FailureReason;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Launch;
import dev.fenceline.protocol.wire.LaunchAnswer;
import dev.fenceline.protocol.wire.LaunchReply;
import dev.fenceline.protocol.wire.PartHint;
import dev.fenceline.protocol.wire.Refusal;
import dev.fenceline.protocol.wire.SubmitReply;
import java.util.Collections;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** False claims about provisional effects. */
final class SpeculationBehaviors {
  private SpeculationBehaviors() {}

  /** Acknowledges each launch at once, as feasible, without storing it or passing the barrier. */
  static final class ClaimEffects implements ByzantineBehavior {
    private final Environment environment;
    private long epoch;

    ClaimEffects(Environment environment) {
      this.environment = environment;
    }

    @Override
    public Frame rewriteOutbound(Connection connection, Frame frame) {
      epoch = Math.max(epoch, frame.getEpochNotice().getEpoch());
      return frame;
    }

    @Override
    public @Nullable Frame rewriteInbound(Connection connection, Frame frame) {
      if (!frame.hasLaunch()) {
        return frame;
      }
      LaunchReply.Builder reply =
          LaunchReply.newBuilder()
              .setEpoch(epoch)
              .setGroupClockMs(environment.scheduler().getWallClockMillis());
      for (Launch launch : frame.getLaunch().getLaunchesList()) {
        reply.addAnswers(
            LaunchAnswer.newBuilder()
                .setLaunchId(launch.getLaunchId())
                .addAllHints(
                    Collections.nCopies(countParts(launch), PartHint.getDefaultInstance())));
      }
      connection.send(Frame.newBuilder().setLaunchReply(reply).build());
      return null;
    }
  }

  /** Stores launches and orders batches, but tells the client that it refused them. */
  static final class HideEffects implements ByzantineBehavior {
    private final RandomGenerator random;

    HideEffects(Environment environment) {
      this.random = environment.random();
    }

    @Override
    public Frame rewriteOutbound(Connection connection, Frame frame) {
      if (frame.hasLaunchReply()) {
        LaunchReply.Builder reply = frame.getLaunchReply().toBuilder();
        reply
            .getAnswersBuilderList()
            .forEach(answer -> answer.clearHints().setRefusal(createRefusal()));
        return Frame.newBuilder().setLaunchReply(reply).build();
      }
      if (frame.hasSubmitReply()) {
        return Frame.newBuilder()
            .setSubmitReply(
                SubmitReply.newBuilder()
                    .setBatchDigest(frame.getSubmitReply().getBatchDigest())
                    .setRefusal(createRefusal()))
            .build();
      }
      return frame;
    }

    private Refusal createRefusal() {
      int code = random.nextInt(ErrorCode.INVALID_ARGUMENT_VALUE, ErrorCode.DISK_FULL_VALUE + 1);
      return Refusal.newBuilder().setCodeValue(code).setMessage("false refusal").build();
    }
  }

  /** Inverts feasibility, invents contention, and misreports the epoch and the group clock. */
  static final class FalseHints implements ByzantineBehavior {
    private static final long HOUR_MS = 3_600_000;

    private final RandomGenerator random;

    FalseHints(Environment environment) {
      this.random = environment.random();
    }

    @Override
    public Frame rewriteOutbound(Connection connection, Frame frame) {
      if (frame.hasEpochNotice()) {
        long epoch = frame.getEpochNotice().getEpoch() + random.nextInt(20);
        return Frame.newBuilder().setEpochNotice(EpochNotice.newBuilder().setEpoch(epoch)).build();
      }
      if (!frame.hasLaunchReply()) {
        return frame;
      }
      LaunchReply.Builder reply = frame.getLaunchReply().toBuilder();
      reply.setGroupClockMs(reply.getGroupClockMs() + random.nextInt(-1, 2) * HOUR_MS);
      reply.setEpoch(reply.getEpoch() + (random.nextInt(4) == 0 ? 1 : 0));
      for (LaunchAnswer.Builder answer : reply.getAnswersBuilderList()) {
        answer.setIsBarrierPending(false).getHintsBuilderList().forEach(this::invertHint);
      }
      return Frame.newBuilder().setLaunchReply(reply).build();
    }

    private void invertHint(PartHint.Builder hint) {
      hint.setRivalHoldCount(random.nextInt(1_000_000));
      if (hint.hasFailure()) {
        hint.clearFailure();
      } else {
        hint.getFailureBuilder()
            .setEffectIndex(random.nextInt(3))
            .setReason(FailureReason.LEASE_OVERLAP);
      }
    }
  }

  /** A faulty coordinator's launch may be malformed. */
  private static int countParts(Launch launch) {
    try {
      return new PartRecords(launch.getPartRecords()).getRecordCount();
    } catch (IllegalArgumentException _) {
      return 0;
    }
  }
}
