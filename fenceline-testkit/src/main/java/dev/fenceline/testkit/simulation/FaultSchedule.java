package dev.fenceline.testkit.simulation;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.testkit.simulation.world.SimulatedNetwork;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Injects a seed's faults. Half of them wait for a frame of a random kind and then hit its sender
 * or receiver, because most defects need a fault between two particular protocol steps.
 */
final class FaultSchedule {
  private static final List<Predicate<Frame>> TRIGGERS =
      List.of(
          frame -> frame.getConsensus().hasProposal(),
          frame -> frame.getConsensus().getPrepareVotesCount() > 0,
          frame -> frame.getConsensus().getCommitVotesCount() > 0,
          frame -> frame.getConsensus().hasPrepareCertificate(),
          frame -> frame.getConsensus().hasReport(),
          frame -> frame.getConsensus().hasPage() || frame.hasSnapshot(),
          Frame::hasSubmit,
          Frame::hasSubmitReply,
          Frame::hasLaunchReply);

  private final SimulatedCluster cluster;
  private final RandomSampler sampler;
  private final FaultInjector injector;
  private final List<Fault> enabledFaults;
  private double maxDurationMs;
  private final Set<Runnable> pendingRepairs = new LinkedHashSet<>();
  private final List<Trigger> triggers = new ArrayList<>();
  private final SimulatedNetwork.FrameFilter observer = this::observeFrame;
  private final Map<Fault, Integer> faultCounts = new EnumMap<>(Fault.class);
  private boolean isStopped;

  private static final class Trigger {
    final Predicate<Frame> condition;
    int remainingFrameCount;

    Trigger(Predicate<Frame> condition, int frameCount) {
      this.condition = condition;
      this.remainingFrameCount = frameCount;
    }
  }

  FaultSchedule(SimulatedCluster cluster, RandomSampler sampler) {
    this.cluster = cluster;
    this.sampler = sampler;
    injector = new FaultInjector(cluster, sampler);
    enabledFaults = List.copyOf(sampler.selectSubset(Fault.class, sampler.selectOne(3, 8, 20)));
  }

  Map<Fault, Integer> getFaultCounts() {
    return faultCounts;
  }

  void scheduleFaults(long durationNanos) {
    maxDurationMs = sampler.selectOne(100.0, 1_000.0, durationNanos / 1e6);
    cluster.getNetwork().addFilter(observer);
    int maxSkewMs = sampler.selectOne(1, 20, 900);
    for (Node node : cluster.listNodes()) {
      node.getHost().moveClock(sampler.drawIndex(2 * maxSkewMs) - maxSkewMs);
    }
    for (int remaining = sampler.selectOne(2, 6, 12, 24); remaining > 0; remaining--) {
      cluster.getQueue().schedule(sampler.drawUniformNanos(durationNanos), this::armFault);
    }
  }

  private void armFault() {
    if (sampler.drawPercent(50)) {
      triggers.add(new Trigger(sampler.selectItem(TRIGGERS), 1 + sampler.drawIndex(7)));
      return;
    }
    int group = sampler.drawIndex(cluster.getPlan().groupCount());
    injectFault(
        sampler.drawPercent(50)
            ? cluster.getLeader(group)
            : sampler.selectItem(cluster.listReplicas(group)),
        null);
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
                () -> injectFault(victim, client));
        break;
      }
    }
    return true;
  }

  private void injectFault(ReplicaNode victim, @Nullable Principal client) {
    if (isStopped) {
      return;
    }
    Fault fault = sampler.selectItem(enabledFaults);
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
    if (repair != null) {
      faultCounts.merge(fault, 1, Integer::sum);
      Runnable pending =
          () -> {
            cluster
                .getTrace()
                .recordEvent(() -> "END of " + fault + " at " + victim.getPrincipal());
            repair.run();
          };
      pendingRepairs.add(pending);
      cluster
          .getQueue()
          .schedule(
              durationNanos,
              () -> {
                if (pendingRepairs.remove(pending)) {
                  pending.run();
                }
              });
    }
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
