package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.crypto.ByteStrings;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.BlockPayload;
import dev.fenceline.protocol.wire.SignedBatch;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Parses batches and block payloads. While a prepared frame is handled, it returns the results that
 * {@link InputPreparer} has computed for the same input. Each parse method throws {@link
 * IllegalArgumentException} if its input is malformed.
 */
final class InputParser {
  /** A block's payload, and what it holds. */
  record ParsedPayload(ByteString bytes, BlockPayload message, List<ParsedBatch> batches) {}

  /** The results for one frame. */
  static final class Prepared {

    @Nullable ParsedBatch batch;
    @Nullable ParsedPayload payload;
  }

  private final ClusterConfig config;
  private final int group;
  private @Nullable Prepared prepared;

  InputParser(Environment environment) {
    this.config = environment.config();
    this.group = environment.keyring().getPrincipal().group();
  }

  void runWithPrepared(Prepared results, Runnable frameHandler) {
    prepared = results;
    try {
      frameHandler.run();
    } finally {
      prepared = null;
    }
  }

  ParsedBatch parseBatch(SignedBatch signed) {
    ParsedBatch parsed = prepared == null ? null : prepared.batch;
    return parsed != null && parsed.signed().equals(signed)
        ? parsed
        : ParsedBatch.parseBatch(config, group, signed);
  }

  ParsedPayload parsePayload(ByteString bytes) {
    ParsedPayload parsed = prepared == null ? null : prepared.payload;
    // Unlike ByteString.equals, this comparison is vectorized.
    if (parsed != null
        && Arrays.equals(ByteStrings.getArray(parsed.bytes), ByteStrings.getArray(bytes))) {
      return parsed;
    }
    BlockPayload message = BlockContent.parsePayload(bytes);
    return new ParsedPayload(bytes, message, BlockContent.parseBatches(config, group, message));
  }
}
