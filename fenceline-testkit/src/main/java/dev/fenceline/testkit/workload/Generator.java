package dev.fenceline.testkit.workload;

import dev.fenceline.client.Branch;
import dev.fenceline.protocol.effect.Effect;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** One coordinator's Poisson stream of one kind of decision. */
abstract class Generator implements DecisionSource {
  /**
   * What identifies a stream.
   *
   * @param coordinatorIndex the index among the {@code coordinatorCount} that share the traffic
   * @param rate the decisions per second of all of them
   * @param leaseOrigin the start of a range of lease times that no other run or component uses
   */
  record Context(
      Topology topology,
      int coordinator,
      int coordinatorIndex,
      int coordinatorCount,
      String namePrefix,
      long seed,
      double rate,
      double startSeconds,
      double endSeconds,
      RateSchedule schedule,
      long leaseOrigin,
      PlannedDecision.Category category) {}

  /** The logarithm of 7, over the normal distribution's 99th percentile. */
  private static final double THINK_TIME_SIGMA = 0.8365;

  private static final double MAX_THINK_SECONDS = 14;

  final Context context;
  final SplittableRandom random;
  private final double burstWeight;
  private double nowSeconds;
  private long decisionCount;

  Generator(Context context) {
    this.context = context;
    nowSeconds = context.startSeconds();
    random = new SplittableRandom(context.seed());
    burstWeight =
        context.schedule().getBurstWeight(context.coordinatorIndex(), context.coordinatorCount());
  }

  @Override
  public final @Nullable PlannedDecision readDecision() {
    double rate = context.rate() * context.schedule().getFactor(nowSeconds, burstWeight);
    nowSeconds += random.nextExponential() * context.coordinatorCount() / rate;
    return nowSeconds < context.endSeconds()
        ? generateDecision(context.namePrefix() + decisionCount++)
        : null;
  }

  abstract PlannedDecision generateDecision(String name);

  final double getNowSeconds() {
    return nowSeconds;
  }

  final long getNowNanos() {
    return (long) (nowSeconds * 1e9);
  }

  final Zone sampleHomeZone() {
    return context
        .topology()
        .sampleHomeZone(context.coordinatorIndex(), context.coordinatorCount(), random);
  }

  /** Log-normal, with a median of 1 s and a p99 of 7 s. The cap, at p99.92, bounds a run's end. */
  final long sampleThinkNanos() {
    double seconds = StrictMath.exp(THINK_TIME_SIGMA * random.nextGaussian());
    return (long) (Math.min(seconds, MAX_THINK_SECONDS) * 1e9);
  }

  final int sampleBranchCount() {
    return random.nextInt(3, 7);
  }

  final int sampleEffectCount() {
    return random.nextInt(10, 21);
  }

  /** Returns a branch of the usual size in which only {@code contendedEffect} can fail. */
  final Branch createBranchAround(Effect contendedEffect, Zone home) {
    Effect[] effects = new Effect[sampleEffectCount()];
    effects[0] = contendedEffect;
    for (int index = 1; index < effects.length; index++) {
      effects[index] = home.createNonLeaseEffect(random);
    }
    return Branch.of(effects);
  }

  final PlannedDecision createDecision(
      String name, Zone home, long thinkNanos, boolean isAbandoned, List<Branch> branches) {
    return new PlannedDecision(
        getNowNanos(),
        thinkNanos,
        context.coordinator(),
        name,
        home.name,
        isAbandoned ? PlannedDecision.Action.ABANDON : PlannedDecision.Action.COMMIT,
        branches,
        context.category(),
        getNowNanos(),
        1);
  }
}
