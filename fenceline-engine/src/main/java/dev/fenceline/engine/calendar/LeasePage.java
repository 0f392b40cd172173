package dev.fenceline.engine.calendar;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.RowCache;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;

/** One row of a calendar: the leases whose end is in {@code [lowestEnd, highestEnd]}. */
final class LeasePage extends RowCache.Entry {
  static final int CAPACITY = 64;

  private static final int OVERHEAD_BYTES = 160;

  final long highestEnd;
  long lowestEnd;
  LeaseList leases;
  boolean isDeleted;

  private final Calendar calendar;

  LeasePage(Calendar calendar, long lowestEnd, long highestEnd, LeaseList leases) {
    this.calendar = calendar;
    this.lowestEnd = lowestEnd;
    this.highestEnd = highestEnd;
    this.leases = leases;
  }

  static LeasePage decodePage(Calendar calendar, byte[] key, byte[] row) {
    long highestEnd = ByteBuffer.wrap(key).getLong(key.length - Long.BYTES) ^ Long.MIN_VALUE;
    CodedInputStream input = CodedInputStream.newInstance(row);
    try {
      long lowestEnd = input.readSInt64();
      return new LeasePage(calendar, lowestEnd, highestEnd, LeaseList.readLeases(input, row));
    } catch (IOException exception) {
      throw new UncheckedIOException("a lease page of the replicated state is corrupt", exception);
    }
  }

  int getByteCount() {
    return OVERHEAD_BYTES + leases.getByteCount();
  }

  @Override
  protected Consumer<Checkpoint.Writer> captureRow() {
    if (isDeleted) {
      return writer -> writer.delete(calendar.createPageKey(highestEnd));
    }
    long capturedLowestEnd = lowestEnd;
    LeaseList snapshot = leases.createSnapshot();
    return writer ->
        writer.put(calendar.createPageKey(highestEnd), encodePage(capturedLowestEnd, snapshot));
  }

  @Override
  protected boolean tryEvict() {
    if (!isDeleted) {
      calendar.forgetPage(this);
    }
    return true;
  }

  private static byte[] encodePage(long lowestEnd, LeaseList leases) {
    byte[] buffer = new byte[10 + leases.getMaximumEncodedLength()];
    CodedOutputStream output = CodedOutputStream.newInstance(buffer);
    try {
      output.writeSInt64NoTag(lowestEnd);
      leases.writeLeases(output);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return Arrays.copyOf(buffer, output.getTotalBytesWritten());
  }
}
