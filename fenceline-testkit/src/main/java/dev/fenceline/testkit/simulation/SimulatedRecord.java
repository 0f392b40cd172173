package dev.fenceline.testkit.simulation;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.client.delivery.DeliveredBlock;
import dev.fenceline.client.delivery.Delivery;
import dev.fenceline.client.stream.VerifiedBlock;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.LedgerEntry;
import dev.fenceline.protocol.wire.LedgerRecordPage;
import dev.fenceline.protocol.wire.LedgerRecordQuery;
import dev.fenceline.protocol.wire.LedgerStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The external service's record of one group. It follows a restore as a ledger shard does. */
final class SimulatedRecord {
  /** One entry for each block of the history that the consumer is reading. */
  private final List<LedgerEntry> journal = new ArrayList<>();

  /** Until the consumer's position leaves a lost history, queries see that history. */
  private List<LedgerEntry> visibleEntries = List.of();

  void addDelivery(Delivery delivery) throws InvalidProtocolBufferException {
    for (DeliveredBlock block : delivery.blocks()) {
      journal.subList((int) block.getSequence() - 1, journal.size()).clear();
      journal.add(
          LedgerEntry.newBuilder()
              .setSequence(block.getSequence())
              .addBlocks(BlockResults.parseFrom(block.encodeBlock()))
              .build());
    }
    if (!delivery.blocks().isEmpty()
        && ((VerifiedBlock) delivery.blocks().getLast()).lostPosition() == null) {
      Optional<byte[]> proof = delivery.position().getProof();
      if (proof.isPresent()) {
        journal.add(
            journal.removeLast().toBuilder().setProof(CommitProof.parseFrom(proof.get())).build());
      }
      visibleEntries = List.copyOf(journal);
    }
  }

  List<BlockResults> listBlocks() {
    return visibleEntries.stream().map(entry -> entry.getBlocks(0)).toList();
  }

  LedgerStatus getStatus() {
    LedgerStatus.Builder status = LedgerStatus.newBuilder().setSequence(visibleEntries.size());
    return (visibleEntries.isEmpty()
            ? status
            : status.setProof(visibleEntries.getLast().getProof()))
        .build();
  }

  LedgerRecordPage readPage(LedgerRecordQuery query) {
    return LedgerRecordPage.newBuilder()
        .addAllEntries(
            visibleEntries.stream()
                .filter(entry -> entry.getSequence() >= query.getFromSequence())
                .toList())
        .setNextSequence(visibleEntries.size() + 1L)
        .build();
  }
}
