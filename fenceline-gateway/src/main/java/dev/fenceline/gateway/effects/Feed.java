package dev.fenceline.gateway.effects;

import dev.fenceline.client.delivery.DeliveredBlock;
import dev.fenceline.client.delivery.Delivery;
import dev.fenceline.client.delivery.DeliveryStatus;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.Subscription;
import dev.fenceline.gateway.http.Problem;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * One upstream subscription and its latest blocks, which any number of readers share. It keeps pace
 * with the fastest of them, and discards blocks without regard to the others. Use it on the
 * streams' thread.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class Feed {
  /** The subscription pauses while it is this far ahead of every reader. */
  private static final int READ_AHEAD_BYTES = 1 << 20;

  /** Runs on the streams' thread, and never after {@link #close}. */
  interface Listener {
    /** The feed has new blocks, or the group has confirmed its start. */
    void onProgress(Feed feed);

    /** The feed has continued in a restored history. */
    void onRestore(Feed feed);

    void onFailure(Feed feed, Throwable failure);
  }

  /** {@code endOffset} sums the heap bytes of the feed's blocks through this one. */
  private record Entry(FormattedBlock block, long endOffset) {}

  private final EventLoop eventLoop;
  private final Listener listener;
  private final long startNanos = System.nanoTime();
  private final CompletableFuture<Subscription> subscription;

  /** Each block by the position before it, oldest first. */
  private final SequencedMap<Position, Entry> entries = new LinkedHashMap<>();

  private Position tail;
  private long startOffset;
  private long readOffset;
  private long endOffset;
  private boolean isConfirmed;
  private volatile boolean isClosed;

  /** The handler waits for it. */
  private @Nullable CompletableFuture<Void> resumption;

  private long pauseNanos;

  Feed(EventLoop eventLoop, Upstream upstream, Position start, Listener listener) {
    this.eventLoop = eventLoop;
    this.listener = listener;
    tail = start;
    subscription = upstream.subscribe(start, this::handleDelivery);
    subscription
        .thenCompose(Subscription::getStartConfirmation)
        .thenRunAsync(this::confirmStart, eventLoop);
    subscription
        .thenCompose(Subscription::getTermination)
        .whenCompleteAsync(
            (_, failure) -> {
              if (!isClosed) {
                listener.onFailure(this, failure == null ? Problem.createStopping() : failure);
              }
            },
            eventLoop);
  }

  /** Returns the position after the last block. */
  Position getTail() {
    return tail;
  }

  /** Returns whether the feed has or awaits the block after {@code position}. */
  boolean continuesFrom(Position position) {
    return tail.equals(position) || entries.containsKey(position);
  }

  @Nullable FormattedBlock readBlockAfter(Position position) {
    Entry entry = entries.get(position);
    if (entry == null) {
      return null;
    }
    readOffset = Math.max(readOffset, entry.endOffset());
    if (endOffset - readOffset < READ_AHEAD_BYTES) {
      resumeHandler();
    }
    return entry.block();
  }

  /** Returns whether the group has shown that it can continue from the feed's start. */
  boolean isConfirmed() {
    return isConfirmed;
  }

  Optional<DeliveryStatus> findStatus() {
    return subscription.state() == Future.State.SUCCESS
        ? Optional.of(subscription.resultNow().getStatus())
        : Optional.empty();
  }

  Duration getAge() {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  /** Returns for how long the feed has waited for its readers, or zero. */
  Duration getPausedTime() {
    return Duration.ofNanos(resumption == null ? 0 : System.nanoTime() - pauseNanos);
  }

  /** Discards the oldest blocks that a reader has passed, down to {@code maxBytes}. */
  void trimBlocks(long maxBytes) {
    while (endOffset - startOffset > maxBytes
        && entries.firstEntry().getValue().endOffset() < readOffset) {
      startOffset = entries.pollFirstEntry().getValue().endOffset();
    }
  }

  void close() {
    isClosed = true;
    entries.clear();
    subscription.thenAccept(Subscription::cancel);
    resumeHandler();
  }

  /** Runs on a thread of its own. */
  private void handleDelivery(Delivery delivery) {
    Iterator<DeliveredBlock> blocks = delivery.blocks().iterator();
    while (blocks.hasNext() && !isClosed) {
      List<FormattedBlock> batch = new ArrayList<>();
      for (long batchBytes = 0; blocks.hasNext() && batchBytes < READ_AHEAD_BYTES / 2; ) {
        batch.add(FormattedBlock.formatBlock(blocks.next()));
        batchBytes += batch.getLast().heapBytes();
      }
      CompletableFuture.completedFuture(batch)
          .thenComposeAsync(this::appendBlocks, eventLoop)
          .join();
    }
  }

  /** Returns a future that completes once the feed takes more blocks. */
  private CompletableFuture<Void> appendBlocks(List<FormattedBlock> blocks) {
    if (isClosed) {
      return CompletableFuture.completedFuture(null);
    }
    blocks.forEach(this::appendBlock);
    listener.onProgress(this);
    if (endOffset - readOffset < READ_AHEAD_BYTES || isClosed) {
      return CompletableFuture.completedFuture(null);
    }
    pauseNanos = System.nanoTime();
    resumption = new CompletableFuture<>();
    return resumption;
  }

  private void appendBlock(FormattedBlock block) {
    // A block that only repeats a restored group's lost ones keeps the position.
    if (block.position().equals(tail)) {
      return;
    }
    if (block.position().getSequence() != tail.getSequence() + 1
        || block.source().getRepeatedResultCount() > 0) {
      entries.clear();
      startOffset = endOffset;
      readOffset = endOffset;
      if (isConfirmed) {
        listener.onRestore(this);
      }
    }
    endOffset += block.heapBytes();
    entries.put(tail, new Entry(block, endOffset));
    tail = block.position();
    isConfirmed = true;
  }

  private void confirmStart() {
    if (!isClosed) {
      isConfirmed = true;
      listener.onProgress(this);
    }
  }

  private void resumeHandler() {
    if (resumption != null) {
      resumption.complete(null);
      resumption = null;
    }
  }
}
