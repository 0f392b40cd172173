package dev.fenceline.client.delivery;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs each call of a blocking handler on a thread. Idle threads end by themselves. */
final class HandlerThreads {
  private static final Logger LOGGER = LoggerFactory.getLogger(HandlerThreads.class);

  private final CommandExecutor.Handler handler;
  private final Executor threads = Executors.newCachedThreadPool(HandlerThreads::createThread);

  HandlerThreads(CommandExecutor.Handler handler) {
    this.handler = Objects.requireNonNull(handler, "handler");
  }

  CompletableFuture<CommandResult> startCommand(ClaimedCommand command) {
    return CompletableFuture.supplyAsync(() -> runHandler(command), threads);
  }

  private CommandResult runHandler(ClaimedCommand command) {
    try {
      return Objects.requireNonNull(handler.executeCommand(command), "the handler returned null");
    } catch (Throwable failure) {
      LOGGER.warn("The handler of command {} failed", command.id(), failure);
      return CommandResult.ofUnknown(failure.toString());
    }
  }

  private static Thread createThread(Runnable task) {
    Thread thread = new Thread(task, "fenceline-command");
    thread.setDaemon(true);
    return thread;
  }
}
