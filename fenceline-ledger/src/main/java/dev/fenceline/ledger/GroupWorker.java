package dev.fenceline.ledger;

import dev.fenceline.client.stream.GroupStream;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.client.stream.StreamConsumer;
import dev.fenceline.client.stream.StreamListener;
import dev.fenceline.client.stream.StreamPosition;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.Evidence;
import dev.fenceline.protocol.wire.LedgerStatus;
import dev.fenceline.protocol.wire.Refusal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects one group's stream, on the network thread, to its {@link GroupLedger}, on a worker
 * thread. A disk error ends the process, since the state in memory is then ahead of the journal.
 */
final class GroupWorker implements StreamListener {
  /** A step on the worker thread. */
  interface Task {
    void run(GroupLedger ledger) throws IOException;
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(GroupWorker.class);
  private static final int MAX_QUEUED_PAGES = 4;

  private final int group;
  private final GroupLedger ledger;
  private final Executor executor;
  private final Scheduler scheduler;
  private final CompletableFuture<Void> termination;
  private @Nullable GroupStream stream;
  private int queuedPageCount;
  private volatile String streamError = "";
  private volatile @Nullable Evidence evidence;

  GroupWorker(
      int group,
      GroupLedger ledger,
      Executor executor,
      Scheduler scheduler,
      CompletableFuture<Void> termination) {
    this.group = group;
    this.ledger = ledger;
    this.executor = executor;
    this.scheduler = scheduler;
    this.termination = termination;
  }

  /** Call it before any task is submitted. */
  void startStream(StreamConsumer consumer) {
    try {
      stream = consumer.subscribe(group, ledger.getDurableState().getPosition(), this);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  void submitTask(Task task) {
    executor.execute(
        () -> {
          try {
            if (!termination.isCompletedExceptionally()) {
              task.run(ledger);
            }
          } catch (IOException | RuntimeException | Error failure) {
            termination.completeExceptionally(
                new IOException("the ledger of group=" + group + " failed: " + failure, failure));
          }
        });
  }

  /** Syncs the journal, lets the group prune what is now durable, and prunes the record. */
  void runMaintenance() {
    submitTask(
        _ -> {
          long sequence = ledger.getDurableState().getPosition().sequence();
          scheduler.execute(() -> Objects.requireNonNull(stream).acknowledge(sequence));
          ledger.pruneRecord();
        });
  }

  void setEvidence(Evidence evidence) {
    this.evidence = evidence;
  }

  /** Call it on the worker thread. */
  LedgerStatus readStatus() throws IOException {
    LedgerStatus.Builder status =
        ledger.getDurableState().getStatus().toBuilder().setStreamError(streamError);
    Evidence currentEvidence = evidence;
    return (currentEvidence == null ? status : status.setEvidence(currentEvidence)).build();
  }

  @Override
  public void onBlocks(List<StreamBlock> blocks, StreamPosition position) {
    streamError = "";
    changeQueuedPageCount(1);
    submitTask(
        _ -> {
          ledger.applyBlocks(blocks, position.proof());
          scheduler.execute(() -> changeQueuedPageCount(-1));
        });
  }

  @Override
  public void onRefusal(Refusal refusal, long prunedSequence) {
    if (streamError.isEmpty()) {
      streamError =
          "the replicas refuse the stream: %s %s"
              .formatted(refusal.getCode(), Names.quote(refusal.getMessage()));
      LOGGER.error("Delivery of group={} waits: {}", group, streamError);
    }
  }

  @Override
  public void onFork(String description) {
    streamError = description;
    LOGGER.error("ALARM: delivery has stopped: {}", description);
  }

  private void changeQueuedPageCount(int change) {
    queuedPageCount += change;
    Objects.requireNonNull(stream).setPaused(queuedPageCount >= MAX_QUEUED_PAGES);
  }
}
