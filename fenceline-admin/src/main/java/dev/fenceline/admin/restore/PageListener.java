package dev.fenceline.admin.restore;

import dev.fenceline.admin.restore.RecoveryAccess.Page;
import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.client.stream.StreamListener;
import dev.fenceline.client.stream.StreamPosition;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Turns the first answer of a stream into a {@link Page}. */
public final class PageListener implements StreamListener {
  private final CompletableFuture<Page> page = new CompletableFuture<>();
  private final long afterSequence;

  public PageListener(long afterSequence) {
    this.afterSequence = afterSequence;
  }

  public CompletableFuture<Page> getPage() {
    return page;
  }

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
}
