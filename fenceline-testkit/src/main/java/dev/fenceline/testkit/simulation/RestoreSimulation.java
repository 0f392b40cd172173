package dev.fenceline.testkit.simulation;

import dev.fenceline.client.Outcome;
import dev.fenceline.client.ResourceState;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.testkit.simulation.invariant.RestoreOracle;
import dev.fenceline.testkit.simulation.invariant.Violations;
import dev.fenceline.testkit.simulation.world.SimulatedNetwork;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One seed in which groups repeatedly restart from backups, under a workload, faults and liars. */
final class RestoreSimulation {
  private final SimulatedCluster cluster;
  private final RandomSampler sampler;
  private final RestoreOracle oracle;
  private final RestoreWorkload workload;
  private final MembershipOperator membership;
  private final RecoveryOperator operator;
  private final @Nullable ExecutorWorkload executors;
  private final List<Integer> groups;
  private final List<SimulatedBackups> backups = new ArrayList<>();
  private final Map<String, Long> counts = new TreeMap<>();

  private final @Nullable ZoneMoveOperator zones;

  /** The group that the last interruption of a zone move has chosen. */
  private OptionalInt nextVictim = OptionalInt.empty();

  RestoreSimulation(
      long seed,
      ZoneMoveOperator.@Nullable Plan zoneMovePlan,
      @Nullable Consumer<String> traceOutput) {
    SplittableRandom random = new SplittableRandom(seed);
    sampler = new RandomSampler(random.split());
    ClusterPlan plan =
        zoneMovePlan != null
            ? ZoneMoveOperator.drawPlan(sampler, SwarmProfile.RESTORE)
            : PlanGenerator.drawPlan(sampler, SwarmProfile.RESTORE)
                .withInitialVersion(
                    sampler.drawPercent(25) ? ProtocolVersion.V3 : ProtocolVersion.LATEST);
    int executorCount = Simulation.hasExecutors(seed) ? ExecutorWorkload.INSTANCE_COUNT : 0;
    cluster = new SimulatedCluster(plan, random.nextLong(), traceOutput, executorCount);
    cluster.getTrace().recordEvent(() -> SwarmProfile.RESTORE + " " + plan);
    oracle = new RestoreOracle(cluster.getMembership(), cluster.getMonitor().getViolations());
    cluster.getMonitor().setRestoreOracle(oracle);
    workload =
        new RestoreWorkload(
            cluster,
            new RandomSampler(random.split()),
            oracle,
            /* movesZones= */ zoneMovePlan != null,
            this::countEvent);
    membership = new MembershipOperator(cluster);
    operator = new RecoveryOperator(cluster, oracle, workload, membership, this::countEvent);
    groups = IntStream.range(0, plan.groupCount()).boxed().toList();
    for (int group : groups) {
      backups.add(new SimulatedBackups(cluster, sampler, oracle, group));
    }
    zones =
        zoneMovePlan == null
            ? null
            : new ZoneMoveOperator(
                cluster,
                membership,
                zoneMovePlan,
                name -> counts.merge("zone_move." + name, 1L, Long::sum));
    executors =
        executorCount == 0
            ? null
            : new ExecutorWorkload(
                cluster, new RandomSampler(random.split()), oracle::getChain, this::countEvent);
  }

  SimulatedCluster getCluster() {
    return cluster;
  }

  void runRounds() {
    try {
      Path directory = Files.createTempDirectory("fenceline-simulation");
      try {
        runRounds(directory);
      } finally {
        DurableFiles.deleteRecursively(directory);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void runRounds(Path directory) {
    boolean lacksShard = zones != null && executors == null && sampler.drawPercent(25);
    if (lacksShard) {
      operator.removeConsumer();
      countEvent("clusters_without_a_shard");
    } else {
      declareLedgerShard(cluster, membership);
    }
    backups.forEach(SimulatedBackups::createBackup);
    boolean hasRestored = false;
    for (int remaining = lacksShard ? 1 : sampler.selectOne(1, 2, 2, 3);
        remaining > 0;
        remaining--) {
      if (sampler.drawPercent(15)) {
        replaceKey();
      }
      runWorkload();
      if (zones != null && remaining == 1 && !hasRestored && sampler.drawPercent(40)) {
        // A target then needs its source's pages, so only one group may be restored.
        operator.loseExternalService();
        countEvent("lost_external_services");
      } else if (zones == null && sampler.drawPercent(10)) {
        operator.loseExternalService();
        countEvent("lost_external_services");
      }
      recoverGroups(directory);
      hasRestored = true;
      if (executors != null) {
        // The planners retry the lost decisions while the operator reconciles the equipment.
        workload.retryCommands();
        cluster.runFor(Duration.ofSeconds(2));
        executors.reconcileCommands();
      }
      if (sampler.drawPercent(50)) {
        checkSettledState();
      }
    }
    runWorkload();
    if (zones != null && operator.hasExternalService()) {
      zones.finishOpenMove();
    }
    repairParts(directory);
    checkSettledState();
    checkProgress();
    if (zones != null && operator.hasExternalService()) {
      checkResources();
    }
    if (executors != null) {
      executors.checkFinalState();
    }
  }

  private void checkProgress() {
    cluster.runUntil(
        Simulation.PROGRESS_TIMEOUT, "coordinator 0 runs", cluster.getCoordinator(0)::isRunning);
    long deadlineNanos = cluster.getQueue().getNowNanos() + Simulation.PROGRESS_TIMEOUT.toNanos();
    CompletableFuture<Outcome> commit;
    do {
      if (cluster.getQueue().getNowNanos() >= deadlineNanos) {
        cluster.reportViolation(
            Violations.Invariant.PROGRESS, "no decision commits after the restores");
      }
      commit = workload.commitInEveryZone();
      cluster.runUntil(Simulation.PROGRESS_TIMEOUT, "the last commit ends", commit::isDone);
      cluster.runFor(Duration.ofMillis(100));
    } while (commit.isCompletedExceptionally() || !(commit.join() instanceof Outcome.Committed));
    checkSettledState();
  }

  /** The pages of a move are no effects, so only reads show a state that they have got wrong. */
  private void checkResources() {
    for (String resource : oracle.listResources()) {
      CompletableFuture<ResourceState> read;
      long deadlineNanos = cluster.getQueue().getNowNanos() + Simulation.PROGRESS_TIMEOUT.toNanos();
      do {
        read = cluster.getCoordinator(0).getClient().readResource(resource);
        cluster.runUntil(Simulation.PROGRESS_TIMEOUT, "a read ends", read::isDone);
        cluster.runFor(Duration.ofMillis(1));
      } while (read.isCompletedExceptionally() && cluster.getQueue().getNowNanos() < deadlineNanos);
      oracle.checkResource(read.join());
    }
  }

  /** A consumer with a port is a shard, whose record an acceptance reads. */
  static void declareLedgerShard(SimulatedCluster cluster, MembershipOperator membership) {
    Principal consumer = cluster.getConsumer().getPrincipal();
    ClusterConfig config = cluster.getConfig();
    List<Integer> groups = config.getMember(consumer).consumedGroups();
    membership.submitChange(
        MembershipChanges.createMemberChange(
            config,
            consumer,
            new ClusterConfig.Member(
                config.getPublicKey(consumer), "simulated", 1, 0, Set.of(), groups)));
  }

  private void replaceKey() {
    // A replacement needs 5 other members that report themselves as active.
    ReplicaNode replica =
        sampler.selectItem(
            cluster.listReplicas(sampler.selectItem(groups)).stream()
                .filter(cluster::mayBecomeFaulty)
                .toList());
    CompletableFuture<Void> replacement = membership.replaceKey(replica, () -> false);
    cluster.runUntil(
        Simulation.PROGRESS_TIMEOUT,
        "the key of " + replica.getPrincipal() + " is replaced",
        replacement::isDone);
    countEvent("replaced_keys");
  }

  /** It ends with calls in progress, and often with a consumer that lags. */
  private void runWorkload() {
    long durationNanos =
        zones == null ? sampler.drawNanos(300, 1_500) : sampler.drawNanos(2_000, 4_000);
    workload.scheduleOperations(
        sampler.selectOne(10, 20, 40) * (zones == null ? 1 : 2), durationNanos);
    if (executors != null) {
      executors.scheduleFaults(durationNanos);
    }
    Runnable repairFaults = scheduleFaults(durationNanos);
    for (SimulatedBackups group : backups) {
      for (int index = 0; index < 2; index++) {
        cluster.getQueue().schedule(sampler.drawUniformNanos(durationNanos), group::createBackup);
      }
    }
    // An interrupted zone move ends the workload early.
    var workloadEnd = new CompletableFuture<Void>();
    if (sampler.drawPercent(zones == null ? 70 : 20)) {
      cluster
          .getQueue()
          .schedule(
              sampler.drawPercent(30) ? 0 : sampler.drawUniformNanos(durationNanos),
              () -> {
                if (!workloadEnd.isDone()) {
                  cluster.getConsumer().kill();
                }
              });
    }
    SimulatedNetwork.FrameFilter filter = drawGroupIsolation(durationNanos);
    cluster.getNetwork().addFilter(filter);
    if (zones == null) {
      cluster.runFor(Duration.ofNanos(durationNanos));
    } else {
      nextVictim = zones.moveZones(durationNanos);
    }
    workloadEnd.complete(null);
    cluster.getNetwork().removeFilter(filter);
    repairFaults.run();
  }

  /**
   * A group that hears no other group keeps its reservations, although their commits are certified.
   */
  private SimulatedNetwork.FrameFilter drawGroupIsolation(long durationNanos) {
    List<Integer> isolated = sampler.selectItems(groups, sampler.selectOne(0, 1, 1, 2));
    long startNanos = cluster.getQueue().getNowNanos() + sampler.drawUniformNanos(durationNanos);
    long endNanos = startNanos + sampler.drawUniformNanos(2 * durationNanos);
    return (sender, receiver, _) ->
        cluster.getQueue().getNowNanos() < startNanos
            || cluster.getQueue().getNowNanos() > endNanos
            || sender.role() != Principal.Role.REPLICA
            || receiver.isReplicaOf(sender.group())
            || isolated.stream().noneMatch(receiver::isReplicaOf);
  }

  /** Returns the action that ends the faults. */
  private Runnable scheduleFaults(long durationNanos) {
    FaultSchedule faults = new FaultSchedule(cluster, sampler, SwarmProfile.RESTORE);
    if (sampler.drawPercent(40)) {
      faults.scheduleFaults(durationNanos);
    }
    return () -> {
      faults.repairFaults();
      // The skews of successive schedules would add up to more than the clock tolerance.
      cluster
          .listNodes()
          .forEach(node -> node.getHost().moveClock(-node.getHost().getClockOffsetMs()));
    };
  }

  private void recoverGroups(Path directory) {
    Set<Integer> restored = new TreeSet<>(restartGroups());
    if (sampler.drawPercent(15)) {
      countEvent("restores_before_an_acceptance");
      restored.addAll(restartGroups());
    }
    if (sampler.drawPercent(20)) {
      operator.auditLoss(directory);
    }
    while (true) {
      backups.forEach(SimulatedBackups::startAcceptance);
      if (runUnderLoad(() -> operator.acceptRestores(directory, restored))) {
        break;
      }
      if (sampler.drawPercent(25)) {
        countEvent("restores_during_an_acceptance");
        restored.addAll(restartGroups());
      }
    }
    if (operator.hasKilledCommand() || sampler.drawPercent(30)) {
      repeatUnderLoad(() -> operator.importLateCertificates(directory));
    }
    if (sampler.drawPercent(40)) {
      repairParts(directory);
    }
  }

  private List<Integer> drawVictims() {
    List<Integer> victims = sampler.selectItems(groups, sampler.selectOne(1, 1, 1, 2, 2, 3));
    if (zones == null) {
      return victims;
    }
    int first = nextVictim.orElse(victims.getFirst());
    // Without the external service, each further restart is of the same group.
    nextVictim = operator.hasExternalService() ? OptionalInt.empty() : OptionalInt.of(first);
    return operator.hasExternalService()
        ? Stream.concat(Stream.of(first), victims.stream().skip(1)).distinct().toList()
        : List.of(first);
  }

  private List<Integer> restartGroups() {
    List<Integer> victims = drawVictims();
    for (int group : victims) {
      countEvent(
          backups.get(group).restartGroup() ? "restarts_from_survivors" : "restarts_with_loss");
    }
    if (cluster.getMembership().getConfig().getProtocolVersion() != ProtocolVersion.LATEST) {
      countEvent("restores_before_the_upgrade");
    }
    cluster.runFor(Duration.ofNanos(sampler.drawNanos(50, 1_500)));
    return victims;
  }

  private void repairParts(Path directory) {
    repeatUnderLoad(() -> operator.repairParts(directory));
  }

  private void repeatUnderLoad(BooleanSupplier command) {
    boolean hasFinished;
    do {
      hasFinished = runUnderLoad(command);
    } while (!hasFinished);
  }

  private boolean runUnderLoad(BooleanSupplier command) {
    long durationNanos = sampler.drawNanos(200, 2_000);
    workload.scheduleOperations(sampler.selectOne(0, 5, 10), durationNanos);
    Runnable repairFaults = scheduleFaults(durationNanos);
    boolean hasFinished = command.getAsBoolean();
    repairFaults.run();
    return hasFinished;
  }

  private void checkSettledState() {
    // Every scheduled operation starts within this time.
    cluster.runFor(Duration.ofSeconds(zones == null ? 2 : 4));
    cluster.runUntil(Simulation.PROGRESS_TIMEOUT, "every call ends", workload::isIdle);
    cluster.runUntilClear(Simulation.PROGRESS_TIMEOUT, this::findUnsettledNode);
    // A replica's status omits the reservations that a block without a commit proof has ended.
    cluster.runFor(Duration.ofSeconds(2));
    cluster.runUntilClear(Simulation.PROGRESS_TIMEOUT, this::findUnsettledNode);

    oracle.checkSettledState(operator.hasExternalService(), operator.getRetentionStart());
  }

  private @Nullable String findUnsettledNode() {
    for (int group : groups) {
      List<BlockResults> chain = oracle.getChain(group);
      String replica = cluster.findUnsettledReplica(group, chain.size());
      if (replica != null) {
        return replica;
      }
      Position position = cluster.getConsumer().getPosition(group);
      if (operator.hasExternalService()
          && !position.equals(Position.parseReceipt(chain.getLast().getReceipt().toByteArray()))) {
        return "the consumer is at %s, and its group at sequence=%d"
            .formatted(position, chain.size());
      }
    }
    return null;
  }

  private void countEvent(String name) {
    counts.merge("restore." + name, 1L, Long::sum);
  }

  Map<String, Long> countEvents() {
    counts.put("profile.restore", 1L);
    counts.put("restore.pinned_outcomes", (long) oracle.getPinnedOutcomeCount());
    counts.put(
        "restore.pruned_checkpoints", (long) cluster.getMonitor().getPrunedCheckpointCount());
    counts.put("events", cluster.getQueue().getExecutedCount());
    counts.put("simulated_ms", cluster.getQueue().getNowNanos() / 1_000_000);
    return counts;
  }
}
