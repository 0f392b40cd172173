package dev.fenceline.testkit.simulation;

import dev.fenceline.client.Branch;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.testkit.simulation.world.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Leaves a reservation in a settled cluster with neither a workload nor a consumer, whose blocks
 * would hide a hang. Its conditions last until the reservation ends: a past clock jump, a backward
 * step, and slow links between the groups.
 */
final class QuietPhase {
  private static final long HOUR_MS = 3_600_000;

  /** Enough to exceed the smallest quota that a plan draws. */
  private static final int QUEUED_COMMIT_COUNT = 8;

  private final SimulatedCluster cluster;
  private final RandomSampler sampler;
  private final Workload workload;
  private final Duration timeout;
  private final int home;
  private final int participant;
  private final Branch branch;

  /** Requires at least two groups. */
  QuietPhase(SimulatedCluster cluster, RandomSampler sampler, Workload workload, Duration timeout) {
    this.cluster = cluster;
    this.sampler = sampler;
    this.workload = workload;
    this.timeout = timeout;
    home = sampler.drawIndex(cluster.getPlan().groupCount());
    participant = (home + 1) % cluster.getPlan().groupCount();
    branch =
        Branch.of(
            new Effect.ExternalCommand(
                ClusterPlan.getZone(participant) + "/quiet", "x".repeat(Limits.MAX_TEXT_BYTES)));
  }

  void runPhase() {
    cluster.getTrace().recordEvent(() -> "QUIET PHASE with home=" + home);
    workload.stopFollowUps();
    // A follow-up that has started needs its coordinator, which is killed below.
    cluster.runUntilClear(timeout, workload::findPendingDecision);
    cluster.getConsumer().kill();
    for (int index = 1; index < cluster.getPlan().coordinatorCount(); index++) {
      cluster.getCoordinator(index).kill();
    }
    if (sampler.drawPercent(50)) {
      moveClocks(home, HOUR_MS);
      commitBranch(home);
      moveClocks(home, -HOUR_MS);
    }
    Runnable heal = strandReservation();
    for (int count = sampler.selectOne(0, QUEUED_COMMIT_COUNT); count > 0; count--) {
      commitBranch(participant);
    }
    List<Runnable> repairs = new ArrayList<>();
    if (sampler.drawPercent(50)) {
      moveClocks(participant, -HOUR_MS);
      repairs.add(() -> moveClocks(participant, HOUR_MS));
    }
    if (sampler.drawPercent(50)) {
      repairs.add(
          cluster
              .getNetwork()
              .delayLinks(
                  listPrincipals(home),
                  listPrincipals(participant),
                  Duration.ofSeconds(2).toNanos()));
    }
    heal.run();
    cluster.runUntil(timeout, "the quiet group settles its reservation", () -> !hasReservation());
    repairs.forEach(Runnable::run);
    cluster.listNodes().forEach(Node::start);
  }

  /** Returns the action that lets the home group receive requests again. */
  private Runnable strandReservation() {
    cluster.runUntil(timeout, "earlier reservations end", () -> !hasReservation());
    SimulatedNetwork.FrameFilter filter =
        (sender, receiver, frame) ->
            !receiver.isReplicaOf(home) || sender.isReplicaOf(home) || !frame.hasSubmit();
    cluster.getNetwork().addFilter(filter);
    workload.startSingleCall(ClusterPlan.getZone(home), branch);
    cluster.runFor(Duration.ofNanos(sampler.drawNanos(100, 600)));
    cluster.getCoordinator(0).kill();
    cluster.getCoordinator(0).start();
    return () -> cluster.getNetwork().removeFilter(filter);
  }

  private void commitBranch(int homeGroup) {
    workload.startPursuedDecision(ClusterPlan.getZone(homeGroup), branch);
    cluster.runUntilClear(timeout, workload::findPendingDecision);
  }

  private boolean hasReservation() {
    return cluster.listHonestReplicas(participant).stream()
        .anyMatch(replica -> replica.isRunning() && replica.getStatus().getReservationCount() > 0);
  }

  private void moveClocks(int group, long stepMs) {
    cluster.getTrace().recordEvent(() -> "clocks of group=" + group + " move by " + stepMs + " ms");
    cluster.listReplicas(group).forEach(node -> node.getHost().moveClock(stepMs));
  }

  private List<Principal> listPrincipals(int group) {
    return cluster.listReplicas(group).stream().map(Node::getPrincipal).toList();
  }
}
