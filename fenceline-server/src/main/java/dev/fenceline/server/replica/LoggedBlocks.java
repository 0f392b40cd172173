package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.block.BlockInput;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.BlockPayload;
import java.util.List;

/** Reads the committed blocks of a log outside a replica. */
public final class LoggedBlocks {
  private LoggedBlocks() {}

  /** Throws {@link IllegalArgumentException} if the block or an attachment is invalid. */
  public static BlockInput parseInput(
      ClusterConfig config, Block block, ByteString hash, List<ByteString> attachments) {
    BlockPayload payload = BlockContent.parsePayload(block.getPayload());
    List<ParsedBatch> batches = BlockContent.parseBatches(config, block.getGroup(), payload);
    return new BlockInput(
        block.getSequence(),
        block.getEpoch(),
        block.getTimeMs(),
        hash,
        batches,
        BlockValidator.verifyAttachments(block, batches, attachments),
        payload.hasConfig() ? payload.getConfig() : null,
        RulesVersion.decodeVersion(payload.getRulesVersion()),
        payload.getRestartEpoch());
  }
}
