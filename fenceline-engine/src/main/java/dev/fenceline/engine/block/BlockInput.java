package dev.fenceline.engine.block;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.wire.GroupConfig;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One block's input.
 *
 * @param batches with verified signatures
 * @param parts each batch's {@link ParsedBatch#listRequiredParts}, concatenated, with verified
 *     digests and otherwise unchecked
 * @param restartEpoch the restart epoch of the last restore; a new value suspends the group
 */
public record BlockInput(
    long sequence,
    long epoch,
    long timeMs,
    ByteString blockHash,
    List<ParsedBatch> batches,
    List<byte[]> parts,
    @Nullable GroupConfig config,
    RulesVersion rules,
    long restartEpoch) {
  /** Creates the input of a new block that keeps the configuration. */
  public BlockInput(
      long sequence,
      long epoch,
      long timeMs,
      ByteString blockHash,
      List<ParsedBatch> batches,
      List<byte[]> parts) {
    this(sequence, epoch, timeMs, blockHash, batches, parts, null, RulesVersion.CURRENT, 0);
  }
}
