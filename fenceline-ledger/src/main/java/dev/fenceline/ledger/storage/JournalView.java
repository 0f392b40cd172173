package dev.fenceline.ledger.storage;

import dev.fenceline.protocol.wire.LedgerEntry;
import dev.fenceline.protocol.wire.LedgerRecordPage;
import dev.fenceline.protocol.wire.LedgerRecordQuery;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

/** The durable entries of a journal at one point. */
public record JournalView(List<Path> segments, long lastSegmentSize, long firstRetainedSequence) {
  private static final int PAGE_BYTES = 512 << 10;

  /** Throws {@link NoSuchFileException} if retention has removed a segment of this view. */
  public LedgerRecordPage readPage(LedgerRecordQuery query) throws IOException {
    LedgerRecordPage.Builder page =
        LedgerRecordPage.newBuilder()
            .setFirstRetainedSequence(firstRetainedSequence)
            .setNextSequence(query.getFromSequence());
    long byteCount = 0;
    for (Path segment : segments) {
      try (FileChannel channel = FileChannel.open(segment)) {
        long size = segment.equals(segments.getLast()) ? lastSegmentSize : channel.size();
        for (long offset = 0; offset < size; ) {
          JournalRecord record = JournalRecord.readPrefix(channel, offset);
          offset = record.getEndOffset();
          // Outage entries repeat a sequence, so a page ends only where the sequence advances.
          if (byteCount >= PAGE_BYTES && record.sequence() >= page.getNextSequence()) {
            return page.setHasMore(true).build();
          }
          if (record.sequence() >= query.getFromSequence()
              && record.deliveredAtMicros() >= query.getFromTimeUs()) {
            LedgerEntry entry = record.readEntry(channel, !query.getOmitResults());
            if (query.getOmitResults()) {
              entry = entry.toBuilder().clearProof().build();
            }
            page.addEntries(entry).setNextSequence(record.sequence() + 1);
            byteCount += entry.getSerializedSize();
          }
        }
      }
    }
    return page.build();
  }
}
