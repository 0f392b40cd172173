package dev.fenceline.cli.train;

import dev.fenceline.client.Branch;
import dev.fenceline.protocol.effect.Effect;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** Random branches with every kind of effect, some of which conflict. It is thread-safe. */
final class SampleBranches {
  private static final int ZONE_COUNT = 8;
  private static final int RESOURCE_COUNT_LOG2 = 7;
  private static final long FIRST_LEASE_SECONDS = 2_000_000_000L;
  private static final int LEASE_SECONDS = 3_600;
  private static final int HORIZON_SECONDS = 10_000 * LEASE_SECONDS;

  private final Queue<Effect.AcquireLease> committedLeases = new ArrayBlockingQueue<>(256);

  static String sampleZone() {
    return "T01/zone-" + sampleBelow(ZONE_COUNT);
  }

  List<Branch> createBranches(String home, String holder) {
    return Stream.generate(() -> createBranch(home, holder)).limit(1 + sampleBelow(6)).toList();
  }

  /** Lets later branches release the leases of {@code winner}. */
  void recordCommit(Branch winner) {
    for (Effect effect : winner.effects()) {
      if (effect instanceof Effect.AcquireLease lease) {
        committedLeases.offer(lease);
      }
    }
  }

  private Branch createBranch(String home, String holder) {
    String otherZone = sampleBelow(4) == 0 ? home : sampleZone();
    List<Effect> effects = new ArrayList<>();
    for (int count = 1 + sampleBelow(20); count > 0; count--) {
      effects.add(createEffect(count % 2 == 0 ? home : otherZone, holder));
    }
    return new Branch(effects);
  }

  private Effect createEffect(String zone, String holder) {
    int percentile = sampleBelow(100);
    Effect.AcquireLease lease = percentile < 10 ? committedLeases.poll() : null;
    if (lease != null) {
      return new Effect.ReleaseLease(lease.resource(), lease.start(), lease.holder());
    } else if (percentile < 60) {
      long start = FIRST_LEASE_SECONDS + sampleBelow(HORIZON_SECONDS);
      return new Effect.AcquireLease(
          sampleResource(zone, "berth"), start, start + 1 + sampleBelow(LEASE_SECONDS), holder);
    } else if (percentile < 94) {
      long amount = sampleBelow(200_000) - 100_000L;
      long minBalance = amount < 0 ? -5_000_000 : Effect.PostLedgerLine.NO_MINIMUM;
      return new Effect.PostLedgerLine(sampleResource(zone, "account"), amount, minBalance, "fee");
    } else if (sampleBelow(50) > 0) {
      return new Effect.ExternalCommand(sampleResource(zone, "crane"), "move");
    }
    return new Effect.ExpectVersion(sampleResource(zone, "crane"), sampleBelow(2));
  }

  /** Low indexes are far more frequent than high ones. */
  private static String sampleResource(String zone, String kind) {
    return zone + "/" + kind + "-" + sampleBelow(2 << sampleBelow(RESOURCE_COUNT_LOG2));
  }

  private static int sampleBelow(int bound) {
    return ThreadLocalRandom.current().nextInt(bound);
  }
}
