package dev.fenceline.server.storage.log;

import dev.fenceline.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens a log after any kind of stop: repairs a torn tail, and replaces a damaged log. */
final class LogRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogRecovery.class);
  private static final int SCAN_BYTES = 1 << 20;

  /** A log whose records are durable up to {@code endPosition}, with no valid header after it. */
  record RecoveredLog(Segments segments, long endPosition) {}

  private final Segments segments;
  private final RecordCodec codec;

  private LogRecovery(Segments segments) {
    this.segments = segments;
    codec = new RecordCodec(segments.getManifest().salt());
  }

  static RecoveredLog recoverLog(Path directory, int segmentBytes) throws IOException {
    if (!DurableFiles.isPresent(directory)) {
      LOGGER.warn("log {} is missing; this replica rejoins from its peers", directory);
      Segments.createLog(directory, segmentBytes, true);
    }
    try {
      return openLog(directory);
    } catch (DamagedLogException exception) {
      Path damaged = DurableFiles.setAside(directory);
      LOGGER.error(
          "log {} is damaged: {}; moved it to {}, and this replica rejoins from its peers",
          directory,
          exception.getMessage(),
          damaged);
      Segments.createLog(directory, segmentBytes, true);
      copyValidPrefix(damaged, directory);
      return openLog(directory);
    }
  }

  private static RecoveredLog openLog(Path directory) throws IOException {
    Segments segments = new Segments(directory);
    try {
      return new RecoveredLog(segments, new LogRecovery(segments).repairTail());
    } catch (IOException | RuntimeException exception) {
      segments.close();
      throw exception;
    }
  }

  private long repairTail() throws IOException {
    segments.checkSegments();
    LogManifest manifest = segments.getManifest();
    long endPosition = codec.visitRecords(segments, manifest.startPosition(), (_, _) -> {});
    long syncedPosition = Math.max(manifest.startPosition(), segments.readSyncMark());
    Map<Long, RecordCodec.Header> laterHeaders =
        codec.findHeaders(segments, endPosition, manifest.allocatedPosition());
    for (RecordCodec.Header header : laterHeaders.values()) {
      syncedPosition = Math.max(syncedPosition, header.durablePosition());
    }
    if (syncedPosition > endPosition) {
      throw new DamagedLogException(
          "the record at position=%d is invalid, but the log was synced up to position=%d"
              .formatted(endPosition, syncedPosition));
    }
    if (!laterHeaders.isEmpty()) {
      LOGGER.warn(
          "the log ends with an incomplete write at position={}; dropping {} records that are not"
              + " known as synced",
          endPosition,
          laterHeaders.size());
    }
    // A surviving part of the torn write must not join the records that are appended next.
    for (long position : laterHeaders.keySet()) {
      segments.writeBytes(position, ByteBuffer.allocate(RecordCodec.HEADER_BYTES));
    }
    rewriteRange(syncedPosition, endPosition);
    segments.syncRange(syncedPosition, manifest.allocatedPosition());
    segments.writeSyncMark(endPosition);
    segments.persistSyncMark();
    return endPosition;
  }

  /** After a failed sync Linux keeps unwritten pages as clean, and a second sync skips them. */
  private void rewriteRange(long fromPosition, long toPosition) throws IOException {
    for (long start = fromPosition; start < toPosition; start += SCAN_BYTES) {
      ByteBuffer bytes = ByteBuffer.allocate((int) Math.min(SCAN_BYTES, toPosition - start));
      segments.readBytes(start, bytes);
      segments.writeBytes(start, bytes.flip());
    }
  }

  private static void copyValidPrefix(Path damaged, Path directory) throws IOException {
    try (LogReader reader = new LogReader(damaged)) {
      reader.copyRecords(directory);
    } catch (DamagedLogException exception) {
      LOGGER.debug("no record of {} is readable: {}", damaged, exception.getMessage());
    }
  }
}
