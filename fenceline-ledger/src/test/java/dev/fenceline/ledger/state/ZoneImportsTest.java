package dev.fenceline.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.LeaseRecord;
import dev.fenceline.protocol.wire.LedgerEntry;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceQuery;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.ZoneLease;
import dev.fenceline.protocol.wire.ZoneMovePhase;
import dev.fenceline.protocol.wire.ZoneMoveStatus;
import dev.fenceline.protocol.wire.ZonePage;
import dev.fenceline.protocol.wire.ZoneRecords;
import dev.fenceline.protocol.wire.ZoneResource;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class ZoneImportsTest {
  private static final String BERTH = "T01/quay/berth";

  private GroupState state = new GroupState();
  private long sequence;

  @Test
  void ignoresRepeatedZoneRecords() throws IOException {
    importPage(1, 0, 10, createLease(0));
    importPage(1, 1, 20, createLease(5), createLease(0).setIsDeleted(true));
    importPage(1, 2, 30);
    importPage(1, 1, 20, createLease(9));
    activateZone(1, 3);
    reloadState();
    importPage(1, 0, 10, createLease(0));

    assertThat(readBerth().getBalance()).isEqualTo(30);
    assertThat(readBerth().getLeasesList()).extracting(LeaseRecord::getStart).containsExactly(5L);
    assertThat(state.getViolationCount()).isZero();
  }

  @Test
  void replacesAnEarlierCopyOnceForEachImport() throws IOException {
    importPage(1, 0, 10, createLease(0));
    activateZone(1, 1);
    importPage(5, 0, 20, createLease(3));
    reloadState();
    importPage(5, 1, 20, createLease(7));

    assertThat(readBerth().getLeasesList())
        .extracting(LeaseRecord::getStart)
        .containsExactly(3L, 7L);
  }

  @Test
  void reportsAnActivationWithoutAllPages() {
    importPage(1, 1, 10);
    activateZone(1, 2);

    assertThat(state.getStatus().getViolations(0)).contains("has 2 pages, but the journal has 0");
  }

  private static ZoneLease.Builder createLease(long start) {
    return ZoneLease.newBuilder()
        .setStart(start)
        .setEnd(start + 1)
        .setHolder(ByteString.copyFromUtf8("vessel"));
  }

  private void importPage(int moveId, long index, long balance, ZoneLease.Builder... leases) {
    ZoneResource.Builder berth =
        ZoneResource.newBuilder().setResource(BERTH).setVersion(balance).setBalance(balance);
    Arrays.stream(leases).forEach(berth::addLeases);
    ByteString records = ZoneRecords.newBuilder().addResources(berth).build().toByteString();
    applyStatus(
        ZoneMoveStatus.newBuilder()
            .setMoveId(moveId)
            .setImportedPage(ZonePage.newBuilder().setIndex(index).setRecords(records)));
  }

  private void activateZone(int moveId, long pageCount) {
    applyStatus(
        ZoneMoveStatus.newBuilder()
            .setMoveId(moveId)
            .setPhase(ZoneMovePhase.ZONE_ACTIVE)
            .setPageCount(pageCount)
            .setActivationSequence(sequence + 1));
  }

  private void applyStatus(ZoneMoveStatus.Builder status) {
    Result result = Result.newBuilder().setZoneMove(status.setSequence(++sequence)).build();
    state.applyEntry(
        LedgerEntry.newBuilder()
            .setSequence(sequence)
            .addBlocks(BlockResults.newBuilder().addResults(result.toByteString()))
            .build());
  }

  private void reloadState() throws IOException {
    var bytes = new ByteArrayOutputStream();
    state.createCopy().writeTo(new DataOutputStream(bytes));
    state = new GroupState();
    state.readFrom(new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())));
  }

  private ResourceAnswer readBerth() {
    return state.answerQuery(
        ResourceQuery.newBuilder().setResource(BERTH).setTo(100).setLeaseLimit(10).build());
  }
}
