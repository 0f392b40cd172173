package dev.fenceline.client.internal.query;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.client.delivery.SnapshotCursor;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.crypto.Checksums;
import dev.fenceline.protocol.wire.ScanPosition;
import java.nio.charset.StandardCharsets;
import java.util.Base64;

/**
 * Where a query of a snapshot continues. It holds all state of the query, so any client can use it.
 * Replicas check the timestamp and the grants, so a forged token reveals nothing.
 *
 * @param segmentChecksum detects a membership change that has shifted the segments
 * @param checksum detects a damaged token, and one of another query
 */
record PageToken(
    SnapshotCursor cursor,
    int shardMapVersion,
    int segmentIndex,
    ScanPosition start,
    int segmentChecksum,
    int checksum) {
  private static final int FIELD_COUNT = 6;

  /** {@code queryBytes} describes the selection and the parameters. */
  static PageToken createToken(
      SnapshotCursor cursor,
      int shardMapVersion,
      int segmentIndex,
      ScanPosition start,
      int segmentChecksum,
      ByteString queryBytes) {
    ByteString fields =
        ByteString.copyFromUtf8(
            cursor + " " + shardMapVersion + " " + segmentIndex + " " + segmentChecksum);
    int checksum = computeChecksum(fields.concat(start.toByteString()).concat(queryBytes));
    return new PageToken(cursor, shardMapVersion, segmentIndex, start, segmentChecksum, checksum);
  }

  static int computeChecksum(ByteString bytes) {
    return Checksums.computeCrc32c(bytes.asReadOnlyByteBuffer());
  }

  boolean isOfQuery(ByteString queryBytes) {
    return equals(
        createToken(cursor, shardMapVersion, segmentIndex, start, segmentChecksum, queryBytes));
  }

  static PageToken parseText(String text) {
    try {
      String[] fields = text.split("\\.", -1);
      if (fields.length != FIELD_COUNT) {
        throw new IllegalArgumentException("field count=" + fields.length);
      }
      Base64.Decoder decoder = Base64.getUrlDecoder();
      return new PageToken(
          SnapshotCursor.parseText(new String(decoder.decode(fields[0]), StandardCharsets.UTF_8)),
          Integer.parseUnsignedInt(fields[5]) & Integer.MAX_VALUE,
          Integer.parseInt(fields[1]),
          ScanPosition.parseFrom(decoder.decode(fields[2])),
          Integer.parseUnsignedInt(fields[3]),
          Integer.parseUnsignedInt(fields[4]));
    } catch (IllegalArgumentException | InvalidProtocolBufferException exception) {
      throw new IllegalArgumentException(
          "page token " + Names.quote(text) + " is not the next_page_token of a page", exception);
    }
  }

  String formatText() {
    Base64.Encoder encoder = Base64.getUrlEncoder().withoutPadding();
    return String.join(
        ".",
        encoder.encodeToString(cursor.toString().getBytes(StandardCharsets.UTF_8)),
        Integer.toString(segmentIndex),
        encoder.encodeToString(start.toByteArray()),
        Integer.toUnsignedString(segmentChecksum),
        Integer.toUnsignedString(checksum),
        Integer.toString(shardMapVersion));
  }
}
