package dev.fenceline.testkit.workload;

import dev.fenceline.client.Branch;
import dev.fenceline.protocol.effect.Effect;
import java.util.List;

/** Adds leases to the port mix's berths quickly: one large branch a decision, with no conflict. */
final class PreloadGenerator extends Generator {
  static final int LEASES_PER_DECISION = 200;

  private static final int LEASE_SECONDS = 300;

  private long leaseCount;

  PreloadGenerator(Context context) {
    super(context);
  }

  @Override
  PlannedDecision generateDecision(String name) {
    Zone home = sampleHomeZone();
    Effect[] effects = new Effect[LEASES_PER_DECISION];
    for (int index = 0; index < effects.length; index++) {
      long slot = leaseCount++ * context.coordinatorCount() + context.coordinatorIndex();
      long start = context.leaseOrigin() + slot * LEASE_SECONDS;
      String berth = home.getBerthName(home.sampleBerthIndex(random));
      effects[index] = new Effect.AcquireLease(berth, start, start + LEASE_SECONDS, name);
    }
    return createDecision(name, home, 0, false, List.of(Branch.of(effects)));
  }
}
