package dev.fenceline.admin.restore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.delivery.ZoneRecordPage;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.client.stream.VerifiedBlock;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.restore.Rebase;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.Receipt;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores the target of a move from before it, so that its record repeats the pages. */
class RepeatedPagesTest extends MovedZoneTestBase {
  RepeatedPagesTest() {
    super(ProtocolVersion.LATEST);
  }

  @Test
  void importsAZoneFromASourceThatWasRestoredFromItsRecord() throws IOException {
    planner.commitEffects(0, false, Planner.createLine(0));
    List.of(1, 2).forEach(cluster::appendBlock);
    moveZone(0, 1);
    cluster.recordBlocks(0);
    restoreGroup(0, 1);
    resumeGroups(List.of());
    cluster.isLedgerRemoved = true;
    restoreGroup(1, 1);

    acceptOrThrow(Set.of("1:external-service"));

    assertThat(readResource(1, ZONE + "/account").getResource().getBalance()).isOne();
  }

  /** A consumer that has started from a state copy has a later position, but has seen no page. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversOnlyThePagesAfterTheConsumersPosition(boolean followsMove) throws Exception {
    planner.commitEffects(0, false, Planner.createLine(0));
    List.of(1, 1, 2).forEach(cluster::appendBlock);
    int sequence = getSequence(1);
    moveZone(0, 1);
    sequence = followsMove ? getSequence(1) : sequence;
    cluster.recordBlocks(1);
    restoreGroup(1, 1);
    resumeGroups(List.of());

    var rebase = new Rebase(cluster.config, cluster.getVerifier().getKeyring(), 1, sequence);
    List<ZoneRecordPage> pages = new ArrayList<>();
    boolean isRebasing = true;
    for (BlockResults results : cluster.groups.get(1).blocks.subList(1, getSequence(1))) {
      var block =
          new StreamBlock(
              Receipt.parseFrom(results.getReceipt()),
              results.getReceipt(),
              results.getResultsList());
      int index = isRebasing ? rebase.findFirstNewResult(block.receipt(), block.results()) : 0;
      isRebasing = index == Rebase.NO_NEW_RESULT;
      pages.addAll(
          new VerifiedBlock(block, isRebasing ? block.results().size() : index, null)
              .listZoneRecords());
    }

    assertThat(isRebasing).isFalse();
    assertThat(pages).hasSize(followsMove ? 0 : 1);
  }
}
