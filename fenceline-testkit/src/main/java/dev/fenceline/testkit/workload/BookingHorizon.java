package dev.fenceline.testkit.workload;

import dev.fenceline.protocol.effect.Effect;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Chooses lease windows so that the chance of an overlap depends on neither the rate, the duration
 * nor a berth's popularity. A berth's calendar advances in proportion to the expected number of
 * requests for it, which every coordinator computes alone from the rate schedule.
 */
final class BookingHorizon {
  private static final int MIN_LEASE_SECONDS = 60;
  private static final int MAX_LEASE_SECONDS = 600;

  /** Calendar seconds per decision of a zone, summed over its berths. It sets the conflict rate. */
  private static final double SECONDS_PER_DECISION = 240_000;

  /** How far ahead planners book, in seconds of the run. */
  private static final double HORIZON_SECONDS = 10;

  private static final double MIN_HORIZON_DECISIONS = 1;

  /** The horizon opens gradually, so that the first decisions conflict as often as later ones. */
  private static final double HORIZON_GROWTH = 0.25;

  private final Generator.Context context;
  private final double[] zoneRates;
  private final double[] burstWeights;

  BookingHorizon(Generator.Context context) {
    this.context = context;
    Topology topology = context.topology();
    double meanZoneRate = context.rate() / (topology.getTerminalCount() * Zone.COUNT_PER_TERMINAL);
    zoneRates = new double[topology.getTerminalCount()];
    burstWeights = new double[topology.getTerminalCount()];
    Arrays.setAll(zoneRates, terminal -> meanZoneRate * topology.getLoadWeight(terminal));
    Arrays.setAll(burstWeights, context::getBurstWeight);
  }

  /** Returns the expected number of decisions in {@code zone} before {@code seconds}. */
  double getProgress(Zone zone, double seconds) {
    return zoneRates[zone.terminalIndex]
        * context.schedule().integrateFactor(seconds, burstWeights[zone.terminalIndex]);
  }

  Effect.AcquireLease createLease(
      Zone zone, double progress, String holder, SplittableRandom random) {
    int berth = zone.sampleBerthIndex(random);
    double horizon =
        MIN_HORIZON_DECISIONS
            + Math.min(progress * HORIZON_GROWTH, zoneRates[zone.terminalIndex] * HORIZON_SECONDS);
    double position = progress + random.nextDouble() * horizon;
    long start =
        context.leaseOrigin()
            + (long)
                (position
                    * zone.distributions.berths().getProbability(berth)
                    * SECONDS_PER_DECISION);
    long end = start + random.nextInt(MIN_LEASE_SECONDS, MAX_LEASE_SECONDS + 1);
    return new Effect.AcquireLease(zone.getBerthName(berth), start, end, holder);
  }
}
