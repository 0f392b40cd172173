package dev.fenceline.testkit.fuzz;

import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.config.RetentionPolicy;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.GroupFence;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Derives new attempts from a group's earlier ones, with any accepted date and kind of effect. */
final class AttemptVariants {
  private final RequestSamples samples;
  private final RetentionPolicy policy;
  private final int group;
  private final RandomGenerator random;
  private long nowSeconds;

  AttemptVariants(
      RequestSamples samples, RetentionPolicy policy, int group, RandomGenerator random) {
    this.samples = samples;
    this.policy = policy;
    this.group = group;
    this.random = random;
  }

  /** Returns a variant of {@code base} whose fence in this group mostly passes. */
  Attempt createVariant(ParsedAttempt base, long epoch, long clockMs, long blockTimeMs) {
    nowSeconds = blockTimeMs / 1000;
    Attempt.Builder attempt =
        base.attempt().toBuilder()
            .setNonce(random.nextLong())
            .setIsParallel(random.nextInt(4) == 0)
            .setIsLast(random.nextBoolean())
            .setIsDateImplicit(random.nextInt(4) == 0)
            .clearRetentionDate();
    Applied applied =
        samples.appliedResults.isEmpty()
            ? null
            : RequestSamples.drawRecent(samples.appliedResults, random);
    DecisionKey.Builder decision = attempt.getDecisionBuilder();
    if (random.nextInt(3) == 0) {
      if (applied != null && applied.getDecision().getHome().equals(decision.getHome())) {
        decision.mergeFrom(applied.getDecision());
      }
      long retentionDate = policy.computeDate(drawTime());
      decision.setIsCompensation(true);
      attempt.setRetentionDate(retentionDate > decision.getDate() ? retentionDate : 0);
    } else if (random.nextInt(4) > 0) {
      decision.clearIsCompensation().setDate(policy.computeDate(Math.max(0, drawTime())));
      if (random.nextBoolean()) {
        decision.setName("variant-" + random.nextInt(1000));
      }
    }
    List<Long> origins = new ArrayList<>();
    if (applied != null && random.nextInt(4) > 0) {
      List<Effect> effects =
          PartCodec.decodePart(applied.getPart().toByteArray()).stream()
              .limit(4)
              .flatMap(
                  effect ->
                      Stream.generate(() -> deriveEffect(effect)).limit(1 + random.nextInt(5) / 4))
              .toList();
      for (Effect effect : effects) {
        if (decision.getIsCompensation()
            && (effect instanceof Effect.AcquireLease
                || effect instanceof Effect.ReleaseLease
                || effect instanceof Effect.WindowEffect)) {
          origins.add(random.nextInt(8) == 0 ? drawNumber() : applied.getCommitTimestamp());
        }
      }
      attempt
          .clearCandidates()
          .addCandidatesBuilder()
          .addPartsBuilder()
          .setGroup(group)
          .setDigest(samples.addPart(encodePart(effects)));
    }
    for (GroupFence.Builder fence : attempt.getFencesBuilderList()) {
      fence.clearLeaseOrigins();
      if (fence.getGroup() == group) {
        fence
            .addAllLeaseOrigins(origins)
            .setEpoch(random.nextInt(8) == 0 ? epoch + 1 : epoch)
            .setExpiryMs(random.nextInt(16) == 0 ? drawNumber() : clockMs + 1000);
      }
    }
    return attempt.build();
  }

  private byte[] encodePart(List<Effect> effects) {
    byte[] part = PartCodec.encodePart(effects);
    if (random.nextInt(8) == 0) {
      part[random.nextInt(part.length)] = (byte) random.nextInt(random.nextBoolean() ? 12 : 256);
    }
    return part;
  }

  /** Returns any effect on the resource of {@code effect}, and often on its window. */
  private Effect deriveEffect(Effect effect) {
    String resource = effect.resource();
    long end = random.nextInt(16) == 0 ? Math.max(drawNumber(), Long.MIN_VALUE + 1) : drawTime();
    Effect.AcquireLease lease = new Effect.AcquireLease(resource, end - 1, end, "variant");
    if (random.nextInt(4) > 0 && effect instanceof Effect.AcquireLease acquired) {
      lease = acquired;
    } else if (random.nextInt(4) > 0 && effect instanceof Effect.WindowEffect window) {
      lease = new Effect.AcquireLease(resource, window.start(), window.end(), "variant");
    }
    return switch (random.nextInt(12)) {
      case 0, 1, 2, 3 -> lease;
      case 4 -> new Effect.ReleaseLease(resource, lease.start(), lease.holder());
      case 5 -> new Effect.ReleaseLease(resource, lease.start(), lease.end(), lease.holder());
      case 6 -> new Effect.BlockResource(resource, lease.start(), lease.end());
      case 7 -> new Effect.UnblockResource(resource, lease.start(), lease.end());
      case 8 -> new Effect.VoidWindow(resource, lease.start(), lease.end());
      case 9 -> new Effect.PostLedgerLine(resource, drawNumber(), drawNumber(), "");
      default -> effect;
    };
  }

  /** Returns a time within one retention period of the current block. */
  private long drawTime() {
    return nowSeconds + random.nextLong(-policy.retentionSeconds(), policy.retentionSeconds() + 1);
  }

  private long drawNumber() {
    return MessageGenerator.drawNumber(random);
  }
}
