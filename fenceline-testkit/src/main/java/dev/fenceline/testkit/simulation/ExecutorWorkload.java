package dev.fenceline.testkit.simulation;

import dev.fenceline.client.delivery.ClaimedCommand;
import dev.fenceline.client.delivery.CommandId;
import dev.fenceline.client.delivery.CommandResult;
import dev.fenceline.client.delivery.ExecutorOptions;
import dev.fenceline.client.stream.ExecutorEndpoint;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.AppliedEffectsAnswer;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.CommandReport;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.testkit.simulation.invariant.CommandOracle;
import dev.fenceline.testkit.simulation.invariant.CommandOracle.ChainCommand;
import dev.fenceline.testkit.simulation.world.SimulatedProcess;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Three instances of a shared consumer, which are killed, paused, partitioned, closed and revoked,
 * and a planner that looks their commands up.
 */
final class ExecutorWorkload {
  static final int INSTANCE_COUNT = 3;
  private static final int LOOKUP_COUNT = 12;

  final List<ExecutorNode> nodes = new ArrayList<>();
  final CommandOracle oracle;
  private final SimulatedCluster cluster;
  private final RandomSampler sampler;
  private final IntFunction<List<BlockResults>> getChain;
  private final Consumer<String> countEvent;
  private final MembershipOperator membership;
  private int activeFaultCount;

  /**
   * Starts the instances. {@code cluster} needs {@link #INSTANCE_COUNT} further consumers, and
   * {@code getChain} returns a group's blocks.
   */
  ExecutorWorkload(
      SimulatedCluster cluster,
      RandomSampler sampler,
      IntFunction<List<BlockResults>> getChain,
      Consumer<String> countEvent) {
    this.cluster = cluster;
    this.sampler = sampler;
    this.getChain = getChain;
    this.countEvent = countEvent;
    membership = new MembershipOperator(cluster);
    oracle = new CommandOracle(cluster.getMonitor().getViolations());
    int maxClaimedCommands = sampler.selectOne(1, 4, 64);
    boolean usesOwnIndexes = hasPermanentState() && sampler.drawPercent(50);
    boolean hasFilter = !usesOwnIndexes && sampler.drawPercent(40);
    for (int index = 1; index <= INSTANCE_COUNT; index++) {
      var options =
          ExecutorOptions.forSharedConsumer(usesOwnIndexes ? index : 1)
              .withMaxClaimedCommands(maxClaimedCommands);
      if (hasFilter) {
        options = options.withResourceFilter(_ -> true);
      }
      nodes.add(
          new ExecutorNode(cluster, Principal.ofConsumer(index), options, this::startCommand));
    }
    cluster.getQueue().schedule(0, () -> nodes.forEach(Node::start));
  }

  /** Each fault hits an active instance, if there is one, and may outlast a takeover. */
  void scheduleFaults(long durationNanos) {
    for (int count = sampler.selectOne(1, 1, 2, 3); count > 0; count--) {
      activeFaultCount++;
      cluster.getQueue().schedule(sampler.drawUniformNanos(durationNanos), this::startFault);
    }
    for (int count = 0; count < LOOKUP_COUNT && hasPermanentState(); count++) {
      cluster.getQueue().schedule(sampler.drawUniformNanos(2 * durationNanos), this::startLookup);
    }
  }

  /** Adds a group, in which the instances must start by themselves. */
  void addGroup() {
    countEvent.accept("executor_group_additions");
    cluster.runUntil(
        Simulation.PROGRESS_TIMEOUT, "a group is added", membership.addGroup()::isDone);
  }

  /** Confirms each restore that has no reconciliation yet. */
  void reconcileCommands() {
    MembershipLog log = cluster.getMembership().getConfig().log();
    Set<CommandId> committed =
        listAllCommands().stream().map(ChainCommand::id).collect(Collectors.toSet());
    for (int group = 0; group < getGroupCount(); group++) {
      long restartEpoch = log.getAcceptedRestartEpoch(group);
      if (restartEpoch > log.getReconciledRestartEpoch(group)) {
        countEvent.accept("command_reconciliations");
        oracle.observeReconciliation(group, restartEpoch, committed);
        MembershipChange.Builder change = MembershipChange.newBuilder();
        change.getCommandReconciliationBuilder().setGroup(group).setRestartEpoch(restartEpoch);
        membership.submitChange(change);
      }
    }
  }

  /** Requires a cluster without other faults. */
  void checkFinalState() {
    cluster.runUntil(Simulation.PROGRESS_TIMEOUT, "the faults end", () -> activeFaultCount == 0);
    for (int index = 0; index < getGroupCount(); index++) {
      int group = index;
      cluster.runUntil(
          Simulation.PROGRESS_TIMEOUT,
          "the commands of group=" + group + " are finished",
          () -> CommandOracle.isFinished(getChain.apply(group)));
      for (var command : CommandOracle.listCommands(group, getChain.apply(group))) {
        oracle.checkStart(command);
        // Otherwise the group may have pruned the decision.
        if (!cluster.getPlan().hasShortRetention()) {
          checkReport(command);
        }
      }
    }
    oracle.checkOrder(listAllCommands());
    cluster.getMonitor().getViolations().throwFirst();
  }

  /** Returns the group's answer, or the default instance if it has none. */
  static CommandReport readReport(SimulatedCluster cluster, ChainCommand command) {
    CompletableFuture<AppliedEffectsAnswer> answer = readEffects(cluster, command);
    cluster.runUntil(Simulation.PROGRESS_TIMEOUT, "a command's lookup ends", answer::isDone);
    return getReport(answer.join(), command);
  }

  private static CompletableFuture<AppliedEffectsAnswer> readEffects(
      SimulatedCluster cluster, ChainCommand command) {
    Query query =
        Query.newBuilder()
            .setAppliedEffects(command.decision().toKey())
            .setAppliedResource(command.resource())
            .build();
    return cluster
        .getOperator()
        .getClient()
        .getOperations()
        .runQuery(command.id().group(), query)
        .thenApply(result -> result.answer().getAppliedEffects());
  }

  private static CommandReport getReport(AppliedEffectsAnswer answer, ChainCommand command) {
    return answer.getCommandReportsList().stream()
        .filter(report -> report.getEffectIndex() == command.id().effectIndex())
        .findFirst()
        .orElse(CommandReport.getDefaultInstance());
  }

  /** Under protocol version 4, a revocation or a second index is known to break the promises. */
  private boolean hasPermanentState() {
    return cluster.getPlan().initialVersion().replicatesConsumerRoles();
  }

  private int getGroupCount() {
    return cluster.getMembership().getConfig().groupCount();
  }

  private List<ChainCommand> listAllCommands() {
    return IntStream.range(0, getGroupCount())
        .boxed()
        .flatMap(group -> CommandOracle.listCommands(group, getChain.apply(group)).stream())
        .toList();
  }

  /** Looks up a recent command. A restore may lose it meanwhile, and a fault may fail the call. */
  private void startLookup() {
    List<ChainCommand> commands =
        listAllCommands().stream()
            .sorted(Comparator.comparingLong(command -> -command.id().commitTimestamp()))
            .limit(8)
            .toList();
    if (commands.isEmpty() || cluster.getPlan().hasShortRetention()) {
      return;
    }
    ChainCommand command = sampler.selectItem(commands);
    var _ =
        readEffects(cluster, command)
            .thenAccept(
                answer -> {
                  if (answer.getResourceSequence() > 0
                      && answer.getApplied(0).getCommitTimestamp()
                          == command.id().commitTimestamp()) {
                    countEvent.accept("command_lookups");
                    oracle.checkLookup(command, getReport(answer, command));
                  }
                });
  }

  private void checkReport(ChainCommand command) {
    CommandReport report = readReport(cluster, command);
    countEvent.accept(report.getState().name().toLowerCase(Locale.ROOT));
    oracle.checkReport(command, report);
  }

  /** A pause of the process can delay the start past a takeover. */
  private CompletableFuture<CommandResult> startCommand(
      Scheduler scheduler, ClaimedCommand command) {
    var completion = new CompletableFuture<CommandResult>();
    CommandResult result =
        sampler.drawPercent(20)
            ? CommandResult.ofRefused("refused " + command.id().effectIndex())
            : CommandResult.ofExecuted(command.text());
    long durationNanos = sampler.drawNanos(1, sampler.selectOne(2, 20, 300));
    scheduler.schedule(
        sampler.drawUniformNanos(5_000_000),
        () -> {
          oracle.observeStart(command, result);
          scheduler.schedule(
              durationNanos,
              () -> {
                oracle.observeEnd(command.id());
                completion.complete(result);
              });
        });
    return completion;
  }

  private void startFault() {
    int group = sampler.drawIndex(cluster.getPlan().groupCount());
    ExecutorNode victim =
        nodes.stream()
            .filter(node -> node.isActive(group))
            .findFirst()
            .orElseGet(() -> sampler.selectItem(nodes));
    Runnable repair = victim.isRunning() ? injectFault(victim) : () -> {};
    cluster
        .getQueue()
        .schedule(
            TimeUnit.MILLISECONDS.toNanos(sampler.selectOne(200, 5_200, 7_000, 7_000)),
            () -> {
              repair.run();
              activeFaultCount--;
            });
  }

  /** Returns the action that ends the fault. */
  private Runnable injectFault(ExecutorNode victim) {
    boolean mayRevoke = hasPermanentState() && nodes.size() == INSTANCE_COUNT;
    return switch (sampler.drawIndex(mayRevoke ? 6 : 5)) {
      case 0 -> {
        countEvent.accept("executor_kills");
        victim.kill();
        yield victim::start;
      }
      case 1 -> {
        countEvent.accept("executor_power_losses");
        victim.cutPower();
        yield victim::start;
      }
      case 2 -> {
        countEvent.accept("executor_pauses");
        SimulatedProcess process = victim.getProcess();
        process.pause();
        yield process::resume;
      }
      case 3 -> {
        countEvent.accept("executor_closes");
        ExecutorEndpoint closed = victim.getExecutor();
        var _ = closed.startClosing();
        yield () -> {
          if (nodes.contains(victim) && victim.isRunning() && closed.equals(victim.getExecutor())) {
            victim.kill();
            victim.start();
          }
        };
      }
      case 5 -> {
        countEvent.accept("executor_revocations");
        victim.kill();
        nodes.remove(victim);
        membership.submitChange(
            MembershipChanges.createMemberChange(
                cluster.getMembership().getConfig(), victim.getPrincipal(), null));
        yield () -> {};
      }
      default -> {
        countEvent.accept("executor_partitions");
        yield cluster
            .getNetwork()
            .partitionHosts(
                List.of(victim.getPrincipal()),
                cluster.getConfig().getPrincipals(Principal.Role.REPLICA));
      }
    };
  }
}
