package dev.fenceline.cli.verify;

import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.EffectConsumer;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.Subscription;
import dev.fenceline.client.internal.NettyClients;
import dev.fenceline.client.stream.VerifiedBlock;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;

/** Extends a {@link ReceiptFile} from the group's verified stream. */
public final class ReceiptDownload {
  private final ReceiptFile file;
  private final EffectConsumer consumer;
  private final Duration timeout;
  private final AtomicLong savedSequence = new AtomicLong();
  private String gapDescription = "";

  private ReceiptDownload(ReceiptFile file, EffectConsumer consumer, Duration timeout) {
    this.file = file;
    this.consumer = consumer;
    this.timeout = timeout;
  }

  /**
   * Saves the receipts up to the group's head, and returns a summary. {@code timeout} applies to
   * each page.
   */
  public static String saveReceipts(
      ClusterDirectory directory, Principal principal, int group, Duration timeout)
      throws IOException, InterruptedException {
    var file = new ReceiptFile(directory, group);
    try (EffectConsumer consumer = NettyClients.openConsumer(directory, principal, _ -> {})) {
      long headSequence = consumer.readHead(group, timeout).join().getSequence();
      var download = new ReceiptDownload(file, consumer, timeout);
      download.saveThrough(file.prepareAppending(), headSequence);
      return "%s has the receipts through sequence=%d.%s"
          .formatted(file.getPath(), headSequence, download.gapDescription);
    }
  }

  private void saveThrough(Position start, long headSequence)
      throws IOException, InterruptedException {
    if (start.getSequence() == headSequence) {
      return;
    }
    try {
      streamReceipts(start, headSequence);
    } catch (ExecutionException exception) {
      if (!(exception.getCause() instanceof DeliveryException failure)
          || failure.getResumePosition().isEmpty()) {
        throw new IOException(exception.getCause());
      }
      Position resumed = failure.getResumePosition().orElseThrow();
      if (failure.getCode() == DeliveryException.Code.COMMITS_LOST) {
        file.truncateAfter(resumed.getSequence());
      } else {
        gapDescription +=
            " It lacks the pruned sequences %d to %d."
                .formatted(start.getSequence() + 1, resumed.getSequence());
      }
      saveThrough(resumed, headSequence);
    }
  }

  private void streamReceipts(Position start, long headSequence)
      throws IOException, InterruptedException, ExecutionException {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    Subscription subscription =
        consumer.subscribe(
            start,
            delivery -> {
              file.appendReceipts(
                  delivery.blocks().stream()
                      .map(block -> ((VerifiedBlock) block).block().receiptBytes())
                      .toList());
              savedSequence.set(delivery.position().getSequence());
              if (savedSequence.get() >= headSequence) {
                completion.complete(null);
              }
            });
    CompletableFuture<?> end = CompletableFuture.anyOf(completion, subscription.getTermination());
    for (long sequence = savedSequence.get(); ; sequence = savedSequence.get()) {
      try {
        end.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
        return;
      } catch (TimeoutException exception) {
        if (savedSequence.get() == sequence) {
          throw new IOException(
              "group=%d sent no block for %d ms".formatted(start.getGroup(), timeout.toMillis()),
              exception);
        }
      }
    }
  }
}
