package dev.fenceline.testkit.check;

import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.stream.GroupStream;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.client.stream.StreamConsumer;
import dev.fenceline.client.stream.StreamListener;
import dev.fenceline.client.stream.StreamPosition;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.evidence.Fork;
import dev.fenceline.transport.NettyNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Reads streams with blocking calls, one at a time. Verification runs on its own thread. */
final class BlockReader implements AutoCloseable {
  /** Each young collection copies the queued pages. */
  private static final int MAX_QUEUED_PAGES = 2;

  private sealed interface Event {}

  private record Blocks(List<StreamBlock> blocks) implements Event {}

  private record Head(long sequence) implements Event {}

  private record Failed(DeliveryException failure) implements Event {}

  private final class Subscription implements StreamListener {
    private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();
    private final GroupStream stream;

    Subscription(int group, long afterSequence) {
      stream = consumer.subscribe(group, StreamPosition.afterSequence(afterSequence), this);
    }

    @Override
    public void onBlocks(List<StreamBlock> blocks, StreamPosition position) {
      events.add(new Blocks(blocks));
      updatePause();
    }

    @Override
    public void onHead(long headSequence) {
      events.add(new Head(headSequence));
    }

    @Override
    public void onFailure(DeliveryException failure) {
      events.add(new Failed(failure));
    }

    void updatePause() {
      stream.setPaused(events.size() >= MAX_QUEUED_PAGES);
    }
  }

  private final NettyNode node;
  private final StreamConsumer consumer;
  private final Duration timeout;

  /** {@code timeout} bounds the time without progress. */
  BlockReader(
      ClusterDirectory directory, Principal principal, Duration timeout, Consumer<Fork> onFork) {
    this.timeout = timeout;
    node = new NettyNode(directory, principal);
    consumer = node.start(environment -> new StreamConsumer(environment, onFork));
  }

  /** See {@link ClusterAccess#readBlocks}. It returns early if the group forks. */
  void readBlocks(int group, long afterSequence, Consumer<StreamBlock> blockConsumer)
      throws IOException, InterruptedException {
    long startSequence = afterSequence;
    for (int restartCount = 0; ; restartCount++) {
      long position = startSequence;
      Subscription subscription = node.call(() -> new Subscription(group, position));
      try {
        long prunedSequence =
            drainEvents(group, subscription, position, afterSequence == 0, blockConsumer);
        if (prunedSequence == 0) {
          return;
        }
        // Pruning continues meanwhile, so each further restart leaves a larger margin.
        startSequence = prunedSequence + (1L << Math.min(restartCount, 12)) - 1;
      } finally {
        node.execute(subscription.stream::close);
      }
    }
  }

  @Override
  public void close() {
    node.close();
  }

  /** Returns 0 at the head, or the pruned sequence if the stream has to start later. */
  private long drainEvents(
      int group,
      Subscription subscription,
      long startSequence,
      boolean canSkipPruned,
      Consumer<StreamBlock> blockConsumer)
      throws IOException, InterruptedException {
    long sequence = startSequence;
    long headSequence = Long.MAX_VALUE;
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (sequence < headSequence) {
      switch (subscription.events.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
        case null ->
            throw new IOException(
                "the stream of group=%d made no progress after sequence=%d for %d s; it needs 5 active replicas"
                    .formatted(group, sequence, timeout.toSeconds()));
        case Head head -> headSequence = Math.min(headSequence, head.sequence());
        case Failed(DeliveryException failure)
            when failure.getCode() == DeliveryException.Code.GROUP_DISTRUSTED ->
            headSequence = 0;
        case Blocks(List<StreamBlock> blocks) -> {
          blocks.forEach(blockConsumer);
          sequence = blocks.getLast().receipt().getSequence();
          deadlineNanos = System.nanoTime() + timeout.toNanos();
        }
        case Failed(DeliveryException failure) -> {
          long prunedSequence = failure.getResumePosition().map(Position::getSequence).orElse(0L);
          if (canSkipPruned && sequence == startSequence && prunedSequence > sequence) {
            return prunedSequence;
          }
          throw new IOException(failure.getMessage(), failure);
        }
      }
      node.execute(subscription::updatePause);
    }
    return 0;
  }
}
