package dev.fenceline.testkit.simulation;

import dev.fenceline.client.delivery.ClaimedCommand;
import dev.fenceline.client.delivery.CommandResult;
import dev.fenceline.client.delivery.ExecutorOptions;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.CommandReport;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.testkit.simulation.invariant.CommandOracle;
import dev.fenceline.testkit.simulation.world.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Three instances of a shared consumer, which are killed, paused and partitioned. */
final class ExecutorWorkload {
  static final int INSTANCE_COUNT = 3;

  final List<ExecutorNode> nodes = new ArrayList<>();
  final CommandOracle oracle;
  private final SimulatedCluster cluster;
  private final RandomSampler sampler;
  private final Consumer<String> countEvent;
  private int activeFaultCount;

  /** Starts the instances. {@code cluster} needs {@link #INSTANCE_COUNT} further consumers. */
  ExecutorWorkload(SimulatedCluster cluster, RandomSampler sampler, Consumer<String> countEvent) {
    this.cluster = cluster;
    this.sampler = sampler;
    this.countEvent = countEvent;
    oracle = new CommandOracle(cluster.getMonitor().getViolations());
    var options =
        ExecutorOptions.forSharedConsumer(1).withMaxClaimedCommands(sampler.selectOne(1, 4, 64));
    for (int index = 1; index <= INSTANCE_COUNT; index++) {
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
  }

  /** Requires a cluster without other faults. {@code getChain} returns a group's blocks. */
  void checkFinalState(IntFunction<List<BlockResults>> getChain) {
    cluster.runUntil(Simulation.PROGRESS_TIMEOUT, "the faults end", () -> activeFaultCount == 0);
    for (int index = 0; index < cluster.getPlan().groupCount(); index++) {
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
    cluster.getMonitor().getViolations().throwFirst();
  }

  /** Returns the group's answer, or the default instance if it has none. */
  static CommandReport readReport(SimulatedCluster cluster, CommandOracle.ChainCommand command) {
    Query query =
        Query.newBuilder()
            .setAppliedEffects(command.decision().toKey())
            .setAppliedResource(command.resource())
            .build();
    var answer =
        cluster.getOperator().getClient().getOperations().runQuery(command.id().group(), query);
    cluster.runUntil(Simulation.PROGRESS_TIMEOUT, "a command's lookup ends", answer::isDone);
    return answer.join().answer().getAppliedEffects().getCommandReportsList().stream()
        .filter(report -> report.getEffectIndex() == command.id().effectIndex())
        .findFirst()
        .orElse(CommandReport.getDefaultInstance());
  }

  private void checkReport(CommandOracle.ChainCommand command) {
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
          oracle.observeStart(command);
          oracle.observeResult(command.id(), result);
          scheduler.schedule(durationNanos, () -> completion.complete(result));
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
    return switch (sampler.drawIndex(4)) {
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
