package dev.fenceline.testkit.simulation;

import dev.fenceline.protocol.Principal;
import dev.fenceline.server.storage.MemoryStateStore;
import dev.fenceline.testkit.byzantine.Behavior;
import dev.fenceline.testkit.byzantine.FaultyBehavior;
import dev.fenceline.testkit.simulation.world.SimulatedLog;
import dev.fenceline.testkit.simulation.world.SimulatedNetwork;
import dev.fenceline.testkit.simulation.world.SimulatedProcess;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Applies one fault to a cluster, and keeps each group within 2 lying or forgetful members. */
final class FaultInjector {
  private static final long HOUR_MS = 3_600_000;

  /** The faults that also apply to a replica that is down. */
  private static final Set<Fault> OFFLINE_FAULTS =
      Set.of(Fault.CORRUPT_LOG, Fault.WIPED_DISK, Fault.ROLLED_BACK_DISK);

  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final RandomSampler sampler;
  private final SwarmProfile profile;
  private final List<Principal> principals;

  /** The disk of each victim of a storage stall, from the start of its last stall. */
  private final Map<ReplicaNode, ReplicaNode.DiskImage> stallImages = new HashMap<>();

  FaultInjector(SimulatedCluster cluster, RandomSampler sampler, SwarmProfile profile) {
    this.cluster = cluster;
    this.sampler = sampler;
    this.profile = profile;
    network = cluster.getNetwork();
    principals = List.copyOf(cluster.getConfig().members().keySet());
  }

  /**
   * Returns the action that ends the fault, or null if it does not apply now.
   *
   * @param client the coordinator to prefer for {@link Fault#CLIENT_CRASH}
   */
  @Nullable Runnable injectFault(Fault fault, ReplicaNode victim, @Nullable Principal client) {
    if (!victim.isRunning() && !OFFLINE_FAULTS.contains(fault)) {
      return null;
    }
    List<Principal> target = List.of(victim.getPrincipal());
    List<ReplicaNode> members = cluster.listReplicas(victim.getPrincipal().group());
    return switch (fault) {
      case KILL -> stopNodes(List.of(victim), Node::kill);
      case POWER_LOSS -> stopNodes(List.of(victim), Node::cutPower);
      case GROUP_POWER_LOSS ->
          stopNodes(sampler.selectItems(members, sampler.selectOne(3, 5, 7, 7)), Node::cutPower);
      case PAUSE -> pauseProcess(victim.getProcess());
      case ISOLATION -> blockLinks(target, principals);
      case PARTITION -> partitionAll();
      case PARTIAL_PARTITION -> partitionPartially(victim, members);
      case SLOW_LINKS ->
          network.delayLinks(drawPrincipals(), drawPrincipals(), sampler.drawNanos(5, 500));
      case SOCKET_RESET -> resetSockets(target);
      case FRAME_LOSS -> loseFrames();
      case CLOCK_JUMP -> jumpClocks(List.of(victim));
      case GROUP_CLOCK_JUMP -> jumpClocks(members);
      case SLOW_DISK -> slowDisks(sampler.selectItems(members, sampler.selectOne(1, 3, 7)));
      case STORAGE_STALL -> stallDisks(victim, members);
      case NEARLY_FULL_DISK ->
          markNearlyFull(sampler.selectItems(members, sampler.selectOne(1, 3, 7)));
      case FULL_DISK -> fillDisk(victim);
      case CORRUPT_LOG -> cluster.mayBecomeFaulty(victim) ? corruptLog(victim) : null;
      case WIPED_DISK ->
          cluster.mayBecomeFaulty(victim)
              ? stopNodes(List.of(victim), ReplicaNode::wipeDisk)
              : null;
      case ROLLED_BACK_DISK ->
          victim.isRunning() ? rollBackDiskLater(victim) : rollBackStoppedDisk(victim);
      case COMPROMISE -> compromiseReplica(victim, false);
      case TEMPORARY_COMPROMISE -> compromiseReplica(victim, true);
      case HANDOVER -> startHandover(cluster.getLeader(victim.getPrincipal().group()));
      case CLIENT_CRASH -> crashClient(client);
    };
  }

  private List<Principal> drawPrincipals() {
    return sampler.selectItems(principals, 1 + sampler.drawIndex(principals.size()));
  }

  private static <T extends Node> Runnable stopNodes(List<T> nodes, Consumer<T> stop) {
    nodes.forEach(stop);
    return () -> nodes.forEach(Node::start);
  }

  private static Runnable pauseProcess(SimulatedProcess process) {
    process.pause();
    return process::resume;
  }

  private Runnable blockLinks(List<Principal> first, List<Principal> second) {
    cluster.getTrace().recordEvent(() -> "  between " + first + " and " + second);
    return switch (sampler.drawIndex(4)) {
      case 0 -> network.blockLinks(first, second);
      case 1 -> network.blockLinks(second, first);
      default -> network.partitionHosts(first, second);
    };
  }

  private Runnable partitionAll() {
    if (sampler.drawPercent(30)) {
      // Along the line on which colluding twins split, with the liars on both sides.
      return blockLinks(listHonestPrincipals(0), listHonestPrincipals(1));
    }
    List<Principal> side = drawPrincipals();
    return blockLinks(
        side, principals.stream().filter(principal -> !side.contains(principal)).toList());
  }

  private List<Principal> listHonestPrincipals(int indexParity) {
    return principals.stream()
        .filter(
            principal ->
                principal.index() % 2 == indexParity
                    && !cluster.getPlan().liars().containsKey(principal))
        .toList();
  }

  private Runnable partitionPartially(ReplicaNode victim, List<ReplicaNode> members) {
    List<Principal> group = members.stream().map(Node::getPrincipal).toList();
    return sampler.drawPercent(70)
        ? blockLinks(
            List.of(victim.getPrincipal()), sampler.selectItems(group, 2 + sampler.drawIndex(5)))
        : blockLinks(
            group, principals.stream().filter(principal -> !group.contains(principal)).toList());
  }

  private Runnable resetSockets(List<Principal> target) {
    network.resetSockets(sampler.drawPercent(70) ? target : principals, drawPrincipals());
    return () -> {};
  }

  private Runnable loseFrames() {
    int percent = sampler.selectOne(2, 10, 40);
    SimulatedNetwork.FrameFilter filter = (_, _, _) -> !sampler.drawPercent(percent);
    network.addFilter(filter);
    return () -> network.removeFilter(filter);
  }

  private Runnable jumpClocks(List<ReplicaNode> nodes) {
    long jumpMs =
        sampler.selectOne(1_500L, 10_000L, HOUR_MS, 48 * HOUR_MS) * sampler.selectOne(1, -1);
    cluster.getTrace().recordEvent(() -> "  by " + jumpMs + " ms");
    nodes.forEach(node -> node.getHost().moveClock(jumpMs));
    return () -> nodes.forEach(node -> node.getHost().moveClock(-jumpMs));
  }

  private Runnable slowDisks(List<ReplicaNode> nodes) {
    long nanos = sampler.drawNanos(5, 500);
    nodes.forEach(node -> node.addSyncDelay(nanos));
    return () -> nodes.forEach(node -> node.addSyncDelay(-nanos));
  }

  /** Stalls the disk of the victim, of all others, or of a random set of members. */
  private Runnable stallDisks(ReplicaNode victim, List<ReplicaNode> members) {
    stallImages.put(victim, victim.copyDisk());
    List<ReplicaNode> nodes =
        switch (sampler.drawIndex(4)) {
          case 0 -> List.of(victim);
          case 1 -> sampler.selectItems(members, sampler.selectOne(2, 3, 5, 7));
          default -> members.stream().filter(member -> !member.equals(victim)).toList();
        };
    List<Runnable> repairs = nodes.stream().map(node -> node.getLog().stallSyncs()).toList();
    return () -> repairs.forEach(Runnable::run);
  }

  private @Nullable Runnable compromiseReplica(ReplicaNode victim, boolean isTemporary) {
    Set<Behavior> behaviors = profile.drawBehaviors(sampler);
    behaviors.removeIf(behavior -> isTemporary && behavior.isIrrevocable());
    if (behaviors.isEmpty() || victim.isLiar() || !cluster.mayBecomeFaulty(victim)) {
      return null;
    }
    cluster.getTrace().recordEvent(() -> "  with " + behaviors);
    victim.restartWithBehavior(FaultyBehavior.of(behaviors.toArray(Behavior[]::new)));
    return isTemporary ? () -> victim.restartWithBehavior(null) : () -> {};
  }

  private static Runnable markNearlyFull(List<ReplicaNode> nodes) {
    List<MemoryStateStore> stores =
        nodes.stream().filter(Node::isRunning).map(ReplicaNode::getStore).toList();
    stores.forEach(store -> store.setNearlyFull(true));
    return () -> stores.forEach(store -> store.setNearlyFull(false));
  }

  private static Runnable fillDisk(ReplicaNode victim) {
    SimulatedLog log = victim.getLog();
    log.setFull(true);
    return () -> {
      log.setFull(false);
      victim.start();
    };
  }

  private static Runnable corruptLog(ReplicaNode victim) {
    victim.corruptLog();
    return () -> {
      victim.kill();
      victim.start();
    };
  }

  private Runnable rollBackDiskLater(ReplicaNode victim) {
    ReplicaNode.DiskImage image = victim.copyDisk();
    return () -> {
      if (victim.isRunning() && cluster.mayBecomeFaulty(victim)) {
        cluster
            .getTrace()
            .recordEvent(() -> "the disk of " + victim.getPrincipal() + " is rolled back");
        victim.rollBackDisk(image);
        victim.start();
      }
    };
  }

  /** The replica loses what it synced during the stall, and no peer hears of it before. */
  private @Nullable Runnable rollBackStoppedDisk(ReplicaNode victim) {
    ReplicaNode.DiskImage image = stallImages.remove(victim);
    if (image == null || !cluster.mayBecomeFaulty(victim)) {
      return null;
    }
    victim.rollBackDisk(image);
    return victim::start;
  }

  private static @Nullable Runnable startHandover(ReplicaNode leader) {
    if (!leader.isRunning()) {
      return null;
    }
    leader.getProcess().execute(leader.getReplica()::startHandover);
    return () -> {};
  }

  private Runnable crashClient(@Nullable Principal client) {
    Node node =
        client != null && client.role() == Principal.Role.COORDINATOR
            ? cluster.getCoordinator(client.index())
            : sampler.selectOne(
                cluster.getConsumer(), cluster.getCoordinator(0), cluster.getCoordinator(1));
    if (node.isRunning() && sampler.drawPercent(25)) {
      return pauseProcess(node.getProcess());
    }
    return stopNodes(List.of(node), sampler.drawPercent(50) ? Node::kill : Node::cutPower);
  }
}
