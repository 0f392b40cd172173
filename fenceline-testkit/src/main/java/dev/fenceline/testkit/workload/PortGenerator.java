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

  /** The leading branches of a revision release the old leases; the others only add a booking. */
  private static final int RELEASING_BRANCH_COUNT = 2;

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
  private final SpanSampler spans;
  private final long revisionDelayNanos;

  /** By the time from which each may be revised. */
  private final TimeQueue<Booking> bookings = new TimeQueue<>();

  PortGenerator(
      Context context, ProfileOptions.@Nullable MillisRange thinkTime, double abandonedShare) {
    super(context);
    this.thinkTime = thinkTime;
    this.abandonedShare = abandonedShare;
    horizon = new BookingHorizon(context);
    spans = new SpanSampler(context.topology(), context.mix().span(), random);
    revisionDelayNanos = (long) (context.mix().revisionDelayMillis() * 1e6);
  }

  @Override
  PlannedDecision generateDecision(String name) {
    long thinkNanos = thinkTime == null ? sampleThinkNanos() : thinkTime.sampleNanos(random);
    boolean isAbandoned = random.nextDouble() < abandonedShare;
    Booking revised = random.nextDouble() < context.mix().revisionShare() ? takeBooking() : null;
    Zone home = revised == null ? sampleHomeZone() : revised.zones.getFirst();
    boolean isMultiTerminal = spans.sampleMultiTerminal();
    Branch[] branches = new Branch[sampleBranchCount()];
    for (int rank = 0; rank < branches.length; rank++) {
      List<Effect.AcquireLease> acquired = new ArrayList<>(16);
      if (revised != null && rank < RELEASING_BRANCH_COUNT) {
        branches[rank] = createBranch(name, revised.zones, revised, acquired);
        continue;
      }
      List<Zone> zones = spans.sampleZones(home, isMultiTerminal);
      branches[rank] = createBranch(name, zones, null, acquired);
      if (rank == 0 && !isAbandoned && !acquired.isEmpty()) {
        long revisableAtNanos = getNowNanos() + thinkNanos + revisionDelayNanos;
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
