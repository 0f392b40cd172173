package dev.fenceline.testkit.simulation;

import dev.fenceline.admin.GroupStatuses;
import dev.fenceline.admin.restore.RecoveryAccess;
import dev.fenceline.admin.zone.ZoneMoveAccess;
import dev.fenceline.admin.zone.ZoneMover;
import dev.fenceline.client.ClusterOperations;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.ZoneMoveRequest;
import dev.fenceline.protocol.wire.ZoneMoveStart;
import dev.fenceline.server.storage.backup.BackupManifest;
import dev.fenceline.testkit.simulation.invariant.Violations;
import dev.fenceline.testkit.simulation.world.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs the production zone moves, and interrupts each at one of its steps. */
final class ZoneMoveOperator {
  /** What an interruption does. Each but the leaders' also kills the command. */
  enum Interruption {
    KILL_COMMAND,
    KILL_SOURCE_LEADER,
    KILL_TARGET_LEADER,
    RESTORE_SOURCE,
    RESTORE_TARGET
  }

  /** The steps, by the names of their requests and changes. */
  enum Step {
    ZONE_MOVE_START,
    CLEAR,
    EXPORT_PAGE_INDEX,
    IMPORT_PAGE,
    FREEZE,
    SEAL_DIGEST,
    ACTIVATE,
    ZONE_MOVE_END
  }

  /**
   * {@code isInTransit} interrupts the step's first request before its reply, and otherwise after.
   */
  record Plan(Interruption interruption, Step step, boolean isInTransit) {
    static final int COUNT = Interruption.values().length * Step.values().length * 2;

    /** Any {@link #COUNT} consecutive seeds have every plan. */
    static Plan ofSeed(long seed) {
      int index = Math.floorMod(seed, COUNT);
      int interruptionCount = Interruption.values().length;
      return new Plan(
          List.of(Interruption.values()).get(index % interruptionCount),
          List.of(Step.values()).get(index / interruptionCount / 2),
          index / interruptionCount % 2 == 0);
    }

    boolean restoresGroup() {
      return interruption == Interruption.RESTORE_SOURCE
          || interruption == Interruption.RESTORE_TARGET;
    }
  }

  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private final SimulatedCluster cluster;
  private final MembershipOperator membership;
  private final RandomSampler sampler;
  private final Consumer<String> countEvent;
  private final boolean restoresGroups;
  private @Nullable Plan plan;
  private @Nullable Integer restoredGroup;

  /** {@code firstPlan} applies to the first move that has its step, and random ones follow. */
  ZoneMoveOperator(
      SimulatedCluster cluster,
      MembershipOperator membership,
      Plan firstPlan,
      Consumer<String> countEvent) {
    this.cluster = cluster;
    this.membership = membership;
    this.countEvent = countEvent;
    sampler = new RandomSampler(cluster.splitRandom());
    plan = firstPlan;
    restoresGroups = firstPlan.restoresGroup();
  }

  /** Returns a plan with at least 2 groups, and in every other seed with 2 liars in each. */
  static ClusterPlan drawPlan(RandomSampler sampler, SwarmProfile profile) {
    boolean needsLiars = sampler.drawPercent(50);
    while (true) {
      ClusterPlan plan = PlanGenerator.drawPlan(sampler, profile);
      if (plan.groupCount() > 1
          && (!needsLiars || plan.liars().size() == Quorums.MAX_FAULTY * plan.groupCount())) {
        return plan;
      }
    }
  }

  /** Moves zones for {@code durationNanos}, or until it returns a group that is to be restored. */
  OptionalInt moveZones(long durationNanos) {
    long deadlineNanos = cluster.getQueue().getNowNanos() + durationNanos;
    restoredGroup = null;
    while (restoredGroup == null) {
      long remainingNanos = deadlineNanos - cluster.getQueue().getNowNanos();
      cluster.runFor(Duration.ofNanos(Math.clamp(remainingNanos, 0, sampler.drawNanos(20, 600))));
      if (cluster.getQueue().getNowNanos() >= deadlineNanos) {
        return OptionalInt.empty();
      }
      runCommand(deadlineNanos);
    }
    return OptionalInt.of(restoredGroup);
  }

  /** Ends any open move, in a cluster without faults. */
  void finishOpenMove() {
    long deadlineNanos = cluster.getQueue().getNowNanos() + Simulation.PROGRESS_TIMEOUT.toNanos();
    while (getLog().findOpenZoneMove() != null) {
      if (cluster.getQueue().getNowNanos() >= deadlineNanos) {
        cluster.reportViolation(Violations.Invariant.PROGRESS, "the zone move does not end");
      }
      plan = null;
      runCommand(deadlineNanos);
    }
  }

  private MembershipLog getLog() {
    return cluster.getMembership().getConfig().log();
  }

  private void runCommand(long deadlineNanos) {
    var options =
        new ZoneMover.Options(
            ZoneMover.Options.DEFAULT_BYTES_PER_SECOND,
            Duration.ofMillis(sampler.selectOne(200, 600, 2_000)),
            TIMEOUT);
    try {
      ZoneMover mover = new ZoneMover(new Access(deadlineNanos), options, (_, _) -> {});
      ZoneMove move = getLog().findOpenZoneMove();
      ZoneMover.Report report =
          move != null && sampler.drawPercent(15)
              ? mover.cancelMove(move)
              : mover.finishMove(move == null ? mover.startMove(drawStart()) : move);
      countEvent.accept(report.move().state().name().toLowerCase(Locale.ROOT));
      // A purge without a backup would rule out the restores.
      if (!restoresGroups && sampler.drawPercent(30)) {
        mover.purgeCopy(report.move(), List.of(describeLatestState(report.move().target())));
        countEvent.accept("purged");
      }
    } catch (SimulatedRecoveryAccess.KilledError _) {
      countEvent.accept("killed_commands");
    } catch (IOException exception) {
      cluster.getTrace().recordEvent(() -> "ZONE MOVE fails: " + exception.getMessage());
      countEvent.accept("failed_commands");
      cluster.runFor(Duration.ofMillis(100));
    }
  }

  private static BackupManifest describeLatestState(int group) {
    return new BackupManifest(1, "", group, 0, "", 0, 0, Long.MAX_VALUE, Map.of(), List.of());
  }

  private ZoneMoveStart drawStart() {
    ClusterConfig config = cluster.getMembership().getConfig();
    List<ZoneMove> moves = config.log().listZoneMoves();
    int groupCount = config.getActiveGroupCount();
    String zone = ClusterPlan.getZone(sampler.drawIndex(cluster.getPlan().groupCount()));
    ZoneMoveStart.Builder start = ZoneMoveStart.newBuilder();
    if (!moves.isEmpty()
        && moves.getLast().state() == ZoneMove.State.COMPLETED
        && sampler.drawPercent(60)) {
      countEvent.accept("returns");
      ZoneMove last = moves.getLast();
      return start
          .setSelector(last.selector())
          .setSource(last.target())
          .setTarget(last.source())
          .build();
    }
    int source = config.getGroup(zone);
    return start
        .setSelector(sampler.drawPercent(20) ? ClusterPlan.TERMINAL + "/*" : zone)
        .setSource(source)
        .setTarget((source + 1 + sampler.drawIndex(groupCount - 1)) % groupCount)
        .build();
  }

  /** The process of one command. Each wait runs the simulation. */
  private final class Access implements ZoneMoveAccess {
    private final long deadlineNanos;
    private final SimulatedProcess process;
    private final OperatorStreams streams = new OperatorStreams(cluster);

    Access(long deadlineNanos) {
      this.deadlineNanos = deadlineNanos;
      cluster.getOperator().changeOptions(options -> options.withTimeout(TIMEOUT));
      process = cluster.getOperator().getProcess();
      learnChanges();
    }

    @Override
    public ClusterConfig getConfig() {
      return cluster.getMembership().getConfig();
    }

    @Override
    public List<Certificate> submitSteps(int group, List<ZoneMoveRequest> steps)
        throws IOException {
      String name = steps.getFirst().getStepCase().name();
      cluster.getTrace().recordEvent(() -> "ZONE STEP " + name + " in group=" + group);
      CompletableFuture<List<Certificate>> reply =
          getOperations().submitZoneMoveSteps(group, steps);
      interruptIfDue(name, /* isInTransit= */ true);
      List<Certificate> certificates = awaitResult(reply);
      interruptIfDue(name, /* isInTransit= */ false);
      return certificates;
    }

    @Override
    public Certificate submitRestoreStep(int group, RestoreRequest step) throws IOException {
      return awaitResult(getOperations().submitRestoreStep(group, step));
    }

    @Override
    public RecoveryAccess.Page readPage(int group, long afterSequence) throws IOException {
      return awaitResult(streams.readPage(group, afterSequence));
    }

    @Override
    public long createNonce() {
      return cluster.splitRandom().nextLong();
    }

    @Override
    public void publishChange(MembershipChange.Builder change, Predicate<MembershipLog> isDue) {
      if (isDue.test(getLog())) {
        membership.submitChange(change);
        learnChanges();
        interruptIfDue(change.getKindCase().name(), /* isInTransit= */ true);
        awaitMembership(getLog().listZoneMoves().getLast().source());
        interruptIfDue(change.getKindCase().name(), /* isInTransit= */ false);
      }
    }

    @Override
    public void awaitMembership(int group) {
      waitUntil(
          () ->
              GroupStatuses.countApplied(membership.readStatuses(group), getLog().getGeneration())
                  >= Quorums.QUORUM);
    }

    @Override
    public void synchronizeOutages(ZoneMove move) {
      // The simulated external service has none.
    }

    @Override
    public void removeStaleOutages(int group) {
      // The simulated external service has none.
    }

    @Override
    public long getNanos() {
      return cluster.getQueue().getNowNanos();
    }

    @Override
    public void sleep(Duration duration) {
      long endNanos = getNanos() + duration.toNanos();
      waitUntil(() -> getNanos() >= endNanos);
    }

    private ClusterOperations getOperations() {
      return cluster.getOperator().getClient().getOperations();
    }

    private void learnChanges() {
      process.receiveChanges(getLog().listChangesAfter(0));
      cluster.runFor(Duration.ZERO);
    }

    private <T> T awaitResult(CompletableFuture<T> reply) throws IOException {
      waitUntil(reply::isDone);
      if (reply.isCompletedExceptionally()) {
        throw new IOException(reply.exceptionNow().getMessage(), reply.exceptionNow());
      }
      return reply.join();
    }

    private void waitUntil(BooleanSupplier condition) {
      while (!condition.getAsBoolean()) {
        if (!process.isAlive() || getNanos() >= deadlineNanos) {
          killCommand();
        }
        cluster.runFor(Duration.ofMillis(1));
      }
    }

    private void interruptIfDue(String step, boolean isInTransit) {
      Plan due = plan;
      if (due == null || !due.step().name().equals(step) || due.isInTransit() != isInTransit) {
        return;
      }
      countEvent.accept((due.interruption() + "." + step).toLowerCase(Locale.ROOT));
      do {
        plan = Plan.ofSeed(sampler.drawIndex(Plan.COUNT));
      } while (plan.restoresGroup() && !restoresGroups);
      cluster.runFor(Duration.ofNanos(isInTransit ? sampler.drawUniformNanos(15_000_000) : 0));
      ZoneMove move = getLog().listZoneMoves().getLast();
      switch (due.interruption()) {
        case KILL_SOURCE_LEADER -> restartLeader(move.source());
        case KILL_TARGET_LEADER -> restartLeader(move.target());
        case KILL_COMMAND -> killCommand();
        case RESTORE_SOURCE, RESTORE_TARGET -> {
          restoredGroup =
              due.interruption() == Interruption.RESTORE_SOURCE ? move.source() : move.target();
          killCommand();
        }
      }
    }

    private void restartLeader(int group) {
      ReplicaNode leader = cluster.getLeader(group);
      leader.kill();
      cluster.getQueue().schedule(sampler.drawNanos(10, 500), leader::start);
    }

    private void killCommand() {
      // The fault schedule may need the operator's client.
      cluster.getOperator().kill();
      cluster.getOperator().start();
      throw new SimulatedRecoveryAccess.KilledError();
    }
  }
}
