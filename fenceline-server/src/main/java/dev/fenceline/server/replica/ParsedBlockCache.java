package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.batch.ParsedBatch;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;

/**
 * Keeps the parsed batches of the newest validated blocks until their execution. They take up to 14
 * times their payload's size, and consensus limits only serialized sizes, so an older block is
 * parsed again when it executes.
 */
public final class ParsedBlockCache {
  /** The total size of the payloads whose batches are kept. */
  public static final int MAX_PAYLOAD_BYTES = 2 << 20;

  private static final int MAX_BLOCK_COUNT = 128;

  private final Function<ByteString, List<ParsedBatch>> parser;
  private final LinkedHashMap<Handle, List<ParsedBatch>> batchesByHandle = new LinkedHashMap<>();
  private long payloadByteCount;

  ParsedBlockCache(Function<ByteString, List<ParsedBatch>> parser) {
    this.parser = parser;
  }

  BlockContent.Batches addBlock(ByteString payload, List<ParsedBatch> batches) {
    Handle handle = new Handle(payload);
    batchesByHandle.put(handle, batches);
    payloadByteCount += payload.size();
    while (payloadByteCount > MAX_PAYLOAD_BYTES || batchesByHandle.size() > MAX_BLOCK_COUNT) {
      batchesByHandle.firstEntry().getKey().releaseBatches();
    }
    return handle;
  }

  private final class Handle implements BlockContent.Batches {
    private final ByteString payload;

    Handle(ByteString payload) {
      this.payload = payload;
    }

    @Override
    public List<ParsedBatch> listBatches() {
      List<ParsedBatch> batches = batchesByHandle.get(this);
      return batches != null ? batches : parser.apply(payload);
    }

    @Override
    public void releaseBatches() {
      if (batchesByHandle.remove(this) != null) {
        payloadByteCount -= payload.size();
      }
    }
  }
}
