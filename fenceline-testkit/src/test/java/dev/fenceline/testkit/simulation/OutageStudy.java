package dev.fenceline.testkit.simulation;

import com.google.protobuf.ByteString;
import dev.fenceline.client.Branch;
import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.Decision;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.testkit.simulation.world.NetworkProfile;
import dev.fenceline.testkit.workload.DecisionSource;
import dev.fenceline.testkit.workload.PlannedDecision;
import dev.fenceline.testkit.workload.ProfileOptions;
import dev.fenceline.testkit.workload.ProfileWorkload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the port profile on one terminal of 3 groups while group 0 fails, and reports how far the
 * failure spreads. A decision is unrelated if neither its home nor its first choice uses group 0,
 * and independent if no branch does.
 *
 * <p>Arguments: the seed, the {@link Failure} and its duration in seconds. The property {@code
 * certificate_format} selects the commit protocol.
 */
final class OutageStudy {
  private static final int RATE = 500;
  private static final CertificateFormat FORMAT =
      CertificateFormat.fromVersion(Integer.getInteger("certificate_format", 2));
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

  /** By the name of each independent commit during the failure, up to its last second. */
  private final Map<String, Set<String>> unappliedResources = new HashMap<>();

  private final int[] readBlockCounts = new int[3];
  private int winnerCount;

  /** The resources on which such a winner is not applied at the end of the failure. */
  final Set<String> waitingResources = new HashSet<>();

  /** The resources of the oldest reservations at that time, as the status lists them. */
  final Set<String> reservedResources = new HashSet<>();

  int independentCount;

  /** Those without an outcome after 500 ms. */
  int delayedIndependentCount;

  private int waitingWinnerCount;
  private long recoveryNanos;
  private int reservationCount;

  OutageStudy(long seed, Failure failure, Duration duration, Map<Setting, Long> settings) {
    var network = new NetworkProfile(900_000, 200_000, 1, 5_000_000_000L, 4096);
    cluster =
        new SimulatedCluster(
            new ClusterPlan(3, 2, settings, network, 700_000, Map.of(), Set.of()), seed, null);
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
    cluster.runUntil(Duration.ofMinutes(5), "every winner is applied", this::areWinnersApplied);
    recoveryNanos = cluster.getQueue().getNowNanos() - failureEndNanos;
    cluster.runFor(DRAIN);
    Collections.sort(latenciesNanos);
  }

  public static void main(String[] arguments) {
    OutageStudy study =
        new OutageStudy(
            Long.parseLong(arguments[0]),
            Failure.valueOf(arguments[1]),
            Duration.ofSeconds(Long.parseLong(arguments[2])),
            LatencyStudy.readSettings());
    System.out.printf(
        "%d unrelated decisions: over 50 ms %.1f%%, over 500 ms %.1f%%, no outcome %.1f%%;"
            + " %d reservations at the end%n",
        study.latenciesNanos.size(),
        100 * study.computeShareAbove(Duration.ofMillis(50)),
        100 * study.computeShareAbove(Duration.ofMillis(500)),
        100 * study.computeShareAbove(Duration.ofHours(1)),
        study.reservationCount);
    System.out.printf(
        "%d independent decisions: %d without an outcome after 500 ms; %d of %d winners wait for"
            + " delivery on %d resources, until %d ms after the failure%n",
        study.independentCount,
        study.delayedIndependentCount,
        study.waitingWinnerCount,
        study.winnerCount,
        study.waitingResources.size(),
        study.recoveryNanos / 1_000_000);
  }

  double computeShareAbove(Duration limit) {
    return (double) latenciesNanos.stream().filter(nanos -> nanos > limit.toNanos()).count()
        / latenciesNanos.size();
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
      ReplicaStatus status = cluster.getLeader(group).getReplica().getStatus(true);
      reservationCount += status.getReservationCount();
      status
          .getWaitingReservationsList()
          .forEach(waiting -> reservedResources.addAll(waiting.getResourcesList()));
    }
    removeAppliedEffects();
    waitingWinnerCount = unappliedResources.size();
    unappliedResources.values().forEach(waitingResources::addAll);
    if (isKilled) {
      failed.forEach(Node::start);
    } else {
      failed.forEach(node -> node.getProcess().resume());
    }
  }

  private boolean areWinnersApplied() {
    removeAppliedEffects();
    return unappliedResources.isEmpty();
  }

  private void removeAppliedEffects() {
    for (int group = 1; group < 3; group++) {
      List<BlockResults> chain = cluster.getMonitor().getState().getChain(group);
      for (; readBlockCounts[group] < chain.size(); readBlockCounts[group]++) {
        for (ByteString result :
            StreamBlock.selectApplied(chain.get(readBlockCounts[group]).getResultsList())) {
          Applied applied = StreamBlock.parseResult(result).getApplied();
          List<Effect> effects = PartCodec.decodePart(applied.getPart().toByteArray());
          Set<String> resources =
              unappliedResources.getOrDefault(applied.getDecision().getName(), new HashSet<>());
          IntStream.range(0, effects.size())
              .filter(index -> applied.getVersions(index) != 0)
              .forEach(index -> resources.remove(effects.get(index).resource()));
          unappliedResources.remove(applied.getDecision().getName(), Set.of());
        }
      }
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
      recordOutcome(plan, choiceNanos, null);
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
        .commit(decision.getBranchIds(), ClientOptions.DEFAULTS.timeout(), FORMAT)
        .whenComplete((outcome, _) -> recordOutcome(plan, choiceNanos, outcome));
  }

  private void recordOutcome(PlannedDecision plan, long choiceNanos, @Nullable Outcome outcome) {
    if (choiceNanos < failureStartNanos
        || choiceNanos >= failureEndNanos
        || cluster.getConfig().getGroup(plan.home()) == 0
        || usesFailedGroup(plan.branches().getFirst())) {
      return;
    }
    long nowNanos = cluster.getQueue().getNowNanos();
    latenciesNanos.add(
        outcome instanceof Outcome.Certified ? nowNanos - choiceNanos : Long.MAX_VALUE);
    if (plan.branches().stream().anyMatch(this::usesFailedGroup)) {
      return;
    }
    independentCount++;
    delayedIndependentCount += latenciesNanos.getLast() > 500_000_000 ? 1 : 0;
    if (outcome instanceof Outcome.Committed committed
        && nowNanos < failureEndNanos - 1_000_000_000) {
      winnerCount++;
      unappliedResources.put(
          plan.name(),
          plan.branches().get(committed.branchIndex().orElseThrow()).effects().stream()
              .map(Effect::resource)
              .collect(Collectors.toCollection(HashSet::new)));
    }
  }

  private boolean usesFailedGroup(Branch branch) {
    return branch.effects().stream()
        .anyMatch(effect -> cluster.getConfig().getGroup(effect.resource()) == 0);
  }
}
