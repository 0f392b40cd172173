package dev.fenceline.testkit.workload;

import dev.fenceline.client.Branch;
import dev.fenceline.protocol.effect.Effect;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Releases every lease about a minute after acquiring it, so the live state has a constant size and
 * any lasting growth of a replica is garbage.
 */
final class GrowthGenerator extends Generator {
  static final long LEASE_LIFETIME_NANOS = 60_000_000_000L;

  private static final int LEASES_PER_DECISION = 4;
  private static final int LEASE_SECONDS = 300;

  private record Booking(long releaseAtNanos, Zone zone, List<Effect> releases) {}

  private final ArrayDeque<Booking> bookings = new ArrayDeque<>();
  private long leaseCount;

  GrowthGenerator(Context context) {
    super(context);
  }

  /** Every branch acquires the same leases. The last releases none, in case a booking failed. */
  @Override
  PlannedDecision generateDecision(String name) {
    Booking oldest = bookings.peek();
    Booking expired =
        oldest != null && oldest.releaseAtNanos() <= getNowNanos() ? bookings.remove() : null;
    Zone home = expired == null ? sampleHomeZone() : expired.zone();
    List<Effect> acquires = new ArrayList<>();
    List<Effect> releases = new ArrayList<>();
    for (int index = 0; index < LEASES_PER_DECISION; index++) {
      long slot = leaseCount++ * context.coordinatorCount() + context.coordinatorIndex();
      long start = context.leaseOrigin() + slot * LEASE_SECONDS;
      String berth = home.getBerthName(home.sampleBerthIndex(random));
      acquires.add(new Effect.AcquireLease(berth, start, start + LEASE_SECONDS, name));
      releases.add(new Effect.ReleaseLease(berth, start, name));
    }
    bookings.add(new Booking(getNowNanos() + LEASE_LIFETIME_NANOS, home, releases));
    List<Branch> branches = new ArrayList<>();
    for (int remaining = sampleBranchCount(); remaining > 0; remaining--) {
      List<Effect> effects = new ArrayList<>(acquires);
      if (expired != null && remaining > 1) {
        effects.addAll(expired.releases());
      }
      for (int effectCount = sampleEffectCount(); effects.size() < effectCount; ) {
        effects.add(home.createNonLeaseEffect(random));
      }
      branches.add(Branch.of(effects.toArray(Effect[]::new)));
    }
    return createDecision(name, home, sampleThinkNanos(), false, branches);
  }
}
