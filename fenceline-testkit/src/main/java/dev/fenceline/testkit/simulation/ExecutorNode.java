package dev.fenceline.testkit.simulation;

import dev.fenceline.client.delivery.ClaimedCommand;
import dev.fenceline.client.delivery.CommandResult;
import dev.fenceline.client.delivery.ExecutorOptions;
import dev.fenceline.client.stream.ConsumerEndpoint;
import dev.fenceline.client.stream.ExecutorEndpoint;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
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
  private @Nullable ConsumerEndpoint consumer;
  private @Nullable ExecutorEndpoint executor;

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

  /** Returns the consumer of the last start. */
  ConsumerEndpoint getConsumer() {
    return Objects.requireNonNull(consumer);
  }

  boolean isActive(int group) {
    return isRunning() && getExecutor().getStatus(group).token().isPresent();
  }

  @Override
  Endpoint createEndpoint(Environment environment) {
    Scheduler scheduler = environment.scheduler();
    consumer =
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

  /** No fault may end an executor, not even a restore. */
  private void onFailure(Throwable failure) {
    cluster.reportViolation(
        Violations.Invariant.COMMAND_FAILOVER,
        "the executor of " + getPrincipal() + " failed: " + failure);
  }
}
