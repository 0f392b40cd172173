package dev.fenceline.testkit.simulation;

import dev.fenceline.client.delivery.ClaimedCommand;
import dev.fenceline.client.delivery.CommandResult;
import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.ExecutorOptions;
import dev.fenceline.client.stream.ConsumerEndpoint;
import dev.fenceline.client.stream.ExecutorEndpoint;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.testkit.simulation.invariant.RestoreOracle;
import dev.fenceline.testkit.simulation.invariant.Violations;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One instance of a shared consumer. It has no disk. */
final class ExecutorNode extends Node {
  /** Runs a command in the process of {@code scheduler}. */
  interface Equipment {
    CompletableFuture<CommandResult> startCommand(Scheduler scheduler, ClaimedCommand command);
  }

  private final ExecutorOptions options;
  private final Equipment equipment;
  private @Nullable ExecutorEndpoint executor;

  /** The blocks that restores had removed at the last start, which this process cannot receive. */
  private int removedBlockCount;

  ExecutorNode(
      SimulatedCluster cluster, Principal principal, ExecutorOptions options, Equipment equipment) {
    super(cluster, principal);
    this.options = options;
    this.equipment = equipment;
  }

  /** Returns the executor of the last start. */
  ExecutorEndpoint getExecutor() {
    return Objects.requireNonNull(executor);
  }

  boolean isActive(int group) {
    return isRunning() && getExecutor().getStatus(group).token().isPresent();
  }

  @Override
  Endpoint createEndpoint(Environment environment) {
    removedBlockCount =
        cluster.getMonitor().findRestoreOracle().map(RestoreOracle::getRemovedBlockCount).orElse(0);
    Scheduler scheduler = environment.scheduler();
    var consumer =
        new ConsumerEndpoint(
            environment,
            _ -> scheduler::execute,
            fork -> cluster.recordAlarm(getPrincipal(), fork.evidence()),
            () -> {});
    executor =
        new ExecutorEndpoint(
            consumer, options, command -> equipment.startCommand(scheduler, command));
    var _ =
        executor
            .getTermination()
            .exceptionally(
                failure -> {
                  onFailure(failure);
                  return null;
                });
    return consumer.getStreams();
  }

  /** Only the loss of a command may end an executor. The operator then restarts it. */
  private void onFailure(Throwable failure) {
    if (failure.getCause() instanceof DeliveryException cause && reportsLostCommand(cause)) {
      ExecutorEndpoint failed = getExecutor();
      cluster.getQueue().schedule(0, () -> restartIfCurrent(failed));
    } else {
      cluster
          .getMonitor()
          .getViolations()
          .report(
              Violations.Invariant.COMMAND_FAILOVER,
              "the executor of " + getPrincipal() + " failed: " + failure);
    }
  }

  /** The cause of such a failure has the position in the group whose restore lost the command. */
  private boolean reportsLostCommand(DeliveryException failure) {
    RestoreOracle oracle = cluster.getMonitor().findRestoreOracle().orElse(null);
    return oracle != null
        && failure.getCode() == DeliveryException.Code.COMMITS_LOST
        && failure.getCause() instanceof DeliveryException cause
        && cause
            .getResumePosition()
            .filter(position -> oracle.hasDroppedCommand(position.getGroup(), removedBlockCount))
            .isPresent();
  }

  private void restartIfCurrent(ExecutorEndpoint failed) {
    if (isRunning() && failed.equals(executor)) {
      kill();
      start();
    }
  }
}
