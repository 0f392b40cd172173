package dev.fenceline.client.stream;

import dev.fenceline.client.delivery.ClaimedCommand;
import dev.fenceline.client.delivery.CommandExecutor;
import dev.fenceline.client.delivery.CommandId;
import dev.fenceline.client.delivery.CommandResult;
import dev.fenceline.client.delivery.ExecutorOptions;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A {@link CommandExecutor} without threads or I/O of its own. */
public final class ExecutorEndpoint implements CommandExecutor {
  private static final long CLOSE_TIMEOUT_SECONDS = 30;

  private final Scheduler scheduler;
  private final ConsumerEndpoint consumer;
  private final Map<Integer, GroupExecutor> executors = new ConcurrentSkipListMap<>();
  private final CompletableFuture<Void> termination = new CompletableFuture<>();

  /** Used only on the scheduler's thread. */
  private boolean isClosing;

  /** Guarded by this. */
  private boolean isClosed;

  /**
   * Starts in each group of {@code consumer}, which it owns from now on.
   *
   * @param handler runs on the scheduler's thread, and its future must not fail
   */
  public ExecutorEndpoint(
      ConsumerEndpoint consumer,
      ExecutorOptions options,
      Function<ClaimedCommand, CompletableFuture<CommandResult>> handler) {
    Environment environment = consumer.getEnvironment();
    this.scheduler = environment.scheduler();
    this.consumer = consumer;
    var gate = new MovedCommandGate(environment);
    consumer.visitGroups(
        group ->
            startGroup(
                group,
                new GroupExecutor(
                    environment,
                    consumer.getStreams(),
                    gate,
                    group,
                    options,
                    handler,
                    this::onConflict)));
    // Without its key or its thread, an instance can report nothing more.
    var unused =
        consumer
            .getFailure()
            .thenAccept(
                failure -> {
                  termination.completeExceptionally(failure);
                  scheduler.execute(
                      () -> executors.values().forEach(executor -> executor.terminate(failure)));
                });
  }

  @Override
  public List<Integer> listGroups() {
    return executors.keySet().stream().filter(group -> getExecutor(group).isGranted()).toList();
  }

  @Override
  public Status getStatus(int group) {
    return getExecutor(group).getStatus();
  }

  @Override
  public CompletableFuture<Void> reportResult(CommandId id, CommandResult result) {
    GroupExecutor executor = getExecutor(id.group());
    if (id.commitTimestamp() <= 0 || id.effectIndex() < 0 || id.effectIndex() > Short.MAX_VALUE) {
      throw new IllegalArgumentException("id=" + id + " is not that of a delivered command");
    }
    CompletableFuture<Void> certification = new CompletableFuture<>();
    scheduler.execute(
        () -> {
          if (executor.termination.isDone()) {
            certification.completeExceptionally(executor.createEndFailure());
          } else {
            executor.addReport(id, result, certification);
          }
        });
    return certification.copy();
  }

  @Override
  public CompletableFuture<Void> getTermination() {
    return termination.copy();
  }

  /** Like {@link #close}, but it does not wait, and leaves the connections open. */
  public CompletableFuture<Void> startClosing() {
    scheduler.execute(this::closeGroups);
    return getTermination();
  }

  @Override
  public synchronized void close() {
    if (!isClosed) {
      isClosed = true;
      scheduler.execute(this::closeGroups);
      awaitGroups()
          .exceptionally(failure -> null)
          .completeOnTimeout(null, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .join();
      scheduler.execute(() -> executors.values().forEach(executor -> executor.terminate(null)));
    }
    consumer.close();
    termination.complete(null);
  }

  private void startGroup(int group, GroupExecutor executor) {
    executors.put(group, executor);
    var unused = executor.termination.exceptionally(this::onFailure);
    scheduler.execute(
        () -> {
          if (isClosing) {
            executor.terminate(null);
          } else {
            executor.start();
          }
        });
  }

  private void closeGroups() {
    isClosing = true;
    executors.values().forEach(GroupExecutor::startClosing);
    var unused = awaitGroups().thenRun(() -> termination.complete(null));
  }

  private CompletableFuture<Void> awaitGroups() {
    return CompletableFuture.allOf(
        executors.values().stream()
            .map(executor -> executor.termination)
            .toArray(CompletableFuture<?>[]::new));
  }

  /** A conflict stops only its own group, unless no other is left. */
  private void onConflict(Throwable failure) {
    Environment environment = consumer.getEnvironment();
    ClusterConfig.Member self =
        environment.config().members().get(environment.keyring().getPrincipal());
    // A group that the consumer has just gained may have no executor yet.
    if (self == null
        || self.consumedGroups().stream()
            .map(executors::get)
            .allMatch(executor -> executor != null && executor.hasFinalDenial())) {
      onFailure(failure);
    }
  }

  /** Stops the other groups too, so that a standby takes them over. */
  private @Nullable Void onFailure(Throwable failure) {
    termination.completeExceptionally(failure);
    scheduler.execute(this::closeGroups);
    return null;
  }

  private GroupExecutor getExecutor(int group) {
    GroupExecutor executor = executors.get(group);
    if (executor == null) {
      throw new IllegalArgumentException("group=" + group + " is not among " + executors.keySet());
    }
    return executor;
  }
}
