package dev.fenceline.client.delivery;

import dev.fenceline.client.internal.NettyClients;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One instance of a shared consumer. In each group one instance is active, and runs the committed
 * commands. The others take over within 10 s. No command runs twice, and no instance needs a disk.
 *
 * <p>It is thread-safe, and no method blocks except {@code start} and {@link #close}.
 */
public interface CommandExecutor extends AutoCloseable {
  /** Runs commands. Those of one resource run one at a time in order, and others concurrently. */
  @FunctionalInterface
  interface Handler {
    /** May block. An exception makes the command's state {@code UNKNOWN}. */
    CommandResult executeCommand(ClaimedCommand command) throws Exception;
  }

  /**
   * This instance in one group.
   *
   * @param token present while it is active, as far as it knows
   * @param finishedSequence the commands through this block need no instance any more
   * @param stallCause why it could not run a command now
   */
  record Status(Optional<FencingToken> token, long finishedSequence, Optional<String> stallCause) {}

  /**
   * Starts an instance in every group of its consumer, also in those that it gains later.
   *
   * @param consumerIndex the consumer whose keys it uses. Each instance has its own.
   */
  static CommandExecutor start(
      Path directory, int consumerIndex, ExecutorOptions options, Handler handler) {
    return NettyClients.startExecutor(
        ClusterDirectory.open(directory),
        Principal.ofConsumer(consumerIndex),
        options,
        new HandlerThreads(handler)::startCommand);
  }

  /** Returns the groups that the consumer has now. */
  List<Integer> listGroups();

  /** Throws {@link IllegalArgumentException} for a group that {@link #listGroups} never had. */
  Status getStatus(int group);

  /**
   * Reports a command's state later, as when the equipment tells what became of an unknown one. Any
   * instance may. It completes once the group has ordered the report, which an earlier definite one
   * outranks.
   */
  CompletableFuture<Void> reportResult(CommandId id, CommandResult result);

  /** Completes after {@link #close}, or fails with {@link DeliveryException}. */
  CompletableFuture<Void> getTermination();

  /**
   * Awaits the running handlers, reports their results, and lets a standby take over the other
   * commands. It waits up to 30 s for that. Do not call it from the handler.
   */
  @Override
  void close();
}
