package dev.fenceline.testkit.workload;

import dev.fenceline.client.Branch;
import dev.fenceline.protocol.effect.Effect;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@code port} mix. docs/benchmarking.md lists its parameters. */
final class PortGenerator extends Generator {
  static final double ABANDONED_SHARE = 0.01;

  private static final double LEASE_SHARE = 0.6;
  private static final double RELEASING_SHARE = 0.3;
  private static final double MULTI_ZONE_SHARE = 0.5;
  private static final double TWO_TERMINAL_SHARE = 0.02;

  /** The leading branches of a revision release the old leases; the others only add a booking. */
  private static final int RELEASING_BRANCH_COUNT = 2;

  /** The time after its choice from which a planner may revise a booking. */
  private static final long REVISION_DELAY_NANOS = 500_000_000;

  private static final long BOOKING_MEMORY_NANOS = 3_000_000_000L;
  private static final int MIN_REMEMBERED_BOOKINGS = 16;

  /** The first choice of an earlier decision. It has usually, but not always, committed. */
  private static final class Booking {
    final List<Zone> zones;
    // Bookings live for seconds, so they hold arrays instead of an object for each lease.
    private final String holder;
    private final String[] berths;
    private final long[] starts;

    Booking(List<Zone> zones, List<Effect.AcquireLease> leases) {
      this.zones = zones;
      holder = leases.getFirst().holder();
      berths = new String[leases.size()];
      starts = new long[leases.size()];
      for (int index = 0; index < starts.length; index++) {
        berths[index] = leases.get(index).resource();
        starts[index] = leases.get(index).start();
      }
    }

    int getLeaseCount() {
      return starts.length;
    }

    Effect createRelease(int index) {
      return new Effect.ReleaseLease(berths[index], starts[index], holder);
    }
  }

  private final ProfileOptions.@Nullable MillisRange thinkTime;
  private final double abandonedShare;
  private final BookingHorizon horizon;

  /** By the time from which each may be revised. */
  private final TimeQueue<Booking> bookings = new TimeQueue<>();

  PortGenerator(
      Context context, ProfileOptions.@Nullable MillisRange thinkTime, double abandonedShare) {
    super(context);
    this.thinkTime = thinkTime;
    this.abandonedShare = abandonedShare;
    horizon = new BookingHorizon(context);
  }

  @Override
  PlannedDecision generateDecision(String name) {
    long thinkNanos = thinkTime == null ? sampleThinkNanos() : thinkTime.sampleNanos(random);
    boolean isAbandoned = random.nextDouble() < abandonedShare;
    Booking revised = random.nextDouble() < RELEASING_SHARE ? takeBooking() : null;
    Zone home = revised == null ? sampleHomeZone() : revised.zones.getFirst();
    boolean hasTwoTerminals =
        context.topology().getTerminalCount() > 1 && random.nextDouble() < TWO_TERMINAL_SHARE;
    Branch[] branches = new Branch[sampleBranchCount()];
    for (int rank = 0; rank < branches.length; rank++) {
      List<Effect.AcquireLease> acquired = new ArrayList<>(16);
      if (revised != null && rank < RELEASING_BRANCH_COUNT) {
        branches[rank] = createBranch(name, revised.zones, revised, acquired);
        continue;
      }
      List<Zone> zones = sampleZones(home, hasTwoTerminals);
      branches[rank] = createBranch(name, zones, null, acquired);
      if (rank == 0 && !isAbandoned && !acquired.isEmpty()) {
        long revisableAtNanos = getNowNanos() + thinkNanos + REVISION_DELAY_NANOS;
        rememberBooking(revisableAtNanos, new Booking(zones, acquired));
      }
    }
    return createDecision(name, home, thinkNanos, isAbandoned, List.of(branches));
  }

  private @Nullable Booking takeBooking() {
    return bookings.getFirstTime() <= getNowNanos() ? bookings.removeFirst() : null;
  }

  private void rememberBooking(long revisableAtNanos, Booking booking) {
    bookings.addElement(revisableAtNanos, booking);
    while (bookings.getSize() > MIN_REMEMBERED_BOOKINGS
        && bookings.getFirstTime() < getNowNanos() - BOOKING_MEMORY_NANOS) {
      bookings.removeFirst();
    }
  }

  private List<Zone> sampleZones(Zone home, boolean hasTwoTerminals) {
    Topology topology = context.topology();
    if (hasTwoTerminals) {
      return List.of(home, topology.getTransferZone(home.terminalIndex));
    }
    if (random.nextDouble() >= MULTI_ZONE_SHARE) {
      return List.of(home);
    }
    int otherCount = Zone.COUNT_PER_TERMINAL - 1;
    int secondOffset = random.nextInt(otherCount);
    Zone second = topology.getZone(home.terminalIndex, home.index + 1 + secondOffset);
    if (random.nextBoolean()) {
      return List.of(home, second);
    }
    int thirdOffset = (secondOffset + random.nextInt(1, otherCount)) % otherCount;
    return List.of(
        home, second, topology.getZone(home.terminalIndex, home.index + 1 + thirdOffset));
  }

  /** Its lease effects release those of {@code revised} first, and then add to {@code acquired}. */
  private Branch createBranch(
      String holder,
      List<Zone> zones,
      @Nullable Booking revised,
      List<Effect.AcquireLease> acquired) {
    Effect[] effects = new Effect[sampleEffectCount()];
    int releaseCount = 0;
    for (int index = 0; index < effects.length; index++) {
      Zone zone = zones.get(index % zones.size());
      if (random.nextDouble() >= LEASE_SHARE) {
        effects[index] = zone.createNonLeaseEffect(random);
      } else if (revised != null && releaseCount < revised.getLeaseCount()) {
        effects[index] = revised.createRelease(releaseCount++);
      } else {
        acquired.add(createDisjointLease(zone, holder, acquired));
        effects[index] = acquired.getLast();
      }
    }
    return Branch.of(effects);
  }

  private Effect.AcquireLease createDisjointLease(
      Zone zone, String holder, List<Effect.AcquireLease> others) {
    double progress = horizon.getProgress(zone, getNowSeconds());
    Effect.AcquireLease lease;
    do {
      lease = horizon.createLease(zone, progress, holder, random);
    } while (overlapsAny(lease, others));
    return lease;
  }

  private static boolean overlapsAny(Effect.AcquireLease lease, List<Effect.AcquireLease> others) {
    for (Effect.AcquireLease other : others) {
      if (other.start() < lease.end()
          && lease.start() < other.end()
          && other.resource().equals(lease.resource())) {
        return true;
      }
    }
    return false;
  }
}
