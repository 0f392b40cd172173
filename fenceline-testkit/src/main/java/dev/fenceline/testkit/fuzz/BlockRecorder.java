package dev.fenceline.testkit.fuzz;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.fenceline.consensus.ConsensusEncoding;
import dev.fenceline.engine.block.BlockInput;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.BlockData;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.LogRecord;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.server.replica.LoggedBlocks;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Collects the blocks that replicas log, and turns the committed ones into the engine's input. */
public final class BlockRecorder {
  private final Map<ByteString, BlockData> blocksByBytes = new HashMap<>();

  public void addRecord(MessageLite message) {
    if (message instanceof LogRecord logged && logged.hasBlock()) {
      blocksByBytes.putIfAbsent(logged.getBlock().getBlock(), logged.getBlock());
    }
  }

  /** Returns the input of each block of one group's {@code chain}. */
  List<BlockInput> listInputs(ClusterConfig config, List<BlockResults> chain) {
    Map<ByteString, BlockData> blocksByHash = new HashMap<>();
    blocksByBytes.forEach(
        (bytes, data) ->
            blocksByHash.put(
                ConsensusEncoding.computeBlockHash(
                    parseMessage(Block.parser(), bytes).getParentHash(),
                    ConsensusEncoding.computeBlockDigest(bytes)),
                data));
    return chain.stream()
        .map(results -> parseMessage(Receipt.parser(), results.getReceipt()).getBlockHash())
        .map(hash -> createInput(config, hash, Objects.requireNonNull(blocksByHash.get(hash))))
        .toList();
  }

  static <T> T parseMessage(Parser<T> parser, ByteString bytes) {
    return KeySpace.parseRow(parser, bytes.toByteArray());
  }

  private static BlockInput createInput(ClusterConfig config, ByteString hash, BlockData data) {
    Block block = parseMessage(Block.parser(), data.getBlock());
    return LoggedBlocks.parseInput(config, block, hash, data.getAttachmentsList());
  }
}
