package dev.fenceline.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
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
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZoneImportsTest {
  private static final String BERTH = "T01/quay/berth";
  private static final String OTHER_BERTH = "T01/quay/other-berth";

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

  @ParameterizedTest
  @CsvSource({"1, 1", "11, 1", "1, 100"})
  void discardsAResourceThatOnlyACancelledMoveHasCopied(
      long nextVersion, int maxHeapCount, @TempDir Path directory) {
    state = new GroupState(new ResourceMap(maxHeapCount, directory));
    importPage(1, 0, 10, createLease(0));
    importResources(1, 1, OTHER_BERTH, OTHER_BERTH + 2);
    importResources(5, 0, OTHER_BERTH);
    activateZone(5, 1);
    assertThat(readBerth()).isEqualTo(ResourceAnswer.getDefaultInstance());

    Result.Builder booking = Result.newBuilder();
    booking
        .getAppliedBuilder()
        .setCommitTimestamp(1)
        .setPart(
            ByteString.copyFrom(
                PartCodec.encodePart(List.of(new Effect.AcquireLease(BERTH, 0, 1, "other")))))
        .addVersions(nextVersion);
    sequence++;
    applyResult(booking.build());

    assertThat(state.getStatus().getViolationsList()).isEmpty();
    assertThat(readBerth().getVersion()).isEqualTo(nextVersion);
    assertThat(readBerth().getLeases(0).getHolder()).isEqualTo("other");
    state.close();
  }

  @Test
  void keepsAnActivatedZoneAtTheNextImport() {
    importPage(1, 0, 10, createLease(0));
    activateZone(1, 1);
    importResources(5, 0, OTHER_BERTH);
    importResources(7, 0, OTHER_BERTH);

    assertThat(readBerth().getBalance()).isEqualTo(10);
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
    applyPage(moveId, index, ZoneRecords.newBuilder().addResources(berth));
  }

  private void importResources(int moveId, long index, String... names) {
    ZoneRecords.Builder records = ZoneRecords.newBuilder();
    Arrays.stream(names)
        .forEach(name -> records.addResourcesBuilder().setResource(name).setVersion(1));
    applyPage(moveId, index, records);
  }

  private void applyPage(int moveId, long index, ZoneRecords.Builder page) {
    ByteString records = page.build().toByteString();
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
    applyResult(Result.newBuilder().setZoneMove(status.setSequence(++sequence)).build());
  }

  private void applyResult(Result result) {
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
