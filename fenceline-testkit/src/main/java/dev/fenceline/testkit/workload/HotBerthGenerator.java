package dev.fenceline.testkit.workload;

import dev.fenceline.client.Branch;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.effect.Effect;
import java.util.ArrayList;
import java.util.List;

/** Bids for the windows of one berth. Each branch of a decision asks for a different window. */
final class HotBerthGenerator extends Generator {
  static final double MEAN_BRANCH_COUNT = 4.5;

  private static final int SLOTS_OPENED_PER_SECOND = 100;
  private static final int OPEN_SLOT_COUNT = 200;
  private static final int SLOT_SECONDS = 3600;
  private static final double TWO_SLOT_SHARE = 0.2;
  private static final double SLOW_SHARE = 0.1;
  private static final double ABANDONED_SHARE = 0.1;
  private static final ProfileOptions.MillisRange SLOW_THINK_TIME =
      new ProfileOptions.MillisRange(5_000, 10_000);

  private final ClusterConfig config;
  private final String berth;
  private final ProfileOptions.HotBerthRole role;

  HotBerthGenerator(
      Context context, ClusterConfig config, String berth, ProfileOptions.HotBerthRole role) {
    super(context);
    this.config = config;
    this.berth = berth;
    this.role = role;
  }

  @Override
  PlannedDecision generateDecision(String name) {
    boolean isRemote =
        switch (role) {
          case HOME -> false;
          case REMOTE -> true;
          case MIXED -> random.nextBoolean();
        };
    Zone home = isRemote ? sampleRemoteZone() : context.topology().getZone(0, 0);
    long firstOpenSlot = (long) (getNowSeconds() * SLOTS_OPENED_PER_SECOND);
    List<Branch> branches = new ArrayList<>();
    for (int remaining = sampleBranchCount(); remaining > 0; remaining--) {
      long slot = firstOpenSlot + random.nextInt(OPEN_SLOT_COUNT);
      long start = context.leaseOrigin() + slot * SLOT_SECONDS;
      long end = start + (random.nextDouble() < TWO_SLOT_SHARE ? 2L : 1L) * SLOT_SECONDS;
      branches.add(createBranchAround(new Effect.AcquireLease(berth, start, end, name), home));
    }
    long thinkNanos =
        random.nextDouble() < SLOW_SHARE ? SLOW_THINK_TIME.sampleNanos(random) : sampleThinkNanos();
    return createDecision(name, home, thinkNanos, random.nextDouble() < ABANDONED_SHARE, branches);
  }

  /** Returns one of the bidder's zones, in another group than the berth if its terminal has one. */
  private Zone sampleRemoteZone() {
    Zone first = sampleHomeZone();
    for (int offset = 0; offset < Zone.COUNT_PER_TERMINAL; offset++) {
      Zone zone = context.topology().getZone(first.terminalIndex, first.index + offset);
      if (config.getGroup(zone.name) != config.getGroup(berth)) {
        return zone;
      }
    }
    return first;
  }
}
