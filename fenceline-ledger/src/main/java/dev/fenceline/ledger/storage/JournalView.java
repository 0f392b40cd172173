package dev.fenceline.ledger.storage;

import com.google.protobuf.ByteString;
import dev.fenceline.client.ledger.CommandPacker;
import dev.fenceline.client.stream.AppliedCursor;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.ledger.state.GroupState;
import dev.fenceline.protocol.Fragments;
import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.CommandRefusal;
import dev.fenceline.protocol.wire.LedgerEntry;
import dev.fenceline.protocol.wire.LedgerRecordPage;
import dev.fenceline.protocol.wire.LedgerRecordQuery;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The durable entries of a journal at one point. It follows the group's current history: of the
 * blocks that a restore has replaced, it keeps only the refusals, skipped commands and outages.
 */
public record JournalView(
    List<Segment> segments, long firstRetainedSequence, boolean isPrefixLost) {
  /**
   * The synced part of a segment.
   *
   * @param maxSequence later generations replace the blocks after it
   */
  public record Segment(Path file, long maxSize, long firstSequence, long maxSequence) {}

  /** A larger entry is sent in fragments, so a page stays within a frame's limit on values. */
  private static final int PAGE_BYTES = 512 << 10;

  /** Throws {@link NoSuchFileException} if retention has removed a segment of this view. */
  public LedgerRecordPage readPage(LedgerRecordQuery query) throws IOException {
    LedgerRecordPage.Builder page = readEntries(query);
    if (page.getEntriesCount() > 0 && page.getEntries(0).getSerializedSize() > PAGE_BYTES) {
      byte[] entry = page.getEntries(0).toByteArray();
      page.removeEntries(0)
          .setEntryFragment(Fragments.createFragment(entry, query.getFragmentOffset()));
    }
    return page.build();
  }

  private LedgerRecordPage.Builder readEntries(LedgerRecordQuery query) throws IOException {
    LedgerRecordPage.Builder page =
        LedgerRecordPage.newBuilder()
            .setFirstRetainedSequence(firstRetainedSequence)
            .setIsPrefixLost(isPrefixLost)
            .setNextSequence(query.getFromSequence());
    long byteCount = 0;
    long lastSequence = -1;
    int entryIndex = 0;
    for (Segment segment : segments) {
      try (FileChannel channel = FileChannel.open(segment.file())) {
        long previousSequence = segment.firstSequence() - 1;
        for (long offset = 0, size = Math.min(segment.maxSize(), channel.size()); offset < size; ) {
          JournalRecord record = JournalRecord.readPrefix(channel, offset);
          offset = record.getEndOffset();
          long sequence = Math.min(record.sequence(), segment.maxSequence());
          boolean hasKeptBlocks = previousSequence < segment.maxSequence();
          previousSequence = record.sequence();
          if (sequence < query.getFromSequence()
              || record.deliveredAtMicros() < query.getFromTimeUs()) {
            continue;
          }
          // Outages, and all entries that a restore has replaced, repeat a sequence.
          entryIndex = sequence == lastSequence ? entryIndex + 1 : 0;
          lastSequence = sequence;
          if (sequence == query.getFromSequence() && entryIndex < query.getEntryIndex()) {
            continue;
          }
          if (byteCount >= PAGE_BYTES) {
            return endPageBefore(page, sequence, entryIndex);
          }
          LedgerEntry entry = record.readEntry(channel, !query.getOmitResults());
          if (sequence < record.sequence()) {
            entry = removeReplacedBlocks(entry, segment, hasKeptBlocks);
          }
          entry = selectFields(entry, query);
          if (byteCount > 0 && entry.getSerializedSize() > PAGE_BYTES) {
            return endPageBefore(page, sequence, entryIndex);
          }
          if (sequence == record.sequence() || hasContent(entry)) {
            page.addEntries(entry).setNextSequence(sequence + 1);
            byteCount += entry.getSerializedSize();
          }
        }
        if (previousSequence < segment.maxSequence() && !segment.equals(segments.getLast())) {
          throw new IOException(
              "%s ends at sequence=%d, and the blocks from there through sequence=%d are missing"
                  .formatted(segment.file(), previousSequence, segment.maxSequence()));
        }
      } catch (JournalRecord.DamageException exception) {
        throw new IOException(segment.file() + ": " + exception.getMessage(), exception);
      }
    }
    return page;
  }

  private static LedgerRecordPage.Builder endPageBefore(
      LedgerRecordPage.Builder page, long sequence, int entryIndex) {
    if (sequence < page.getNextSequence()) {
      page.setNextSequence(sequence).setNextEntryIndex(entryIndex);
    }
    return page.setHasMore(true);
  }

  private static LedgerEntry selectFields(LedgerEntry entry, LedgerRecordQuery query) {
    if (query.getOmitResults()) {
      return entry.toBuilder().clearProof().clearPosition().build();
    }
    return query.getIncludeBlocks()
        ? entry
        : entry.toBuilder()
            .clearBlocks()
            .clearResults()
            .addAllResults(GroupState.listAppliedResults(entry))
            .build();
  }

  private static boolean hasContent(LedgerEntry entry) {
    return entry.getResultsCount() + entry.getBlocksCount() + entry.getRefusalsCount() > 0
        || entry.getPackedRefusals().size() + entry.getPackedSkippedCommands().size() > 0
        || entry.hasOutage()
        || entry.hasRecovery();
  }

  private LedgerEntry removeReplacedBlocks(
      LedgerEntry entry, Segment segment, boolean hasKeptBlocks) throws IOException {
    long maxSequence = segment.maxSequence();
    int keptCount =
        Math.clamp(
            entry.getBlocksCount() - (entry.getSequence() - maxSequence),
            0,
            entry.getBlocksCount());
    LedgerEntry kept =
        entry.toBuilder()
            .setSequence(maxSequence)
            .clearProof()
            .clearPosition()
            .clearBranchIdPrefixes()
            .clearResults()
            .clearBlocks()
            .addAllBlocks(entry.getBlocksList().subList(0, keptCount))
            .addAllResults(hasKeptBlocks ? listKeptResults(entry, segment) : List.of())
            .build();
    int firstIndex =
        Math.max(entry.getRepeatedBranchCount(), GroupState.listAppliedResults(kept).size());
    return kept.toBuilder()
        .setPackedSkippedCommands(packSkippedCommands(entry, firstIndex))
        .build();
  }

  private static ByteString packSkippedCommands(LedgerEntry entry, int firstIndex) {
    var packer = new CommandPacker();
    List<ByteString> results = GroupState.listAppliedResults(entry);
    for (int index = firstIndex; index < results.size(); index++) {
      Applied applied = StreamBlock.parseResult(results.get(index)).getApplied();
      boolean isSkipped = GroupState.isCommandSkipped(entry, applied);
      for (var cursor = new AppliedCursor(applied); isSkipped && cursor.advance(); ) {
        if (cursor.getEffect().getOperation() == EffectCursor.EXTERNAL_COMMAND) {
          packer.addCommand(
              CommandRefusal.newBuilder()
                  .setDecision(applied.getDecision())
                  .setCommitTimestamp(applied.getCommitTimestamp())
                  .setResource(cursor.getEffect().getResource())
                  .setCommand(cursor.getEffect().getText())
                  .build());
        }
      }
    }
    return packer.encodeCommands();
  }

  /** Format 1 has no block boundaries, so the first reinstated result marks the restore's cut. */
  private List<ByteString> listKeptResults(LedgerEntry entry, Segment segment) throws IOException {
    if (entry.getResultsCount() == 0) {
      return List.of();
    }
    var later =
        new JournalView(segments.subList(segments.indexOf(segment) + 1, segments.size()), 0, false);
    Optional<Applied> firstReinstated =
        later.readEntries(LedgerRecordQuery.getDefaultInstance()).getEntriesList().stream()
            .flatMap(laterEntry -> laterEntry.getResultsList().stream())
            .findFirst()
            .map(result -> StreamBlock.parseResult(result).getApplied());
    return entry.getResultsList().stream()
        .takeWhile(
            result -> {
              Applied applied = StreamBlock.parseResult(result).getApplied();
              return firstReinstated
                  .filter(first -> first.getBranchId().equals(applied.getBranchId()))
                  .filter(first -> first.getVersionsList().equals(applied.getVersionsList()))
                  .isEmpty();
            })
        .toList();
  }
}
