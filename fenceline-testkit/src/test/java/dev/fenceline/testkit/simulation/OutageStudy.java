package dev.fenceline.testkit.simulation;

import dev.fenceline.client.Decision;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.testkit.simulation.world.NetworkProfile;
import dev.fenceline.testkit.workload.DecisionSource;
import dev.fenceline.testkit.workload.PlannedDecision;
import dev.fenceline.testkit.workload.ProfileOptions;
import dev.fenceline.testkit.workload.ProfileWorkload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Runs the port profile on one terminal of 3 groups while group 0 fails, and reports how far the
 * failure spreads. A decision is unrelated if neither its home nor its first choice uses group 0.
 *
 * <p>Arguments: the seed, the {@link Failure} and its duration in seconds.
 */
final class OutageStudy {
  private static final int RATE = 500;
  private static final Duration WARMUP = Duration.ofSeconds(4);
  private static final Duration DRAIN = Duration.ofSeconds(12);

  /** What happens to group 0. */
  enum Failure {
    NONE,
    KILL_LEADER,
    PAUSE_LEADER,
    KILL_THREE,
    PAUSE_THREE
  }

  private final SimulatedCluster cluster;

  /** For the unrelated choices during the failure; {@link Long#MAX_VALUE} without an outcome. */
  private final List<Long> latenciesNanos = new ArrayList<>();

  private final long failureStartNanos;
  private final long failureEndNanos;
  private int reservationCount;

  OutageStudy(long seed, Failure failure, Duration duration) {
    var network = new NetworkProfile(900_000, 200_000, 1, 5_000_000_000L, 4096);
    cluster =
        new SimulatedCluster(
            new ClusterPlan(
                3, 2, LatencyStudy.readSettings(), network, 700_000, Map.of(), Set.of()),
            seed,
            null);
    cluster.runFor(Duration.ofSeconds(1));
    failureStartNanos = cluster.getQueue().getNowNanos() + WARMUP.toNanos();
    failureEndNanos = failureStartNanos + duration.toNanos();
    ProfileOptions profile =
        ProfileOptions.createPort(RATE, (int) WARMUP.plus(duration).toSeconds(), seed);
    DecisionSource source =
        new ProfileWorkload(cluster.getConfig(), profile, "study").openAllSources(0);
    for (PlannedDecision next = source.readDecision(); next != null; next = source.readDecision()) {
      PlannedDecision plan = next;
      cluster.getQueue().schedule(plan.launchNanos(), () -> launchDecision(plan));
    }
    cluster.runFor(WARMUP);
    runFailure(failure, duration);
    cluster.runFor(DRAIN);
    Collections.sort(latenciesNanos);
  }

  public static void main(String[] arguments) {
    OutageStudy study =
        new OutageStudy(
            Long.parseLong(arguments[0]),
            Failure.valueOf(arguments[1]),
            Duration.ofSeconds(Long.parseLong(arguments[2])));
    System.out.printf(
        "%d unrelated decisions: over 50 ms %.1f%%, over 500 ms %.1f%%, no outcome %.1f%%;"
            + " %d reservations at the end%n",
        study.latenciesNanos.size(),
        100 * study.computeShareAbove(Duration.ofMillis(50)),
        100 * study.computeShareAbove(Duration.ofMillis(500)),
        100 * study.computeShareAbove(Duration.ofHours(1)),
        study.reservationCount);
  }

  double computeShareAbove(Duration limit) {
    return (double) latenciesNanos.stream().filter(nanos -> nanos > limit.toNanos()).count()
        / latenciesNanos.size();
  }

  /** Returns the reservations in the other groups at the end of the failure. */
  int getReservationCount() {
    return reservationCount;
  }

  private void runFailure(Failure failure, Duration duration) {
    List<ReplicaNode> failed =
        switch (failure) {
          case NONE -> List.of();
          case KILL_LEADER, PAUSE_LEADER -> List.of(cluster.getLeader(0));
          case KILL_THREE, PAUSE_THREE -> cluster.listReplicas(0).subList(0, 3);
        };
    boolean isKilled = failure == Failure.KILL_LEADER || failure == Failure.KILL_THREE;
    for (ReplicaNode node : failed) {
      if (isKilled) {
        node.kill();
      } else {
        node.getProcess().pause();
      }
    }
    cluster.runFor(duration);
    for (int group = 1; group < 3; group++) {
      reservationCount += cluster.getLeader(group).getStatus().getReservationCount();
    }
    if (isKilled) {
      failed.forEach(Node::start);
    } else {
      failed.forEach(node -> node.getProcess().resume());
    }
  }

  private void launchDecision(PlannedDecision plan) {
    FencelineClient client = cluster.getCoordinator(plan.coordinator()).getClient();
    long choiceNanos = cluster.getQueue().getNowNanos() + plan.thinkNanos();
    try {
      Decision decision =
          client.launch(client.createDecisionId(plan.home(), plan.name()), plan.branches());
      cluster.getQueue().schedule(plan.thinkNanos(), () -> chooseBranch(plan, decision));
    } catch (FencelineException _) {
      recordLatency(plan, choiceNanos, false);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void chooseBranch(PlannedDecision plan, Decision decision) {
    if (plan.action() != PlannedDecision.Action.COMMIT) {
      decision.abandon();
      return;
    }
    long choiceNanos = cluster.getQueue().getNowNanos();
    decision
        .commit()
        .whenComplete(
            (outcome, _) -> recordLatency(plan, choiceNanos, outcome instanceof Outcome.Certified));
  }

  private void recordLatency(PlannedDecision plan, long choiceNanos, boolean hasOutcome) {
    ClusterConfig config = cluster.getConfig();
    if (choiceNanos >= failureStartNanos
        && choiceNanos < failureEndNanos
        && config.getGroup(plan.home()) != 0
        && plan.branches().getFirst().effects().stream()
            .noneMatch(effect -> config.getGroup(effect.resource()) == 0)) {
      latenciesNanos.add(
          hasOutcome ? cluster.getQueue().getNowNanos() - choiceNanos : Long.MAX_VALUE);
    }
  }
}
