package dev.fenceline.server.replica;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.runtime.TokenBucket;
import dev.fenceline.protocol.wire.ErrorCode;
import java.util.HashMap;
import java.util.Map;

/**
 * Paces the senders whose commits read many lease pages inside blocks, because no launch has just
 * read them. See journal/page-loads.md.
 */
final class PageLoadDebts {

  /** Fewer pages for one sender delay a block by some tens of milliseconds, and cost nothing. */
  private static final int MIN_PAGE_COUNT = 512;

  /** A sender may commit at once what its paced launches have read in this time. */
  private static final int BURST_SECONDS = 10;

  private final Scheduler scheduler;
  private final long pagesPerSecond;
  private final Map<Principal, TokenBucket> pagesBySender = new HashMap<>();

  PageLoadDebts(Scheduler scheduler, long pagesPerSecond) {
    this.scheduler = scheduler;
    this.pagesPerSecond = pagesPerSecond;
  }

  /** Records the pages that one block has read for {@code sender}. */
  void recordLoads(Principal sender, long pageCount) {
    if (pageCount >= MIN_PAGE_COUNT) {
      pagesBySender
          .computeIfAbsent(
              sender,
              _ ->
                  new TokenBucket(
                      scheduler, (double) pagesPerSecond, (double) pagesPerSecond * BURST_SECONDS))
          .takeTokens(Math.toIntExact(pageCount));
    }
  }

  void checkSender(Principal sender) throws RefusalException {
    TokenBucket pages = pagesBySender.get(sender);
    if (pages != null && !pages.hasTokens(0)) {
      throw new RefusalException(
          ErrorCode.RESOURCE_EXHAUSTED,
          "the commits of %s have read lease pages faster than page_load_rate=%d"
              .formatted(sender, pagesPerSecond));
    }
  }
}
