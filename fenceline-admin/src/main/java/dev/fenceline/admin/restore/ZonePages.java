package dev.fenceline.admin.restore;

import dev.fenceline.admin.zone.ZoneTransfer;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.wire.ZoneCopyState;
import dev.fenceline.protocol.wire.ZoneMoveStatus;
import dev.fenceline.protocol.wire.ZonePage;
import dev.fenceline.protocol.wire.ZoneSeal;
import java.io.IOException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Finds the pages of a move for a suspended target: in its backup and record, in the source's
 * state, or as the replies to their export in the source's blocks and record, which a purge leaves
 * alone.
 */
final class ZonePages {
  /** Receives consecutive pages. */
  interface PageVisitor {
    void visitPage(ZonePage page) throws IOException;
  }

  private final RecoverySources sources;
  private final ZoneMove move;

  ZonePages(RecoverySources sources, ZoneMove move) {
    this.sources = sources;
    this.move = move;
  }

  /** Returns the default instance if {@code group} is excluded. */
  ZoneCopyState readCopy(int group) throws IOException {
    return sources
        .readZoneCopies(group)
        .getOrDefault(move.id(), ZoneCopyState.getDefaultInstance());
  }

  /** Returns whether the target has, or can get, every page of {@code seal}. */
  boolean isComplete(ZoneSeal seal) throws IOException {
    CertifiedChain chain = sources.chains.get(move.target());
    long pageCount =
        Math.max(
            readCopy(move.target()).getPageCount(),
            chain == null ? 0 : chain.getImportedPageCount(move.id()));
    if (pageCount >= seal.getPageCount()) {
      return true;
    }
    // A target that has resumed without the zone, or has got it again, must not get older pages.
    return chain != null
        && !hasLaterImport()
        && (isStoredInSource(seal)
            || visitExportedPages(pageCount, _ -> {}) >= seal.getPageCount());
  }

  private boolean hasLaterImport() throws IOException {
    Map<Integer, ZoneCopyState> copies = sources.readZoneCopies(move.target());
    return sources.session.getLog().listZoneMoves().stream()
        .filter(
            later ->
                later.id() > move.id()
                    && later.target() == move.target()
                    && later.state() == ZoneMove.State.COMPLETED
                    && later.overlapsSelector(move.selector()))
        .anyMatch(
            later ->
                copies.getOrDefault(later.id(), ZoneCopyState.getDefaultInstance()).getPageCount()
                    > 0);
  }

  boolean isStoredInSource(ZoneSeal seal) throws IOException {
    ZoneCopyState source = readCopy(move.source());
    return !source.getArePagesDeleted() && source.getPageCount() >= seal.getPageCount();
  }

  /** Visits the pages from {@code firstIndex} on, and returns the index of the first absent one. */
  long visitExportedPages(long firstIndex, PageVisitor visitor) throws IOException {
    // The exports of one round can be ordered in any way.
    NavigableMap<Long, ZonePage> pendingPages = new TreeMap<>();
    long[] nextIndex = {firstIndex};
    if (sources.heads.containsKey(move.source())) {
      sources.visitResults(
          move.source(),
          (_, result) -> {
            ZoneMoveStatus status = result.getZoneMove();
            long index = status.getExportedPage().getIndex();
            if (status.getMoveId() == move.id()
                && status.hasExportedPage()
                && index >= nextIndex[0]
                && index < nextIndex[0] + ZoneTransfer.MAX_PAGES_PER_ROUND) {
              pendingPages.put(index, status.getExportedPage());
            }
            while (pendingPages.containsKey(nextIndex[0])) {
              visitor.visitPage(Objects.requireNonNull(pendingPages.remove(nextIndex[0]++)));
            }
          });
    }
    return nextIndex[0];
  }
}
