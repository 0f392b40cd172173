package dev.fenceline.cli.restore;

import com.google.protobuf.ByteString;
import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.stream.GroupStream;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.client.stream.StreamConsumer;
import dev.fenceline.client.stream.StreamListener;
import dev.fenceline.client.stream.StreamPosition;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.transport.NettyNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Reads the certified results that a group has produced since its clock passed a timestamp. */
final class GroupScanner implements AutoCloseable {
  /** The binary search ends at a range of this many blocks. */
  private static final int MIN_SEARCH_BLOCKS = 64;

  /** Receives a result with the receipt of its block. */
  interface Visitor {
    void visitResult(Receipt receipt, Result result) throws IOException;
  }

  /** Consecutive blocks through {@code lastSequence}; none if they are pruned. */
  private record Page(List<StreamBlock> blocks, long lastSequence) {}

  private final NettyNode node;
  private final StreamConsumer consumer;
  private final Duration timeout;

  GroupScanner(ClusterDirectory directory, Duration timeout) {
    this.timeout = timeout;
    node = new NettyNode(directory, Principal.OPERATOR);
    consumer = node.start(environment -> new StreamConsumer(environment, _ -> {}));
  }

  /**
   * Returns whether the block of {@code receipt} issued the commit timestamp of {@code outcome}.
   */
  static boolean isNewCommit(Receipt receipt, DecisionOutcome outcome) {
    return outcome.getKind() == OutcomeKind.COMMITTED
        && !outcome.getIsVoted()
        && outcome.getSequence() == receipt.getSequence()
        && outcome.getEpoch() == receipt.getEpoch();
  }

  /**
   * Visits, up to {@code head}, at least every result with a commit timestamp above {@code
   * timestamp}. If some may be pruned, it throws after it has visited the others.
   */
  void scanResults(Receipt head, long timestamp, Visitor visitor) throws IOException {
    int group = head.getGroup();
    long sequence = 0;
    boolean isComplete = true;
    for (long upperBound = head.getSequence(); upperBound - sequence > MIN_SEARCH_BLOCKS; ) {
      long middle = (sequence + upperBound) / 2;
      Page page = readPage(group, middle);
      if (page.blocks().isEmpty()) {
        sequence = page.lastSequence();
        isComplete = false;
      } else if (hasClockAtOrBelow(page, timestamp)) {
        sequence = middle;
        isComplete = true;
      } else {
        upperBound = middle;
      }
    }
    while (sequence < head.getSequence()) {
      Page page = readPage(group, sequence);
      isComplete = !page.blocks().isEmpty() && (isComplete || hasClockAtOrBelow(page, timestamp));
      for (StreamBlock block : page.blocks()) {
        for (ByteString result : block.results()) {
          visitor.visitResult(block.receipt(), StreamBlock.parseResult(result));
        }
      }
      sequence = page.lastSequence();
    }
    if (!isComplete) {
      throw new IOException("it has pruned blocks that may be newer than the backup");
    }
  }

  /** A new commit's timestamp is the group's clock, which has passed every earlier result's. */
  private static boolean hasClockAtOrBelow(Page page, long timestamp) {
    for (StreamBlock block : page.blocks()) {
      for (ByteString result : block.results()) {
        DecisionOutcome outcome = StreamBlock.parseResult(result).getVerdict().getOutcome();
        if (isNewCommit(block.receipt(), outcome)) {
          return outcome.getCommitTimestamp() <= timestamp;
        }
      }
    }
    return false;
  }

  private Page readPage(int group, long afterSequence) throws IOException {
    CompletableFuture<Page> page = new CompletableFuture<>();
    StreamListener listener =
        new StreamListener() {
          @Override
          public void onBlocks(List<StreamBlock> blocks, StreamPosition position) {
            page.complete(new Page(blocks, position.sequence()));
          }

          @Override
          public void onFailure(DeliveryException failure) {
            long prunedSequence = failure.getResumePosition().map(Position::getSequence).orElse(0L);
            if (prunedSequence > afterSequence) {
              page.complete(new Page(List.of(), prunedSequence));
            } else {
              page.completeExceptionally(failure);
            }
          }
        };
    GroupStream stream =
        node.call(
            () -> consumer.subscribe(group, StreamPosition.afterSequence(afterSequence), listener));
    try {
      return RestoreSession.awaitResult(
              page.thenApply(Optional::of)
                  .completeOnTimeout(Optional.empty(), timeout.toMillis(), TimeUnit.MILLISECONDS))
          .orElseThrow(
              () ->
                  new IOException(
                      "it served no block after sequence=%d within %d ms"
                          .formatted(afterSequence, timeout.toMillis())));
    } finally {
      node.execute(stream::close);
    }
  }

  @Override
  public void close() {
    node.close();
  }
}
