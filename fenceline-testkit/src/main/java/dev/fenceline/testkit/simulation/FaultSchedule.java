package dev.fenceline.testkit.simulation;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.testkit.simulation.world.SimulatedNetwork;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Injects a seed's faults. Half of them wait for a frame of a random kind and then hit its sender
 * or receiver, because most defects need a fault between two particular protocol steps. In a
 * cascade, a fault begins while the previous one in its group lasts, and often has the same victim.
 */
final class FaultSchedule {
  private static final List<Predicate<Frame>> TRIGGERS =
      List.of(
          frame -> frame.getConsensus().hasProposal(),
          frame -> frame.getConsensus().getPrepareVotesCount() > 0,
          frame -> frame.getConsensus().getCommitVotesCount() > 0,
          frame -> frame.getConsensus().hasPrepareCertificate(),
          frame -> frame.getConsensus().hasReport(),
          frame -> !frame.getConsensus().getSuspectSignature().isEmpty(),
          frame -> frame.getConsensus().getStatus().getHasForgottenVotes(),
          frame -> frame.getConsensus().hasPage() || frame.hasSnapshot(),
          Frame::hasSubmit,
          Frame::hasSubmitReply,
          Frame::hasLaunchReply);

  private final SimulatedCluster cluster;
  private final RandomSampler sampler;
  private final FaultInjector injector;
  private final List<Fault> enabledFaults;
  private final NavigableMap<Fault.Severity, List<Fault>> faultsBySeverity;
  private final boolean isDurability;
  private final int cascadePercent;

  /** Whether leaders hand over throughout the run, so that most faults span several epochs. */
  private final boolean hasPeriodicHandovers;

  private double maxDurationMs;
  private final Set<Runnable> pendingRepairs = new LinkedHashSet<>();
  private final List<Trigger> triggers = new ArrayList<>();
  private final SimulatedNetwork.FrameFilter observer = this::observeFrame;
  private final Map<Fault, Integer> faultCounts = new EnumMap<>(Fault.class);
  private final Set<Principal> everFaultyReplicas = new HashSet<>();
  private boolean isStopped;

  private static final class Trigger {
    final Predicate<Frame> condition;
    int remainingFrameCount;

    Trigger(Predicate<Frame> condition, int frameCount) {
      this.condition = condition;
      this.remainingFrameCount = frameCount;
    }
  }

  FaultSchedule(SimulatedCluster cluster, RandomSampler sampler, SwarmProfile profile) {
    this.cluster = cluster;
    this.sampler = sampler;
    injector = new FaultInjector(cluster, sampler, profile);
    enabledFaults = List.copyOf(profile.drawFaults(sampler));
    faultsBySeverity =
        new TreeMap<>(enabledFaults.stream().collect(Collectors.groupingBy(Fault::getSeverity)));
    isDurability = profile == SwarmProfile.DURABILITY;
    cascadePercent = isDurability ? 80 : sampler.selectOne(0, 0, 50);
    hasPeriodicHandovers = sampler.drawPercent(isDurability ? 70 : 5);
  }

  Map<Fault, Integer> getFaultCounts() {
    return faultCounts;
  }

  /**
   * Returns the number of groups in which more than 2 members have been faulty, at different times.
   */
  long countGroupsWithChangedFaultySet() {
    return everFaultyReplicas.stream()
        .collect(Collectors.groupingBy(Principal::group, Collectors.counting()))
        .values()
        .stream()
        .filter(count -> count > 2)
        .count();
  }

  void scheduleFaults(long durationNanos) {
    maxDurationMs = isDurability ? 700 : sampler.selectOne(100.0, 1_000.0, durationNanos / 1e6);
    cluster.getNetwork().addFilter(observer);
    int maxSkewMs = sampler.selectOne(1, 20, 900);
    for (Node node : cluster.listNodes()) {
      node.getHost().moveClock(sampler.drawIndex(2 * maxSkewMs) - maxSkewMs);
    }
    if (hasPeriodicHandovers) {
      scheduleHandovers(sampler.drawNanos(30, 200), durationNanos);
    }
    // The expected number of faults does not depend on cascadePercent.
    int cascadeCount =
        Math.ceilDiv(
            (isDurability ? 24 : sampler.selectOne(2, 6, 12, 24)) * (100 - cascadePercent), 100);
    for (int remaining = cascadeCount; remaining > 0; remaining--) {
      cluster.getQueue().schedule(sampler.drawUniformNanos(durationNanos), this::armFault);
    }
  }

  private void scheduleHandovers(long meanIntervalNanos, long durationNanos) {
    for (long remaining = durationNanos / meanIntervalNanos; remaining > 0; remaining--) {
      int group = sampler.drawIndex(cluster.getPlan().groupCount());
      cluster
          .getQueue()
          .schedule(
              sampler.drawUniformNanos(durationNanos),
              () -> injector.injectFault(Fault.HANDOVER, cluster.getLeader(group), null));
    }
  }

  private void armFault() {
    if (sampler.drawPercent(50)) {
      triggers.add(new Trigger(sampler.selectItem(TRIGGERS), 1 + sampler.drawIndex(7)));
      return;
    }
    injectFault(
        drawFault(null), drawVictim(sampler.drawIndex(cluster.getPlan().groupCount())), null);
  }

  private ReplicaNode drawVictim(int group) {
    return sampler.drawPercent(50)
        ? cluster.getLeader(group)
        : sampler.selectItem(cluster.listReplicas(group));
  }

  private boolean observeFrame(Principal sender, Principal receiver, Frame frame) {
    for (int index = 0; index < triggers.size(); index++) {
      Trigger trigger = triggers.get(index);
      if (trigger.condition.test(frame) && --trigger.remainingFrameCount == 0) {
        triggers.remove(index);
        boolean isSenderReplica = sender.role() == Principal.Role.REPLICA;
        boolean hitsSender =
            receiver.role() != Principal.Role.REPLICA
                || (isSenderReplica && sampler.drawPercent(50));
        ReplicaNode victim = cluster.getReplica(hitsSender ? sender : receiver);
        Principal client = isSenderReplica ? receiver : sender;
        cluster
            .getQueue()
            .schedule(
                sampler.drawPercent(50) ? 0 : sampler.drawNanos(0.1, 10),
                () -> injectFault(drawFault(null), victim, client));
        break;
      }
    }
    return true;
  }

  private void injectFault(Fault fault, ReplicaNode victim, @Nullable Principal client) {
    if (isStopped) {
      return;
    }

    long durationNanos =
        sampler.drawPercent(50)
            ? sampler.drawNanos(1, maxDurationMs)
            : sampler.drawNanos(maxDurationMs / 4, maxDurationMs);
    cluster
        .getTrace()
        .recordEvent(
            () ->
                "FAULT %s at %s for %d ms"
                    .formatted(fault, victim.getPrincipal(), durationNanos / 1_000_000));
    Runnable repair = injector.injectFault(fault, victim, client);
    int group = victim.getPrincipal().group();
    if (repair != null) {
      faultCounts.merge(fault, 1, Integer::sum);
      scheduleRepair(
          durationNanos,
          () -> {
            cluster
                .getTrace()
                .recordEvent(() -> "END of " + fault + " at " + victim.getPrincipal());
            repair.run();
          });
      cluster.listReplicas(group).stream()
          .filter(ReplicaNode::isFaulty)
          .forEach(replica -> everFaultyReplicas.add(replica.getPrincipal()));
    }
    if (sampler.drawPercent(cascadePercent)) {
      cluster
          .getQueue()
          .schedule(
              sampler.drawUniformNanos(durationNanos),
              () ->
                  injectFault(
                      drawFault(fault),
                      sampler.drawPercent(85) ? victim : drawVictim(group),
                      client));
    }
  }

  /**
   * A cascade usually begins at the lowest enabled severity, and continues at the next higher one.
   */
  private Fault drawFault(@Nullable Fault previous) {
    Map.Entry<Fault.Severity, List<Fault>> next =
        previous == null
            ? faultsBySeverity.firstEntry()
            : faultsBySeverity.higherEntry(previous.getSeverity());
    return sampler.selectItem(
        next != null && sampler.drawPercent(cascadePercent) ? next.getValue() : enabledFaults);
  }

  private void scheduleRepair(long delayNanos, Runnable repair) {
    pendingRepairs.add(repair);
    cluster
        .getQueue()
        .schedule(
            delayNanos,
            () -> {
              if (pendingRepairs.remove(repair)) {
                repair.run();
              }
            });
  }

  /** Ends every fault and starts every node. */
  void repairFaults() {
    cluster.getTrace().recordEvent(() -> "FAULTS END");
    isStopped = true;
    cluster.getNetwork().removeFilter(observer);
    pendingRepairs.forEach(Runnable::run);
    pendingRepairs.clear();
    cluster.listNodes().forEach(Node::start);
  }
}
