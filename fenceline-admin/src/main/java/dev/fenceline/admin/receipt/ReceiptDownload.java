package dev.fenceline.admin.receipt;

import dev.fenceline.client.delivery.Delivery;
import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.EffectConsumer;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.internal.NettyClients;
import dev.fenceline.client.stream.BoundedStream;
import dev.fenceline.client.stream.VerifiedBlock;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Restore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/** Extends a {@link ReceiptFile} from the group's verified stream. */
public final class ReceiptDownload {
  private final ReceiptFile file;
  private final EffectConsumer consumer;
  private final Duration timeout;

  private ReceiptDownload(ReceiptFile file, EffectConsumer consumer, Duration timeout) {
    this.file = file;
    this.consumer = consumer;
    this.timeout = timeout;
  }

  /**
   * Saves the receipts up to the group's head, and returns a summary. {@code timeout} applies to
   * each page, and to the wait for another command that saves them.
   */
  public static String saveReceipts(
      ClusterDirectory directory, Principal principal, int group, Duration timeout)
      throws IOException, InterruptedException {
    return saveReceipts(directory, principal, group, directory.getRoot(), timeout);
  }

  /** Saves into the receipts directory under {@code outputRoot}. */
  public static String saveReceipts(
      ClusterDirectory directory, Principal principal, int group, Path outputRoot, Duration timeout)
      throws IOException, InterruptedException {
    var file = new ReceiptFile(directory.getBundle(outputRoot), group);
    try (var _ = file.acquireLock(timeout);
        EffectConsumer consumer = NettyClients.openConsumer(directory, principal, _ -> {})) {
      Position head = consumer.readCertifiedHead(group, timeout).join();
      return new ReceiptDownload(file, consumer, timeout)
          .saveThrough(file.prepareAppending(), head);
    }
  }

  /**
   * Saves the receipts again from the first gap after {@code afterSequence}, such as a damaged
   * line. It saves nothing if the replicas have pruned that block.
   */
  static void fillGap(ClusterDirectory directory, int group, long afterSequence, Duration timeout)
      throws IOException, InterruptedException {
    var file = new ReceiptFile(directory, group);
    try (var _ = file.acquireLock(timeout);
        EffectConsumer consumer =
            NettyClients.openConsumer(directory, Principal.OPERATOR, _ -> {})) {
      var lastSequence = new AtomicLong(afterSequence);
      file.visitReceipts(
          saved -> {
            long sequence = saved.receipt().getSequence();
            lastSequence.compareAndSet(sequence - 1, sequence);
          });
      Position head = consumer.readCertifiedHead(group, timeout).join();
      if (lastSequence.get() < head.getSequence()) {
        BoundedStream.deliverThrough(
            consumer,
            new Position(group, lastSequence.get(), head.getEpoch(), ""),
            head,
            timeout,
            new ReceiptDownload(file, consumer, timeout)::saveDelivery);
      }
    } catch (CompletionException exception) {
      if (!(exception.getCause() instanceof DeliveryException failure)
          || failure.getResumePosition().isEmpty()) {
        throw exception;
      }
    }
  }

  /**
   * Returns the cut of the restore that has discarded {@code saved}. The new history's blocks from
   * there to {@code resumed} belong to the chain too.
   */
  private Position findCut(Position saved, Position resumed, Position head) throws IOException {
    AtomicReference<Receipt> last = new AtomicReference<>(Receipt.getDefaultInstance());
    BoundedStream.deliverThrough(
        consumer,
        resumed,
        head,
        timeout,
        delivery ->
            delivery
                .blocks()
                .forEach(block -> last.set(((VerifiedBlock) block).block().receipt())));
    Restore loss =
        Restores.findLoss(
            Objects.requireNonNull(last.get()), saved.getEpoch(), saved.getSequence());
    return loss == null
        ? resumed
        : new Position(
            saved.getGroup(),
            loss.getKeptSequence(),
            loss.getRestartEpoch(),
            Digests.formatHex(loss.getKeptReceiptHash()));
  }

  private String saveThrough(Position start, Position head) throws IOException {
    try {
      Position end =
          BoundedStream.deliverThrough(consumer, start, head, timeout, this::saveDelivery);
      return "%s has the receipts through sequence=%d."
          .formatted(file.getPath(), end.getSequence());
    } catch (CompletionException exception) {
      if (!(exception.getCause() instanceof DeliveryException failure)
          || failure.getResumePosition().isEmpty()) {
        throw exception;
      }
      Position resumed = failure.getResumePosition().orElseThrow();
      if (failure.getCode() == DeliveryException.Code.COMMITS_LOST) {
        return saveThrough(findCut(start, resumed, head), head);
      }
      String summary = saveThrough(resumed, head);
      return file.hasSavedChild(resumed.getSequence())
          ? summary
          : summary
              + " It has a gap of pruned blocks, through sequence=%d."
                  .formatted(resumed.getSequence());
    }
  }

  private void saveDelivery(Delivery delivery) throws IOException {
    file.appendReceipts(
        delivery.blocks().stream()
            .map(block -> ((VerifiedBlock) block).block().receiptBytes())
            .toList());
  }
}
