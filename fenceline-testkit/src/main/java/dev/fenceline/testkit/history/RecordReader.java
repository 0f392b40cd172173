package dev.fenceline.testkit.history;

import java.io.Closeable;
import java.io.IOException;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Splits a history of one format into records, and parses them. The parsing methods are
 * thread-safe, and throw {@link IllegalArgumentException} if a record is malformed.
 */
interface RecordReader extends Closeable {
  /** Returns the next record, or null at the end. It omits a truncated last record. */
  @Nullable HistoryRecordBytes readRecord() throws IOException;

  HistoryHeader parseHeader(byte[] content);

  Call parseCall(byte[] content);

  /** Returns a footer's call count; empty for any other record. */
  OptionalLong parseFooter(byte[] content);

  /** Returns true only for a launch, without parsing it. */
  boolean isLaunch(byte[] content);

  /** Returns the format's word for a record, for error messages. */
  String getRecordNoun();
}
