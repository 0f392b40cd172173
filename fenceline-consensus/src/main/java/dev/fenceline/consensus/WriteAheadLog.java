package dev.fenceline.consensus;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;

/**
 * A replica's durable record of blocks, certificates and epochs. After a crash it holds a prefix of
 * the appended records that includes every synced one, unless {@link #mayHaveLostRecords}.
 */
public interface WriteAheadLog {
  /** Receives the records of a replay. */
  interface Visitor {
    void visitRecord(long position, ByteString record);
  }

  /** Visits the retained records in order; after damage, those before it. Called once, first. */
  void replay(Visitor visitor);

  /**
   * Returns whether the log was found empty (never formatted) or damaged, or was marked. This
   * survives restarts until it is cleared.
   */
  boolean mayHaveLostRecords();

  /**
   * Returns a value that differs for each log that is ever created, or none if it has no such id.
   */
  ByteString getId();

  /** Durably sets or clears the marker before it returns. */
  void setMayHaveLostRecords(boolean value);

  /** Buffers a record and returns its position. Positions increase. */
  long append(MessageLite record);

  /**
   * Runs {@code onDurable} once every record appended so far is durable. Callbacks run in order,
   * and never inside this call. After a write failure none runs, and the replica stops.
   */
  void sync(Runnable onDurable);

  /** Returns a record, synced or not; null if it is discarded or damaged. */
  @Nullable ByteString read(long position);

  /** Allows the log to delete records before {@code position}. */
  void discardBefore(long position);
}
