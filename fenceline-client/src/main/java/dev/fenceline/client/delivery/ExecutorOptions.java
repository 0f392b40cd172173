package dev.fenceline.client.delivery;

import dev.fenceline.protocol.CommandCursors;
import dev.fenceline.protocol.Limits;
import java.util.function.Predicate;

/**
 * The options of a {@link CommandExecutor}. All instances need the same first two.
 *
 * @param sharedConsumer the index of the consumer whose commands the instances share
 * @param resourceFilter selects the resources whose commands they run
 * @param maxClaimedCommands for each group. A crash leaves at most this many commands unknown.
 * @param acknowledgesBlocks false if a {@link Subscription} with the same keys acknowledges instead
 */
public record ExecutorOptions(
    int sharedConsumer,
    Predicate<String> resourceFilter,
    int maxClaimedCommands,
    boolean acknowledgesBlocks) {
  @SuppressWarnings("UnnecessaryLambda") // hasResourceFilter compares its identity.
  private static final Predicate<String> ALL_RESOURCES = resource -> true;

  public ExecutorOptions {
    if (sharedConsumer < 0 || sharedConsumer >= CommandCursors.LEDGER_CONSUMER) {
      throw new IllegalArgumentException(
          "sharedConsumer=" + sharedConsumer + " is no member index");
    }
    if (maxClaimedCommands < 1 || maxClaimedCommands > Limits.MAX_REPORTS_PER_UPDATE) {
      throw new IllegalArgumentException(
          "maxClaimedCommands=%d; expected 1 to %d"
              .formatted(maxClaimedCommands, Limits.MAX_REPORTS_PER_UPDATE));
    }
  }

  public static ExecutorOptions forSharedConsumer(int sharedConsumer) {
    return new ExecutorOptions(sharedConsumer, ALL_RESOURCES, 64, true);
  }

  /** Without a filter, all executors of a group are instances of one shared consumer. */
  public boolean hasResourceFilter() {
    return !resourceFilter.equals(ALL_RESOURCES);
  }

  public ExecutorOptions withResourceFilter(Predicate<String> filter) {
    return new ExecutorOptions(sharedConsumer, filter, maxClaimedCommands, acknowledgesBlocks);
  }

  public ExecutorOptions withMaxClaimedCommands(int count) {
    return new ExecutorOptions(sharedConsumer, resourceFilter, count, acknowledgesBlocks);
  }

  public ExecutorOptions withoutAcknowledgements() {
    return new ExecutorOptions(sharedConsumer, resourceFilter, maxClaimedCommands, false);
  }
}
