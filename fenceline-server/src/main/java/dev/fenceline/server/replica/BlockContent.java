package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import dev.fenceline.consensus.Application;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.wire.BlockPayload;
import dev.fenceline.protocol.wire.GroupConfig;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A block's verified batches, the parts that they require, and its configuration if it has one. */
record BlockContent(
    ByteString payload,
    Batches batches,
    List<byte[]> parts,
    @Nullable GroupConfig config,
    RulesVersion rules,
    long restartEpoch)
    implements Application.Content {
  /** A block's batches, which may have to be parsed again. */
  interface Batches {
    List<ParsedBatch> listBatches();

    default void releaseBatches() {}
  }

  private static final Parser<BlockPayload> PARSER =
      DiscardUnknownFieldsParser.wrap(BlockPayload.parser());

  @Override
  public ByteString getPayload() {
    return payload;
  }

  @Override
  public List<ByteString> getAttachments() {
    List<ByteString> attachments = new ArrayList<>(parts.size());
    for (byte[] part : parts) {
      attachments.add(UnsafeByteOperations.unsafeWrap(part));
    }
    return attachments;
  }

  /** Throws {@link IllegalArgumentException} if the payload is malformed. */
  static BlockPayload parsePayload(ByteString payload) {
    try {
      return PARSER.parseFrom(payload);
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalArgumentException("malformed payload: " + exception.getMessage(), exception);
    }
  }

  /**
   * Parses a certified block's batches. Throws {@link IllegalArgumentException} if one is
   * malformed.
   */
  static List<ParsedBatch> parseBatches(ClusterConfig config, int group, BlockPayload payload) {
    return payload.getBatchesList().stream()
        .map(signed -> ParsedBatch.parseCertifiedBatch(config, group, signed))
        .toList();
  }
}
