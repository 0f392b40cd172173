package dev.fenceline.testkit.simulation;

import dev.fenceline.client.Branch;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.testkit.simulation.invariant.CommittedState;
import dev.fenceline.testkit.simulation.world.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Draws branches that contend for a few resources, with every kind of effect. */
final class BranchGenerator {
  private static final int WINDOW_SECONDS = 10;

  /** The windows of every second berth start here, so its leases outlast a short retention. */
  private static final long FUTURE_WINDOW_START =
      SimulatedProcess.START_WALL_CLOCK_MS / 1000 + Duration.ofDays(30).toSeconds();

  /** A block with this many large commands makes the leader pipeline its proposals. */
  private static final int LARGE_COMMAND_COUNT = 33;

  private static final String LARGE_COMMAND = "x".repeat(Limits.MAX_TEXT_BYTES);

  private final RandomSampler sampler;
  private final CommittedState state;
  private final int groupCount;
  private final List<String> resourceKinds;
  private final int resourcesPerKind;
  private final int windowCount;
  private final int expectationPercent;
  private final int largeBranchPercent;

  private final List<Integer> effectCounts;

  private int effectCount;

  BranchGenerator(
      RandomSampler sampler, CommittedState state, int groupCount, boolean isContended) {
    this.sampler = sampler;
    this.state = state;
    this.groupCount = groupCount;
    resourceKinds =
        isContended && sampler.drawPercent(70)
            ? List.of("account")
            : List.of("berth", "berth", "account", "account", "crane");
    resourcesPerKind = isContended ? 1 : sampler.selectOne(1, 1, 2, 4);
    windowCount = sampler.selectOne(3, 10, 40);
    expectationPercent = isContended ? sampler.selectOne(0, 0, 3) : sampler.selectOne(0, 3, 15);
    largeBranchPercent = sampler.drawPercent(5) ? 20 : 0;
    effectCounts = isContended ? List.of(2, 3) : List.of(1, 2, 2, 3, 4);
  }

  String drawZone() {
    return ClusterPlan.getZone(sampler.drawIndex(groupCount));
  }

  String drawResource() {
    return drawResource(sampler.selectItem(resourceKinds));
  }

  private String drawResource(String kind) {
    return drawZone() + "/" + kind + "-" + sampler.drawIndex(resourcesPerKind);
  }

  List<Branch> drawBranches() {
    Set<Branch> branches = new LinkedHashSet<>();
    for (int remaining = sampler.selectOne(1, 2, 3, 4); remaining > 0; remaining--) {
      List<Effect> effects = new ArrayList<>();
      for (int index = sampler.selectItem(effectCounts); index > 0; index--) {
        effects.add(drawEffect(drawResource()));
      }
      if (sampler.drawPercent(largeBranchPercent)) {
        effects.addAll(
            Collections.nCopies(
                LARGE_COMMAND_COUNT,
                new Effect.ExternalCommand(drawResource("crane"), LARGE_COMMAND)));
      }
      branches.add(new Branch(effects));
    }
    return List.copyOf(branches);
  }

  /** Returns an effect that is always feasible and conflicts with no lease or ledger line. */
  Effect createCommand(String resource) {
    return new Effect.ExternalCommand(resource, "command-" + effectCount++);
  }

  private Effect drawEffect(String resource) {
    if (sampler.drawPercent(expectationPercent)) {
      return new Effect.ExpectVersion(
          resource, state.getLatestVersion(resource) + sampler.selectOne(0, 0, 1));
    }
    if (resource.contains("berth")) {
      return drawLeaseEffect(resource);
    }
    return resource.contains("account") ? drawLedgerLine(resource) : createCommand(resource);
  }

  private Effect drawLeaseEffect(String resource) {
    List<Effect.AcquireLease> leases = state.listLeases(resource);
    if (!leases.isEmpty() && sampler.drawPercent(35)) {
      Effect.AcquireLease lease = sampler.selectItem(leases);
      return new Effect.ReleaseLease(
          resource, lease.start(), sampler.drawPercent(90) ? lease.holder() : drawHolder());
    }
    long start =
        (resource.hashCode() % 2 == 0 ? FUTURE_WINDOW_START : 0)
            + (long) sampler.drawIndex(windowCount) * WINDOW_SECONDS;
    return sampler.drawPercent(5)
        ? new Effect.ReleaseLease(resource, start, drawHolder())
        : new Effect.AcquireLease(
            resource, start, start + sampler.selectOne(5, 10, 15), drawHolder());
  }

  private String drawHolder() {
    return sampler.selectOne("vessel-a", "vessel-b");
  }

  private Effect drawLedgerLine(String resource) {
    long amount = sampler.drawPercent(1) ? Long.MAX_VALUE - 5 : sampler.drawIndex(19) - 10;
    long minimum = amount > 0 || sampler.drawPercent(20) ? Effect.PostLedgerLine.NO_MINIMUM : -10;
    return new Effect.PostLedgerLine(resource, amount, minimum, "line-" + effectCount++);
  }
}
