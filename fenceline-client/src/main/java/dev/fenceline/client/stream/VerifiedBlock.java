package dev.fenceline.client.stream;

import dev.fenceline.client.delivery.DeliveredBlock;
import dev.fenceline.client.delivery.DeliveredBranch;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.protocol.wire.BlockResults;
import java.util.List;

/** The public view of a {@link StreamBlock}. */
public record VerifiedBlock(StreamBlock block) implements DeliveredBlock {
  @Override
  public long getSequence() {
    return block.receipt().getSequence();
  }

  @Override
  public Position getPosition() {
    return Position.parseReceipt(block.receiptBytes().toByteArray());
  }

  @Override
  public List<DeliveredBranch> listBranches() {
    return block.listApplied().stream()
        .map(AppliedCursor::decodeBranch)
        .filter(branch -> !branch.effects().isEmpty())
        .toList();
  }

  @Override
  public byte[] encodeBlock() {
    return BlockResults.newBuilder()
        .setReceipt(block.receiptBytes())
        .addAllResults(block.results())
        .build()
        .toByteArray();
  }

  @Override
  public int getRepeatedResultCount() {
    return 0;
  }
}
