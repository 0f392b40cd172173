package dev.fenceline.client.stream;

import com.google.protobuf.ByteString;
import dev.fenceline.client.delivery.DeliveredBlock;
import dev.fenceline.client.delivery.DeliveredBranch;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.ZoneMoveEvent;
import dev.fenceline.client.delivery.ZoneRecordPage;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.ZoneMoveStatus;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The public view of a {@link StreamBlock}.
 *
 * @param lostPosition the position to keep, if it is in a lost history that extends past this block
 */
public record VerifiedBlock(
    StreamBlock block, int repeatedResultCount, @Nullable Position lostPosition)
    implements DeliveredBlock {
  @Override
  public long getSequence() {
    return block.receipt().getSequence();
  }

  @Override
  public Position getPosition() {
    return lostPosition != null
        ? lostPosition
        : Position.parseReceipt(block.receiptBytes().toByteArray());
  }

  @Override
  public long getRestartEpoch() {
    return Restores.getRestartEpoch(block.receipt());
  }

  @Override
  public List<DeliveredBranch> listBranches() {
    List<ByteString> results = block.results().subList(repeatedResultCount, block.results().size());
    return StreamBlock.selectApplied(results).stream()
        .map(result -> AppliedCursor.decodeBranch(StreamBlock.parseResult(result).getApplied()))
        .filter(branch -> !branch.effects().isEmpty())
        .toList();
  }

  @Override
  public List<ZoneRecordPage> listZoneRecords() {
    List<ByteString> results = block.results();
    return Stream.concat(
            ZoneResults.listStatuses(results.subList(0, repeatedResultCount)).stream()
                .filter(status -> status.getImportedPage().getOriginsCount() == 0),
            ZoneResults.listStatuses(results.subList(repeatedResultCount, results.size())).stream())
        .filter(ZoneMoveStatus::hasImportedPage)
        .map(ZoneResults::decodePage)
        .toList();
  }

  @Override
  public List<ZoneMoveEvent> listZoneMoves() {
    return ZoneResults.listStatuses(block.results()).stream()
        .flatMap(status -> ZoneResults.decodeEvent(status).stream())
        .distinct()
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
    return repeatedResultCount;
  }
}
