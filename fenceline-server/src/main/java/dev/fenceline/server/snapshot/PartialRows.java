package dev.fenceline.server.snapshot;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.wire.Fragment;
import java.util.HashMap;
import java.util.Map;

/** Joins the verified fragments of rows. Each arrives once, in any order. */
final class PartialRows {
  private static final class Row {
    final byte[] value;
    int receivedBytes;

    Row(int totalBytes) {
      value = new byte[totalBytes];
    }
  }

  private final Map<ByteString, Row> rows = new HashMap<>();

  /** Writes the row if {@code fragment} completes it. */
  void addFragment(ByteString key, Fragment fragment, ScopedWriter writer) {
    Row row = rows.computeIfAbsent(key, _ -> new Row(fragment.getTotalBytes()));
    fragment.getData().copyTo(row.value, fragment.getOffset());
    row.receivedBytes += fragment.getData().size();
    if (row.receivedBytes == row.value.length) {
      rows.remove(key);
      writer.put(key.toByteArray(), row.value);
    }
  }
}
