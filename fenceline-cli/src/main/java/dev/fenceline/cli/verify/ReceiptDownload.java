package dev.fenceline.cli.verify;

import dev.fenceline.client.delivery.Delivery;
import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.EffectConsumer;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.internal.NettyClients;
import dev.fenceline.client.stream.BoundedStream;
import dev.fenceline.client.stream.VerifiedBlock;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletionException;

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
    var file = new ReceiptFile(directory, group);
    try (var _ = file.acquireLock(timeout);
        EffectConsumer consumer = NettyClients.openConsumer(directory, principal, _ -> {})) {
      Position head = consumer.readHead(group, timeout).join();
      return new ReceiptDownload(file, consumer, timeout)
          .saveThrough(file.prepareAppending(), head);
    }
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
        file.truncateAfter(resumed.getSequence());
        return saveThrough(resumed, head);
      }
      return saveThrough(resumed, head)
          + " It has a gap of pruned blocks, through sequence=%d.".formatted(resumed.getSequence());
    }
  }

  private void saveDelivery(Delivery delivery) throws IOException {
    file.appendReceipts(
        delivery.blocks().stream()
            .map(block -> ((VerifiedBlock) block).block().receiptBytes())
            .toList());
  }
}
