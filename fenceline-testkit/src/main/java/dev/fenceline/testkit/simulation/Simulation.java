package dev.fenceline.testkit.simulation;

import dev.fenceline.client.ResourceState;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.testkit.fuzz.EngineFuzzer;
import dev.fenceline.testkit.simulation.invariant.CommittedState;
import dev.fenceline.testkit.simulation.invariant.Monitor;
import dev.fenceline.testkit.simulation.invariant.ViolationException;
import dev.fenceline.testkit.simulation.invariant.Violations;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One seed: a cluster under a workload and faults, then the repair and a demand for progress. */
public final class Simulation {
  /** The simulated time that each step of the recovery may take. Liars keep lying meanwhile. */
  static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(60);

  private static final int FUZZ_ROUND_COUNT = Integer.getInteger("fenceline.fuzzRoundCount", 1);

  /**
   * The result of one seed.
   *
   * @param fingerprint a hash of every event; two runs of one seed and one build have the same
   * @param counts how often the run reached each notable event
   */
  public record Report(
      long seed,
      @Nullable ViolationException violation,
      long fingerprint,
      Map<String, Long> counts) {}

  private final SimulatedCluster cluster;
  private final RandomSampler sampler;
  private final SwarmProfile profile;
  private final Workload workload;
  private final @Nullable SnapshotWorkload snapshots;
  private final @Nullable ReplanningWorkload replanning;
  private final @Nullable ExecutorWorkload executors;
  private final Map<String, Long> executorCounts = new TreeMap<>();
  private final FaultSchedule faults;
  private final boolean replacesKeys;
  private final boolean switchesVersion;
  private final Map<String, Long> zoneMoveCounts = new TreeMap<>();
  private final ZoneMoveOperator.@Nullable Plan zoneMovePlan;
  private int retainedCommitCount;

  private Simulation(
      long seed,
      ZoneMoveOperator.@Nullable Plan zoneMovePlan,
      @Nullable Consumer<String> traceOutput) {
    this.zoneMovePlan = zoneMovePlan;
    SplittableRandom random = new SplittableRandom(seed);
    sampler = new RandomSampler(random.split());
    profile =
        zoneMovePlan == null
            ? SwarmProfile.ofSeed(seed)
            : sampler.selectOne(
                SwarmProfile.GENERAL, SwarmProfile.GENERAL, SwarmProfile.CONTENTION);
    // 7 is coprime to the periods of the profiles, so each profile has such seeds.
    replacesKeys = seed % 7 == 6;
    // So is 11.
    switchesVersion = seed % 11 >= 8 && zoneMovePlan == null;
    ProtocolVersion earlierVersion = seed % 11 >= 9 ? ProtocolVersion.V3 : ProtocolVersion.V4;
    ClusterPlan plan =
        (zoneMovePlan == null
                ? PlanGenerator.drawPlan(sampler, profile)
                : ZoneMoveOperator.drawPlan(sampler, profile))
            .withInitialVersion(switchesVersion ? earlierVersion : ProtocolVersion.LATEST);
    int executorCount = hasExecutors(seed) ? ExecutorWorkload.INSTANCE_COUNT : 0;
    cluster = new SimulatedCluster(plan, random.nextLong(), traceOutput, executorCount);
    cluster.getTrace().recordEvent(() -> profile + " " + plan);
    workload = new Workload(cluster, new RandomSampler(random.split()), profile);
    faults = new FaultSchedule(cluster, new RandomSampler(random.split()), profile);
    if (seed % 19 >= 14) {
      drawCpuCounterRates(new RandomSampler(new SplittableRandom(seed)));
    }
    if (profile == SwarmProfile.CATCH_UP || sampler.drawPercent(30)) {
      cluster.getNetwork().addFilter(new ReadProber(cluster, new RandomSampler(random.split())));
    }
    // 13 is coprime to the other periods too.
    snapshots =
        seed % 13 < (zoneMovePlan == null ? 3 : 6)
            ? new SnapshotWorkload(cluster, new RandomSampler(random.split()))
            : null;
    replanning =
        seed % 13 >= 10 ? new ReplanningWorkload(cluster, new RandomSampler(random.split())) : null;
    executors =
        executorCount == 0
            ? null
            : new ExecutorWorkload(
                cluster,
                new RandomSampler(random.split()),
                cluster.getMonitor().getState()::getChain,
                name -> executorCounts.merge(name, 1L, Long::sum));
  }

  /** Gives the replicas different block intervals. */
  private void drawCpuCounterRates(RandomSampler rateSampler) {
    for (Node node : cluster.listNodes()) {
      node.getHost().setCpuCounterRates(20, rateSampler.selectOne(100, 17, 0), 0);
    }
  }

  /** 17 is coprime to the other periods. */
  static boolean hasExecutors(long seed) {
    return seed % 17 >= 14;
  }

  /** Runs one seed on the calling thread. {@code traceOutput} receives a line for each event. */
  public static Report runSeed(long seed, @Nullable Consumer<String> traceOutput) {
    return runSeed(seed, null, traceOutput);
  }

  /**
   * Like {@link #runSeed}, while zones move. Any 80 consecutive seeds interrupt each step in each
   * way.
   */
  public static Report runZoneMoveSeed(long seed, @Nullable Consumer<String> traceOutput) {
    return runSeed(seed, ZoneMoveOperator.Plan.ofSeed(seed), traceOutput);
  }

  private static Report runSeed(
      long seed,
      ZoneMoveOperator.@Nullable Plan zoneMovePlan,
      @Nullable Consumer<String> traceOutput) {
    if (zoneMovePlan == null
        ? SwarmProfile.ofSeed(seed) == SwarmProfile.RESTORE
        : zoneMovePlan.restoresGroup()) {
      RestoreSimulation restores = new RestoreSimulation(seed, zoneMovePlan, traceOutput);
      return runAndReport(seed, restores.getCluster(), restores::runRounds, restores::countEvents);
    }
    Simulation simulation = new Simulation(seed, zoneMovePlan, traceOutput);
    return runAndReport(seed, simulation.cluster, simulation::runPhases, simulation::countEvents);
  }

  private static Report runAndReport(
      long seed, SimulatedCluster cluster, Runnable run, Supplier<Map<String, Long>> countEvents) {
    Violations violations = cluster.getMonitor().getViolations();
    Map<String, Long> counts = new TreeMap<>();
    try {
      run.run();
      fuzzEngines(seed, cluster, name -> counts.merge("engine_fuzzer." + name, 1L, Long::sum));
    } catch (RuntimeException exception) {
      violations.reportException(exception);
    }
    counts.putAll(countEvents.get());
    return new Report(seed, violations.getFirst(), cluster.getTrace().getFingerprint(), counts);
  }

  private static void fuzzEngines(
      long seed, SimulatedCluster cluster, Consumer<String> countEvent) {
    Monitor monitor = cluster.getMonitor();
    ClusterConfig config = cluster.getMembership().getConfig();
    cluster.getSignatures().stopReporting();
    var fuzzer =
        new EngineFuzzer(
            config,
            cluster::createKeyring,
            cluster.getBlockRecorder(),
            monitor.getViolations(),
            new SplittableRandom(seed),
            countEvent);
    for (int round = 0; round < FUZZ_ROUND_COUNT; round++) {
      int group = Math.floorMod(seed / 2 + round, config.groupCount());
      fuzzer.fuzzGroup(
          group,
          monitor
              .findRestoreOracle()
              .map(oracle -> oracle.getChain(group))
              .orElseGet(() -> monitor.getState().getChain(group)));
    }
  }

  private void scheduleChanges(long durationNanos) {
    var operator = new MembershipOperator(cluster);
    if (replacesKeys) {
      operator.replaceKeysRepeatedly(
          sampler.drawIndex(cluster.getPlan().groupCount()),
          () -> cluster.getQueue().getNowNanos() < durationNanos);
    }
    if (switchesVersion) {
      int permille = sampler.drawIndex(1000);
      long delayNanos = durationNanos / 1000 * permille;
      for (ProtocolVersion version :
          cluster.getPlan().initialVersion().listUpgradesTo(ProtocolVersion.LATEST)) {
        cluster
            .getQueue()
            .schedule(
                delayNanos,
                () -> operator.submitChange(MembershipChanges.createVersionChange(version)));
        // Half of the seeds sign both changes at once, as one `finalize-upgrade` does.
        delayNanos += permille % 2 == 1 ? 1 : (durationNanos - delayNanos) / 2;
      }
    }
  }

  private void runPhases() {
    // A long run outlasts the warm-up timeouts, and reaches pruning and long catch-ups.
    boolean isContended = profile == SwarmProfile.CONTENTION;
    boolean isLong =
        !isContended && sampler.drawPercent(cluster.getPlan().hasShortRetention() ? 15 : 3);
    long durationNanos =
        TimeUnit.SECONDS.toNanos(
            isLong ? 16 : zoneMovePlan != null ? 5 : isContended ? 1 : sampler.selectOne(1, 2, 3));
    workload.scheduleOperations(
        zoneMovePlan != null
            ? 70
            : isLong
                ? sampler.selectOne(40, 200)
                : isContended ? 40 : sampler.selectOne(15, 25, 40),
        durationNanos);
    if (snapshots != null) {
      snapshots.scheduleOperations(isLong ? 40 : 12, durationNanos);
    }
    if (replanning != null) {
      replanning.scheduleOperations(isLong ? 20 : 8, durationNanos);
    }
    faults.scheduleFaults(durationNanos);
    if (executors != null) {
      executors.scheduleFaults(durationNanos);
    }
    if (replacesKeys || switchesVersion) {
      scheduleChanges(durationNanos);
    }
    if (zoneMovePlan == null) {
      cluster.runFor(Duration.ofNanos(durationNanos));
      faults.repairFaults();
    } else {
      var zones =
          new ZoneMoveOperator(
              cluster,
              new MembershipOperator(cluster),
              zoneMovePlan,
              name -> zoneMoveCounts.merge("zone_move." + name, 1L, Long::sum));
      zones.moveZones(durationNanos);
      faults.repairFaults();
      if (executors != null) {
        zones.finishOpenMove();
        executors.addGroup();
      }
      // Few moves reach their last steps during the faults.
      workload.scheduleOperations(30, durationNanos / 2);
      zones.moveZones(durationNanos / 2);
      zones.finishOpenMove();
    }
    workload.startFinalDecisions();
    cluster.runUntilClear(PROGRESS_TIMEOUT, workload::findPendingDecision);
    cluster.runUntilClear(PROGRESS_TIMEOUT, cluster::findUnsettledNode);
    cluster.getMonitor().checkFinalState();
    if (replanning != null) {
      replanning.checkFinalState();
    }
    if (executors != null) {
      executors.checkFinalState();
    }
    CompletableFuture<ResourceState> read = workload.startFinalRead();
    cluster.runUntil(
        PROGRESS_TIMEOUT, "a read succeeds", () -> read.state() == Future.State.SUCCESS);
    if (snapshots != null && cluster.getCoordinator(0).getLearnedVersion().answersScans()) {
      CompletableFuture<?> snapshot = snapshots.startFinalSnapshot();
      cluster.runUntil(
          PROGRESS_TIMEOUT, "a snapshot succeeds", () -> snapshot.state() == Future.State.SUCCESS);
    }
    if (zoneMovePlan == null && cluster.getPlan().groupCount() > 1 && sampler.drawPercent(25)) {
      new QuietPhase(cluster, sampler, workload, PROGRESS_TIMEOUT).runPhase();
      cluster.runUntilClear(PROGRESS_TIMEOUT, cluster::findUnsettledNode);
      cluster.getMonitor().checkFinalState();
    }
    if (cluster.getPlan().hasShortRetention()
        && cluster.getConfig().getProtocolVersion().getRules().isAtLeast(RulesVersion.V4)) {
      retainedCommitCount = new RetentionPhase(cluster, workload, PROGRESS_TIMEOUT).runPhase();
      cluster.runUntilClear(PROGRESS_TIMEOUT, cluster::findUnsettledNode);
      cluster.getMonitor().checkFinalState();
    }
  }

  private Map<String, Long> countEvents() {
    CommittedState state = cluster.getMonitor().getState();
    Map<String, Long> counts = new TreeMap<>(executorCounts);
    counts.putAll(zoneMoveCounts);
    counts.put("events", cluster.getQueue().getExecutedCount());
    counts.put("simulated_ms", cluster.getQueue().getNowNanos() / 1_000_000);
    counts.put("membership_changes", (long) cluster.getMembership().getConfig().getGeneration());
    counts.put("blocks", state.getBlockCount());
    counts.put("epochs_with_commits", state.getEpochCount());
    counts.put("pruned_checkpoints", (long) cluster.getMonitor().getPrunedCheckpointCount());
    counts.put("commits_checked_past_retention", (long) retainedCommitCount);
    counts.put("skipped_reversals", replanning == null ? 0L : replanning.getSkippedEffectCount());
    counts.put("reads", (long) workload.getCompletedReadCount());
    counts.put("read_snapshots", (long) cluster.getMonitor().getReadSnapshots().getSnapshotCount());
    counts.put("replica_reads", cluster.getMonitor().getReplicaReadCount());
    counts.put("repeated_calls", (long) workload.getRepeatedCallCount());
    counts.put("groups_with_changed_faulty_set", faults.countGroupsWithChangedFaultySet());
    addCount(counts, "profile", profile, 1);
    counts.put("snapshots_installed", (long) cluster.getMonitor().getSnapshotCount());
    state.listOutcomes().forEach(outcome -> addCount(counts, "outcome", outcome.getKind(), 1));
    state.getReleaseCounts().forEach((reason, count) -> addCount(counts, "release", reason, count));
    faults.getFaultCounts().forEach((fault, count) -> addCount(counts, "fault", fault, count));
    cluster
        .getPlan()
        .liars()
        .values()
        .forEach(liar -> liar.behaviors().forEach(kind -> addCount(counts, "liar", kind, 1)));
    cluster
        .getPlan()
        .faultyCoordinator()
        .forEach(kind -> addCount(counts, "faulty_coordinator", kind, 1));
    return counts;
  }

  private static void addCount(
      Map<String, Long> counts, String category, Enum<?> kind, long count) {
    counts.merge(category + "." + kind.name().toLowerCase(Locale.ROOT), count, Long::sum);
  }
}
