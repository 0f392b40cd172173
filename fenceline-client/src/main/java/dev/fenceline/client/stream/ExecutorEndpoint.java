package dev.fenceline.client.stream;

import dev.fenceline.client.delivery.ClaimedCommand;
import dev.fenceline.client.delivery.CommandExecutor;
import dev.fenceline.client.delivery.CommandId;
import dev.fenceline.client.delivery.CommandResult;
import dev.fenceline.client.delivery.ExecutorOptions;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A {@link CommandExecutor} without threads or I/O of its own. */
public final class ExecutorEndpoint implements CommandExecutor {
  private static final long CLOSE_TIMEOUT_SECONDS = 30;

  private final Scheduler scheduler;
  private final ConsumerEndpoint consumer;
  private final Map<Integer, GroupExecutor> executors = new TreeMap<>();
  private final CompletableFuture<Void> termination;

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
    for (int group : consumer.listGroups()) {
      executors.put(
          group, new GroupExecutor(environment, consumer.getStreams(), group, options, handler));
    }
    termination =
        CompletableFuture.allOf(
            executors.values().stream()
                .map(executor -> executor.termination)
                .toArray(CompletableFuture<?>[]::new));
    for (GroupExecutor executor : executors.values()) {
      var unused = executor.termination.exceptionally(this::onFailure);
      scheduler.execute(executor::start);
    }
    var unused = consumer.getFailure().thenAccept(this::onFailure);
  }

  @Override
  public List<Integer> listGroups() {
    return List.copyOf(executors.keySet());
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
    scheduler.execute(() -> executors.values().forEach(GroupExecutor::startClosing));
    return getTermination();
  }

  @Override
  public void close() {
    if (!termination.isDone()) {
      startClosing()
          .exceptionally(failure -> null)
          .completeOnTimeout(null, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .join();
      scheduler.execute(() -> executors.values().forEach(executor -> executor.terminate(null)));
    }
    consumer.close();
    termination.complete(null);
  }

  /** Stops the other groups too, so that a standby takes them over. */
  private @Nullable Void onFailure(Throwable failure) {
    scheduler.execute(() -> executors.values().forEach(GroupExecutor::startClosing));
    termination.completeExceptionally(failure);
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
