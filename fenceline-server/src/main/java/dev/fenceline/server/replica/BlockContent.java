package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import dev.fenceline.consensus.Application;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.wire.BlockPayload;
import dev.fenceline.protocol.wire.SignedBatch;
import java.util.ArrayList;
import java.util.List;

/** A block's verified batches, and the parts that they require. */
record BlockContent(ByteString payload, List<ParsedBatch> batches, List<byte[]> parts)
    implements Application.Content {
  @Override
  public ByteString getPayload() {
    return payload;
  }

  @Override
  public List<ByteString> getAttachments() {
    return parts.stream().map(UnsafeByteOperations::unsafeWrap).toList();
  }

  /** Throws {@link IllegalArgumentException} if the payload or one of its batches is malformed. */
  static List<ParsedBatch> parseBatches(ClusterConfig config, int group, ByteString payload) {
    List<ParsedBatch> batches = new ArrayList<>();
    try {
      for (SignedBatch signed : BlockPayload.parseFrom(payload).getBatchesList()) {
        batches.add(ParsedBatch.parseBatch(config, group, signed));
      }
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalArgumentException("malformed payload: " + exception.getMessage(), exception);
    }
    return batches;
  }
}
