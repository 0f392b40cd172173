package dev.fenceline.testkit.history;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Streams one history file. Each {@link IOException} names the file and the line or record. */
public final class HistoryReader implements Closeable {
  private final Path file;
  private final RecordReader records;
  private final HistoryHeader header;
  private @Nullable HistoryRecordBytes nextRecord;
  private long callCount;
  private boolean hasFooter;
  private boolean isComplete;

  public HistoryReader(Path file) throws IOException {
    this.file = file;
    records =
        file.toString().endsWith(BinaryCallWriter.FILE_SUFFIX)
            ? new BinaryRecordReader(file)
            : new JsonRecordReader(file);
    try {
      HistoryRecordBytes first = records.readRecord();
      if (first == null) {
        throw new IOException(file + ": the history has no header");
      }
      header = parseRecord(first, records::parseHeader);
      nextRecord = records.readRecord();
    } catch (IOException exception) {
      records.close();
      throw exception;
    }
  }

  public HistoryHeader getHeader() {
    return header;
  }

  /** Returns the next call, or null at the end. A truncated last call is skipped. */
  public @Nullable Call readCall() throws IOException {
    HistoryRecordBytes entry = readCallRecord();
    return entry == null ? null : parseCall(entry);
  }

  /** Like {@link #readCall}, but leaves {@link #parseCall} to the caller. */
  public @Nullable HistoryRecordBytes readCallRecord() throws IOException {
    HistoryRecordBytes entry = nextRecord;
    if (entry == null) {
      return null;
    }
    nextRecord = records.readRecord();
    if (nextRecord == null) {
      OptionalLong footerCount = parseRecord(entry, records::parseFooter);
      if (footerCount.isPresent()) {
        hasFooter = true;
        isComplete = footerCount.getAsLong() == callCount;
        return null;
      }
    }
    callCount++;
    return entry;
  }

  /** Thread-safe. */
  public Call parseCall(HistoryRecordBytes entry) throws IOException {
    return parseRecord(entry, records::parseCall);
  }

  /** Returns true only for a launch, without parsing it. Thread-safe. */
  public boolean isLaunch(HistoryRecordBytes entry) {
    return records.isLaunch(entry.content());
  }

  /** After the last call: returns whether the file ends with a footer. */
  public boolean hasFooter() {
    return hasFooter;
  }

  /** After the last call: returns whether a footer confirms that no call is missing. */
  public boolean isComplete() {
    return isComplete;
  }

  /** Returns an error that names the file and the position of {@code entry}. Thread-safe. */
  public IOException createError(HistoryRecordBytes entry, IllegalArgumentException cause) {
    return new IOException(
        "%s, %s %d: %s"
            .formatted(file, records.getRecordNoun(), entry.number(), cause.getMessage()),
        cause);
  }

  @Override
  public void close() throws IOException {
    records.close();
  }

  private <T> T parseRecord(HistoryRecordBytes entry, Function<byte[], T> parser)
      throws IOException {
    try {
      return parser.apply(entry.content());
    } catch (IllegalArgumentException exception) {
      throw createError(entry, exception);
    }
  }
}
