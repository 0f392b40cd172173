package dev.fenceline.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fenceline.client.delivery.DeliveredBlock;
import dev.fenceline.client.delivery.Delivery;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.ledger.CommandPacker;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.client.stream.VerifiedBlock;
import dev.fenceline.ledger.state.GroupState;
import dev.fenceline.ledger.storage.Journal;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.CommandAnswer;
import dev.fenceline.protocol.wire.CommandQuery;
import dev.fenceline.protocol.wire.CommandRefusal;
import dev.fenceline.protocol.wire.CommandState;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.LeaseRecord;
import dev.fenceline.protocol.wire.LedgerEntry;
import dev.fenceline.protocol.wire.LedgerRecordPage;
import dev.fenceline.protocol.wire.LedgerRecordQuery;
import dev.fenceline.protocol.wire.LedgerStatus;
import dev.fenceline.protocol.wire.Outage;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceQuery;
import dev.fenceline.protocol.wire.Result;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class GroupLedgerTest {
  private static final String BERTH = "T01/quay/berth";
  private static final String CRANE = "T01/quay/crane";
  private static final GroupLedger.Options ONE_SEGMENT =
      new GroupLedger.Options(Duration.ofDays(1));
  private static final GroupLedger.Options SMALL_SEGMENTS =
      new GroupLedger.Options(Duration.ofDays(1), 2_000);

  private Path directory;

  @BeforeEach
  void formatJournal(@TempDir Path root) throws IOException {
    directory = root.resolve("group-0");
    Journal.format(directory);
  }

  @Test
  void recoversFromSnapshotsAndKeepsTheWholeRecord() throws IOException {
    for (int restartCount = 0; restartCount < 10; restartCount++) {
      try (GroupLedger ledger = openLedger(SMALL_SEGMENTS)) {
        applyThrough(ledger, 700L * (restartCount + 1));
      }
    }
    assertThat(directory.resolve("snapshot")).exists();
    try (GroupLedger ledger = openLedger(SMALL_SEGMENTS)) {
      assertAppliedOnce(ledger, 7_000);
    }
  }

  /** A power loss can keep any prefix of the unsynced bytes. */
  @Test
  void appliesEachEffectOnceAfterTheTailIsCutAtAnyOffset() throws IOException {
    Path marker = directory.resolve("sync-marker");
    byte[] markerBeforeSync = Files.readAllBytes(marker);
    try (GroupLedger ledger = openLedger(ONE_SEGMENT)) {
      applyThrough(ledger, 3);
    }
    Path segment = listSegments().getFirst();
    for (long size = Files.size(segment) - 1; size >= 0; size -= 7) {
      try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
        channel.truncate(size);
      }
      Files.write(marker, markerBeforeSync);
      try (GroupLedger ledger = openLedger(ONE_SEGMENT)) {
        assertThat(ledger.getDurableState().getPosition(0).getSequence()).isLessThan(3);
        applyThrough(ledger, 3);
        assertAppliedOnce(ledger, 3);
      }
    }
  }

  @Test
  void refusesToStartIfAnySyncedByteIsDamagedOrMissing() throws IOException {
    try (GroupLedger ledger = openLedger(ONE_SEGMENT)) {
      applyThrough(ledger, 3);
    }
    for (Path file : List.of(listSegments().getFirst(), directory.resolve("sync-marker"))) {
      byte[] intact = Files.readAllBytes(file);
      for (int offset = 0; offset < intact.length; offset++) {
        byte[] flipped = intact.clone();
        flipped[offset] ^= 1;
        for (byte[] damaged : List.of(flipped, Arrays.copyOf(intact, offset))) {
          Files.write(file, damaged);
          assertThatThrownBy(() -> openLedger(ONE_SEGMENT)).hasMessageContaining(file.toString());
          assertThat(file).hasBinaryContent(damaged);
        }
      }
      Files.delete(file);
      assertThatThrownBy(() -> openLedger(ONE_SEGMENT)).hasMessage(file + " is missing");
      Files.write(file, intact);
    }
  }

  @Test
  void neverReportsAStateAsDurableAfterAFailedSync() throws IOException {
    GroupLedger ledger = openLedger(ONE_SEGMENT);
    applyThrough(ledger, 1);
    Path moved = Files.move(directory.resolve("sync-marker"), directory.resolve("moved"));
    assertThatThrownBy(ledger::getDurableState).isInstanceOf(IOException.class);
    Files.move(moved, directory.resolve("sync-marker"));
    assertThatThrownBy(ledger::getDurableState).hasMessageContaining("earlier write or sync");
    assertThatThrownBy(ledger::close).hasMessageContaining("earlier write or sync");
  }

  @Test
  void keepsTheEntriesBeforeTheDamage() throws IOException {
    try (GroupLedger ledger = openLedger(SMALL_SEGMENTS)) {
      applyThrough(ledger, 100);
    }
    try (GroupLedger ledger = openLedger(ONE_SEGMENT)) {
      applyThrough(ledger, 103);
    }
    byte[] bytes = Files.readAllBytes(listSegments().getLast());
    bytes[bytes.length - 1] ^= 1;
    Path damaged = Files.write(listSegments().getLast(), bytes);
    Path source = directory;
    directory = source.resolveSibling("recovered");
    Journal.copyIntactPrefix(source, directory);
    try (GroupLedger ledger = openLedger(SMALL_SEGMENTS)) {
      assertThat(ledger.getDurableState().getRecordedSequence()).isEqualTo(102);
      applyThrough(ledger, 200);
      assertAppliedOnce(ledger, 200);
    }
    assertThat(damaged).hasBinaryContent(bytes);
  }

  /** Blocks 21 to 60 are lost and reinstated. The first pass over them is interrupted. */
  @Test
  void recordsTheRestoredHistoryAcrossARestart() throws IOException {
    try (GroupLedger ledger = openLedger(SMALL_SEGMENTS)) {
      applyThrough(ledger, 60);
    }
    for (long lastSequence : List.of(50L, 60L)) {
      try (GroupLedger ledger = openLedger(SMALL_SEGMENTS)) {
        Position lostPosition = ledger.getDurableState().getPosition(0);
        assertThat(lostPosition.getSequence()).isEqualTo(60);
        for (long sequence = 21; sequence <= lastSequence; sequence++) {
          StreamBlock block =
              createBlock(sequence, sequence, new Effect.PostLedgerLine(BERTH, 1, 0, ""));
          ledger.applyDelivery(
              new Delivery(List.of(new VerifiedBlock(block, 1, lostPosition)), lostPosition));
        }
        assertAppliedOnce(ledger, 60);
        assertThat(readRecord(ledger)).allMatch(entry -> entry.getRepeatedBranchCount() == 0);
      }
    }
    try (GroupLedger ledger = openLedger(SMALL_SEGMENTS)) {
      applyThrough(ledger, 90);
    }
    try (GroupLedger ledger = openLedger(SMALL_SEGMENTS)) {
      assertAppliedOnce(ledger, 90);
      assertThat(readRecord(ledger))
          .filteredOn(entry -> entry.getRepeatedBranchCount() == 1)
          .hasSize(40);
    }
  }

  @Test
  void opensTheSnapshotAndJournalOfTheFirstRelease() throws IOException {
    copyReleasedDirectory();
    Path segment = listSegments().getLast();
    byte[] bytes = Files.readAllBytes(segment);
    bytes[100] ^= 1;
    Files.write(segment, bytes);
    assertThatThrownBy(() -> openLedger(ONE_SEGMENT)).hasMessageContaining("fails its checksum");
    bytes[100] ^= 1;
    Files.write(segment, bytes);
    Files.write(segment, Arrays.copyOf(bytes, 100), StandardOpenOption.APPEND);
    for (int sequence = 12; sequence <= 14; sequence++) {
      try (GroupLedger ledger = openLedger(ONE_SEGMENT)) {
        applyThrough(ledger, sequence);
        LedgerStatus status = ledger.getDurableState().getStatus();
        assertThat(status.getRefusedCommandCount()).isEqualTo(12);
        assertThat(status.getOutages(0).getReason()).isEqualTo("broken hoist");
        assertThat(readBerth(ledger).getLeasesCount()).isEqualTo(sequence);
        assertThat(readRecord(ledger)).flatMap(LedgerEntry::getResultsList).hasSize(sequence);
      }
    }
  }

  @Test
  void recordsEachBranchOnceIfARestoreDividesAnEntryOfTheFirstRelease() throws IOException {
    copyReleasedDirectory();
    try (GroupLedger ledger = openLedger(ONE_SEGMENT)) {
      List<ByteString> results =
          readRecord(ledger).stream().flatMap(entry -> entry.getResultsList().stream()).toList();
      Receipt receipt = Receipt.newBuilder().setSequence(8).setEpoch(1_000).build();
      var block =
          new VerifiedBlock(
              new StreamBlock(receipt, receipt.toByteString(), results.subList(7, 12)), 5, null);
      ledger.applyDelivery(new Delivery(List.of(block), block.getPosition()));
      assertThat(readRecord(ledger)).flatMap(LedgerEntry::getResultsList).isEqualTo(results);
      assertThat(readRecord(ledger)).flatMap(LedgerEntry::getRefusalsList).hasSize(12);
      assertThat(readBerth(ledger).getBalance()).isEqualTo(12);
    }
  }

  @Test
  void refusesToStartOnADamagedSnapshot() throws IOException {
    try (GroupLedger ledger = openLedger(SMALL_SEGMENTS)) {
      applyThrough(ledger, 100);
    }
    byte[] bytes = Files.readAllBytes(directory.resolve("snapshot"));
    bytes[bytes.length / 2] ^= 1;
    Files.write(directory.resolve("snapshot"), bytes);
    assertThatThrownBy(() -> openLedger(SMALL_SEGMENTS))
        .hasMessageContaining("snapshot fails its checksum");
  }

  @Test
  void refusesToStartWithoutASegment() throws IOException {
    try (GroupLedger ledger = openLedger(SMALL_SEGMENTS)) {
      applyThrough(ledger, 100);
    }
    Files.delete(directory.resolve("snapshot"));
    Files.delete(listSegments().get(1));
    assertThatThrownBy(() -> openLedger(SMALL_SEGMENTS))
        .hasMessageContaining(".journal is missing");
  }

  @Test
  void reportsAMissingSegmentBeforeTheSnapshot() throws IOException {
    Path missing;
    try (GroupLedger ledger = openLedger(SMALL_SEGMENTS)) {
      applyThrough(ledger, 100);
      missing = listSegments().get(1);
      Files.delete(missing);
    }
    assertThatThrownBy(() -> openLedger(SMALL_SEGMENTS)).hasMessage(missing + " is missing");

    Path source = directory;
    directory = source.resolveSibling("recovered");
    Journal.copyIntactPrefix(source, directory);
    try (GroupLedger ledger = openLedger(SMALL_SEGMENTS)) {
      assertThat(readRecord(ledger))
          .map(LedgerEntry::getSequence)
          .isEqualTo(
              LongStream.rangeClosed(ledger.createRecordView(1).firstRetainedSequence(), 100)
                  .boxed()
                  .toList());
      Path truncated = Files.write(listSegments().getFirst(), new byte[0]);
      assertThatThrownBy(() -> readRecord(ledger)).hasMessageContaining(truncated.toString());
    }
  }

  @Test
  void reportsAMissingOldestSegmentWithinRetention() throws IOException {
    try (GroupLedger ledger = openLedger(SMALL_SEGMENTS)) {
      applyThrough(ledger, 100);
    }
    Path missing = listSegments().getFirst();
    Files.delete(missing);
    assertThatThrownBy(() -> openLedger(SMALL_SEGMENTS).close())
        .hasMessage(missing + " is missing");
  }

  @Test
  void distinguishesLostSegmentsFromPrunedOnesAcrossRecoveries() throws IOException {
    var noRetention = new GroupLedger.Options(Duration.ofSeconds(-1), 2_000);
    try (GroupLedger ledger = openLedger(noRetention)) {
      applyThrough(ledger, 100);
    }
    try (GroupLedger ledger = openLedger(SMALL_SEGMENTS)) {
      applyThrough(ledger, 300);
    }
    assertThat(recoverAndReadPage().getIsPrefixLost()).isFalse();

    Path missing = listSegments().getFirst();
    Files.delete(missing);
    assertThatThrownBy(() -> openLedger(SMALL_SEGMENTS)).hasMessage(missing + " is missing");
    assertThat(recoverAndReadPage().getIsPrefixLost()).isTrue();
    assertThat(recoverAndReadPage().getIsPrefixLost()).isTrue();

    try (GroupLedger ledger = openLedger(noRetention)) {
      ledger.pruneRecord();
    }
    assertThat(recoverAndReadPage().getIsPrefixLost()).isFalse();
  }

  @Test
  void startsAfterACrashBeforeTheDeletionOfAPrunedSegment() throws IOException {
    try (GroupLedger ledger = openLedger(SMALL_SEGMENTS)) {
      applyThrough(ledger, 100);
    }
    List<Path> segments = listSegments();
    for (Path segment : segments) {
      Files.copy(segment, directory.resolveSibling(segment.getFileName()));
    }
    try (GroupLedger ledger = openLedger(new GroupLedger.Options(Duration.ofSeconds(-1)))) {
      ledger.pruneRecord();
    }
    Path lastDeleted = segments.get(segments.indexOf(listSegments().getFirst()) - 1);
    Files.copy(directory.resolveSibling(lastDeleted.getFileName()), lastDeleted);
    openLedger(SMALL_SEGMENTS).close();
    assertThat(recoverAndReadPage().getIsPrefixLost()).isFalse();
  }

  @Test
  void boundsTheEntryOfRefusedCommandsByTheSizeOfTheirBlock() throws IOException {
    Effect[] commands = new Effect[Limits.MAX_EFFECTS_PER_BRANCH];
    Arrays.fill(commands, new Effect.ExternalCommand(CRANE, "move"));
    String reason = "x".repeat(Limits.MAX_TEXT_BYTES);
    try (GroupLedger ledger = openLedger(ONE_SEGMENT)) {
      ledger.setOutage(
          Outage.newBuilder().setResource(CRANE).setIsDown(true).setReason(reason).build());
      applyBlock(ledger, 1, 1, commands);
    }
    long resultBytes = createBlock(1, 1, commands).results().getFirst().size();
    assertThat(Files.size(listSegments().getFirst())).isLessThan(10 * resultBytes);
  }

  @Test
  void keepsEachRefusalWithItsOwnReasonInTheRecordAndASmallSnapshot() throws IOException {
    List<CommandRefusal> expected = new ArrayList<>();
    var segmentPerBlock = new GroupLedger.Options(Duration.ofDays(1), 1);
    try (GroupLedger ledger = openLedger(segmentPerBlock)) {
      for (int sequence = 1; sequence <= 2; sequence++) {
        List<Effect> commands = new ArrayList<>();
        for (int index = 0; index < Limits.MAX_EFFECTS_PER_BRANCH; index++) {
          String resource = index % 2 == 0 ? CRANE : BERTH;
          String reason = (resource + sequence).repeat(60);
          if (index < 2) {
            ledger.setOutage(
                Outage.newBuilder()
                    .setResource(resource)
                    .setIsDown(true)
                    .setReason(reason)
                    .build());
          }
          commands.add(new Effect.ExternalCommand(resource, "move-" + index));
          expected.add(
              CommandRefusal.newBuilder()
                  .setDecision(createKey(sequence))
                  .setCommitTimestamp(sequence)
                  .setResource(resource)
                  .setCommand("move-" + index)
                  .setReason(reason)
                  .build());
        }
        applyBlock(ledger, sequence, sequence, commands.toArray(Effect[]::new));
      }
    }
    assertThat(Files.size(directory.resolve("snapshot"))).isLessThan(32 << 10);
    try (GroupLedger ledger = openLedger(segmentPerBlock)) {
      List<CommandRefusal> recorded =
          readRecord(ledger).stream().flatMap(entry -> entry.getRefusalsList().stream()).toList();
      assertThat(recorded).allMatch(refusal -> refusal.getRefusedAtUs() > 0);
      assertThat(recorded)
          .map(refusal -> refusal.toBuilder().clearRefusedAtUs().build())
          .isEqualTo(expected);
      CommandQuery query =
          CommandQuery.newBuilder().setResource(CRANE).setDecision(createKey(1)).build();
      assertThat(ledger.getDurableState().answerQuery(query).getRefusalsList())
          .hasSize(Limits.MAX_EFFECTS_PER_BRANCH / 2)
          .isSubsetOf(recorded);
    }
  }

  /** Each snapshot is written only after later blocks have changed and evicted its resources. */
  @Test
  void keepsResourcesBeyondTheHeapLimitAcrossSnapshotsAndRestarts() throws IOException {
    var options = new GroupLedger.Options(Duration.ofDays(1), 2_000, System::nanoTime, 3);
    Path spillDirectory = directory.resolve("spilled-resources");
    var random = new Random(1);
    int[] versions = new int[20];
    long sequence = 0;
    for (int restartCount = 0; restartCount < 4; restartCount++) {
      Queue<Runnable> snapshotTasks = new ArrayDeque<>();
      try (var ledger = new GroupLedger(directory, 0, options, snapshotTasks::add)) {
        for (int count = 0; count < 300; count++) {
          int index = random.nextInt(versions.length);
          int version = ++versions[index];
          applyBlock(
              ledger,
              ++sequence,
              version,
              new Effect.AcquireLease(BERTH + index, version, version + 1, "holder"),
              new Effect.PostLedgerLine(BERTH + index, 1, 0, ""));
        }
        snapshotTasks.remove().run();
        assertThat(spillDirectory).isNotEmptyDirectory();
        GroupState state = ledger.getDurableState();
        assertThat(state.getViolationCount()).isZero();
        for (int index = 0; index < versions.length; index++) {
          ResourceAnswer answer = readResource(ledger, BERTH + index);
          assertThat(
                  List.of(answer.getVersion(), answer.getBalance(), (long) answer.getLeasesCount()))
              .containsOnly((long) versions[index]);
        }
      }
      assertThat(spillDirectory).doesNotExist();
      // A killed process leaves files there.
      Files.writeString(Files.createDirectory(spillDirectory).resolve("CURRENT"), "torn");
    }
  }

  @Test
  void prunesByRunningTimeAcrossRestartsWhateverTheWallClockSays() throws IOException {
    AtomicLong nanos = new AtomicLong();
    var options = new GroupLedger.Options(Duration.ofDays(7), 2_000, nanos::get);
    for (int runCount = 1; runCount <= 3; runCount++) {
      nanos.set(0);
      try (GroupLedger ledger = openLedger(options)) {
        applyThrough(ledger, 100L * runCount - 1);
        for (Path segment : listSegments()) {
          Files.setLastModifiedTime(segment, FileTime.fromMillis(0));
        }
        nanos.set(Duration.ofDays(3).toNanos());
        applyThrough(ledger, 100L * runCount);
        ledger.pruneRecord();
        assertThat(ledger.createRecordView(1).firstRetainedSequence())
            .isBetween(runCount < 3 ? 1L : 50L, runCount < 3 ? 1L : 100L);
      }
    }
  }

  @Test
  void refusesTheJournalOfAnotherGroup() throws IOException {
    try (GroupLedger ledger = openLedger(ONE_SEGMENT)) {
      applyThrough(ledger, 1);
    }
    assertThatThrownBy(() -> new GroupLedger(directory, 1, ONE_SEGMENT, Runnable::run))
        .hasMessageContaining("journal of group=0; expected group=1");
  }

  @Test
  void boundsItsDiskUseUnderShortRetention() throws IOException {
    GroupLedger.Options options = new GroupLedger.Options(Duration.ofSeconds(-1), 2_000);
    try (GroupLedger ledger = openLedger(options)) {
      for (long sequence = 1; sequence <= 1_000; sequence++) {
        applyBlock(ledger, sequence, sequence, new Effect.PostLedgerLine(BERTH, 1, 0, ""));
        assertThat(listSegments()).hasSizeLessThanOrEqualTo(2);
      }
    }
    try (GroupLedger ledger = openLedger(options)) {
      assertThat(readBerth(ledger).getBalance()).isEqualTo(1_000);
      assertThat(ledger.createRecordView(1).firstRetainedSequence()).isGreaterThan(900);
    }
  }

  @Test
  void refusesCommandsOnlyDuringAnOutageAndRemembersThat() throws IOException {
    Effect command = new Effect.ExternalCommand(CRANE, "move");
    Outage outage =
        Outage.newBuilder().setResource(CRANE).setIsDown(true).setReason("broken hoist").build();
    GroupLedger.Options options = new GroupLedger.Options(Duration.ofDays(1), 1);
    try (GroupLedger ledger = openLedger(options)) {
      applyBlock(ledger, 1, 1, command);
      ledger.setOutage(outage);
    }
    try (GroupLedger ledger = openLedger(options)) {
      applyBlock(ledger, 2, 2, command);
      ledger.setOutage(outage.toBuilder().setIsDown(false).build());
      applyBlock(ledger, 3, 3, command);
    }
    try (GroupLedger ledger = openLedger(options)) {
      GroupState state = ledger.getDurableState();
      List<CommandAnswer> answers =
          LongStream.rangeClosed(1, 4)
              .mapToObj(
                  number ->
                      CommandQuery.newBuilder()
                          .setResource(CRANE)
                          .setDecision(createKey(number))
                          .setCommitTimestamp(number))
              .map(query -> state.answerQuery(query.build()))
              .toList();
      assertThat(answers)
          .map(CommandAnswer::getState)
          .containsExactly(
              CommandState.COMMAND_EXECUTED,
              CommandState.COMMAND_REFUSED,
              CommandState.COMMAND_EXECUTED,
              CommandState.COMMAND_PENDING);
      assertThat(answers.get(1).getRefusals(0).getReason()).isEqualTo("broken hoist");
    }
  }

  @Test
  void reportsAndSkipsEffectsThatBreakAPromise() throws IOException {
    try (GroupLedger ledger = openLedger(ONE_SEGMENT)) {
      applyBlock(ledger, 1, 1, new Effect.AcquireLease(BERTH, 0, 10, "first"));
      applyBlock(ledger, 2, 2, new Effect.AcquireLease(BERTH, 9, 20, "second"));
      applyBlock(ledger, 3, 3, new Effect.ReleaseLease(BERTH, 0, "second"));
      applyBlock(ledger, 4, 4, new Effect.PostLedgerLine(BERTH, -1, 0, ""));
      applyBlock(ledger, 5, 4, new Effect.PostLedgerLine(BERTH, 5, 0, ""));
      assertThat(ledger.getDurableState().getStatus().getViolationsList())
          .satisfiesExactly(
              text -> assertThat(text).contains("double booking"),
              text -> assertThat(text).contains("has no lease"),
              text -> assertThat(text).contains("min_balance=0"),
              text -> assertThat(text).contains("it follows version=4"));
      assertThat(readBerth(ledger).getBalance()).isZero();
      assertThat(readBerth(ledger).getLeasesList())
          .map(LeaseRecord::getHolder)
          .containsExactly("first");
    }
  }

  private GroupLedger openLedger(GroupLedger.Options options) throws IOException {
    return new GroupLedger(directory, 0, options, Runnable::run);
  }

  private LedgerRecordPage recoverAndReadPage() throws IOException {
    Path source = directory;
    directory = Path.of(source + "-recovered");
    assertThat(Journal.copyIntactPrefix(source, directory)).isTrue();
    try (GroupLedger ledger = openLedger(SMALL_SEGMENTS)) {
      LedgerRecordPage page =
          ledger.createRecordView(0).readPage(LedgerRecordQuery.getDefaultInstance());
      assertThat(page.getFirstRetainedSequence()).isGreaterThan(1);
      return page;
    }
  }

  /**
   * Release 0.1.0 wrote an outage, and 12 blocks in pairs, each with a lease, a line and a command.
   */
  private void copyReleasedDirectory() throws IOException {
    directory = Files.createDirectory(directory.resolveSibling("released"));
    try (var files = Files.newDirectoryStream(Path.of("src/test/resources/release-0.1.0"))) {
      for (Path file : files) {
        Files.copy(file, directory.resolve(file.getFileName()));
      }
    }
  }

  private List<Path> listSegments() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.toString().endsWith(".journal")).sorted().toList();
    }
  }

  /** Block N adds a lease from N, and 1 to the balance. */
  private static void applyThrough(GroupLedger ledger, long lastSequence) throws IOException {
    for (long sequence = ledger.getDurableState().getPosition(0).getSequence() + 1;
        sequence <= lastSequence;
        sequence++) {
      applyBlock(
          ledger,
          sequence,
          sequence,
          new Effect.AcquireLease(BERTH, sequence, sequence + 1, "holder"),
          new Effect.PostLedgerLine(BERTH, 1, 0, ""));
    }
  }

  private static void applyBlock(GroupLedger ledger, long sequence, long version, Effect... effects)
      throws IOException {
    DeliveredBlock block = new VerifiedBlock(createBlock(sequence, version, effects), 0, null);
    ledger.applyDelivery(new Delivery(List.of(block), block.getPosition()));
  }

  private static StreamBlock createBlock(long sequence, long version, Effect... effects) {
    Applied.Builder applied =
        Applied.newBuilder()
            .setDecision(createKey(sequence))
            .setCommitTimestamp(sequence)
            .setPart(ByteString.copyFrom(PartCodec.encodePart(List.of(effects))))
            .addAllVersions(Collections.nCopies(effects.length, version));
    ByteString result = Result.newBuilder().setApplied(applied).build().toByteString();
    Receipt receipt = Receipt.newBuilder().setSequence(sequence).build();
    return new StreamBlock(receipt, receipt.toByteString(), List.of(result));
  }

  private static DecisionKey createKey(long number) {
    return DecisionKey.newBuilder().setHome("T01/quay").setName("decision-" + number).build();
  }

  private static ResourceAnswer readBerth(GroupLedger ledger) throws IOException {
    return readResource(ledger, BERTH);
  }

  private static ResourceAnswer readResource(GroupLedger ledger, String resource)
      throws IOException {
    return ledger
        .getDurableState()
        .answerQuery(
            ResourceQuery.newBuilder()
                .setResource(resource)
                .setTo(Long.MAX_VALUE)
                .setLeaseLimit(10_000)
                .build());
  }

  private static void assertAppliedOnce(GroupLedger ledger, int blockCount) throws IOException {
    assertThat(readBerth(ledger).getBalance()).isEqualTo(blockCount);
    assertThat(readBerth(ledger).getLeasesCount()).isEqualTo(blockCount);
    assertThat(ledger.getDurableState().getViolationCount()).isZero();
    assertThat(readRecord(ledger).stream().map(LedgerEntry::getSequence).toList())
        .isEqualTo(LongStream.rangeClosed(1, blockCount).boxed().toList());
  }

  private static List<LedgerEntry> readRecord(GroupLedger ledger) throws IOException {
    List<LedgerEntry> entries = new ArrayList<>();
    LedgerRecordPage page = LedgerRecordPage.newBuilder().setHasMore(true).build();
    while (page.getHasMore()) {
      long from = page.getNextSequence();
      page =
          ledger
              .createRecordView(from)
              .readPage(LedgerRecordQuery.newBuilder().setFromSequence(from).build());
      entries.addAll(page.getEntriesList());
    }
    return entries.stream()
        .filter(entry -> !entry.hasRewind())
        .map(CommandPacker::unpackEntry)
        .toList();
  }
}
