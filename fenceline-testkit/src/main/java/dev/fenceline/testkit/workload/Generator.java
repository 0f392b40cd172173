package dev.fenceline.testkit.workload;

import dev.fenceline.client.Branch;
import dev.fenceline.protocol.effect.Effect;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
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
      PortMix mix,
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
      PlannedDecision.Category category) {

    /** Returns the multiple of a burst's excess that the load of {@code terminal} has. */
    double getBurstWeight(int terminal) {
      if (mix.burstTerminalCount() > 0) {
        return terminal < mix.burstTerminalCount() ? 1 : 0;
      }
      double weight = 0;
      for (int index = 0; index < coordinatorCount; index++) {
        weight +=
            topology.getShare(index, coordinatorCount, terminal)
                * schedule.getBurstWeight(index, coordinatorCount);
      }
      return weight;
    }
  }

  /** The logarithm of 7, over the normal distribution's 99th percentile. */
  private static final double THINK_TIME_SIGMA = 0.8365;

  private static final double MAX_THINK_SECONDS = 14;

  final Context context;
  final SplittableRandom random;
  private final double burstWeight;

  /** The coordinator's terminals if their loads differ, and otherwise empty. */
  private final int[] unevenTerminals;

  private double nowSeconds;
  private long decisionCount;

  Generator(Context context) {
    this.context = context;
    nowSeconds = context.startSeconds();
    random = new SplittableRandom(context.seed());
    burstWeight =
        context.schedule().getBurstWeight(context.coordinatorIndex(), context.coordinatorCount());
    boolean isUneven = context.mix().terminalSkew() > 0 || context.mix().burstTerminalCount() > 0;
    unevenTerminals =
        IntStream.range(0, context.topology().getTerminalCount())
            .filter(terminal -> isUneven && getShare(terminal) > 0)
            .toArray();
  }

  @Override
  public final @Nullable PlannedDecision readDecision() {
    nowSeconds +=
        random.nextExponential() * context.coordinatorCount() / (context.rate() * getLoadFactor());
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
    if (unevenTerminals.length > 0) {
      return context
          .topology()
          .getZone(sampleUnevenTerminal(), random.nextInt(Zone.COUNT_PER_TERMINAL));
    }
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

  /** Returns the coordinator's current rate, relative to an equal share of the base rate. */
  private double getLoadFactor() {
    if (unevenTerminals.length == 0) {
      return context.schedule().getFactor(nowSeconds, burstWeight);
    }
    double factor = 0;
    for (int terminal : unevenTerminals) {
      factor += getTerminalFactor(terminal);
    }
    return factor;
  }

  /** Returns the part of {@link #getLoadFactor} that has its home in {@code terminal}. */
  private double getTerminalFactor(int terminal) {
    Topology topology = context.topology();
    double weight =
        context.mix().burstTerminalCount() > 0 ? context.getBurstWeight(terminal) : burstWeight;
    double clusterShare =
        getShare(terminal) * topology.getLoadWeight(terminal) / topology.getTerminalCount();
    return clusterShare
        * context.coordinatorCount()
        * context.schedule().getFactor(nowSeconds, weight);
  }

  private double getShare(int terminal) {
    return context
        .topology()
        .getShare(context.coordinatorIndex(), context.coordinatorCount(), terminal);
  }

  private int sampleUnevenTerminal() {
    double remainder = random.nextDouble(getLoadFactor());
    for (int terminal : unevenTerminals) {
      remainder -= getTerminalFactor(terminal);
      if (remainder < 0) {
        return terminal;
      }
    }
    return unevenTerminals[0];
  }
}
