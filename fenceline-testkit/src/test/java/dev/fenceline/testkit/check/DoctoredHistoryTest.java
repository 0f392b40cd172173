package dev.fenceline.testkit.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.HistoryAnswer;
import dev.fenceline.protocol.wire.HistoryQuery;
import dev.fenceline.protocol.wire.HistoryRecord;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.testkit.fixture.Forgery;
import dev.fenceline.testkit.fixture.SampleBranch;
import dev.fenceline.testkit.fixture.SigningGroup;
import dev.fenceline.testkit.history.Call;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The cluster is correct, and the history is not. */
final class DoctoredHistoryTest extends CheckTestBase {
  private static final Call.Outcome UNKNOWN =
      Call.Outcome.createFailure(Call.Status.UNKNOWN, "timeout");

  @Test
  void passesACorrectRunWithConcurrentReadsAndAnUnknownCommit() throws Exception {
    calls.addAll(
        List.of(
            readBalance(0, 0, 0),
            readBalance(5, 1, 100),
            readBalance(11, 1, 100),
            readBalance(11, 2, 40)));
    SampleBranch third = createBooking("run1-third", 20, 1);
    commitBranch(third, 3);
    calls.add(createCommit(third, 0, 20, UNKNOWN));
    calls.add(createCommit(createBooking("run1-lost", 30, 1), 0, 20, UNKNOWN));
    CheckReport report = assertPasses();
    assertThat(report.getCount(CheckReport.Counter.REPLAYED_EFFECTS)).isEqualTo(6);
    assertThat(report.getCount(CheckReport.Counter.DELIVERED_PARTS)).isEqualTo(6);
    assertThat(report.getCount(CheckReport.Counter.CERTIFICATES_WITH_VERIFIED_SIGNATURES))
        .isEqualTo(2);
  }

  @Test
  void toleratesAnotherRunOnTheSameCluster() throws Exception {
    commitBranch(createBooking("run0-other", 20, 1), 3);
    assertPasses();
  }

  @Test
  void failsP1OnASecondWinner() throws Exception {
    SampleBranch rival = createBooking("run1-first", 50, 1);
    calls.add(
        createCommit(
            rival,
            1,
            20,
            new Call.Outcome(
                Call.Status.COMMITTED, rival.getId(), 1000, getOutcome(0).certificate(), "")));
    assertViolates(Promise.P1, "two different outcomes");
  }

  @Test
  void failsP2OnACertifiedCommitThatTheClusterLacks() throws Exception {
    SampleBranch lost = createBooking("run1-lost", 20, 1);
    SigningGroup beforeLoss = home.createFork(2);
    Certificate certificate =
        beforeLoss.createCertificate(beforeLoss.appendBlock(lost.createVerdict(3, 3000)), 0);
    calls.add(
        createCommit(
            lost,
            0,
            20,
            new Call.Outcome(Call.Status.COMMITTED, lost.getId(), 3000, certificate, "")));
    assertViolates(Promise.P2, "its home group does not have");
    home.appendBlock();
    assertViolates(Promise.P6, "sequence=3");
  }

  @ParameterizedTest
  @EnumSource
  void failsP2OnAForgedCertificate(Forgery forgery) throws Exception {
    calls.set(
        0,
        createCommit(
            first,
            0,
            1,
            new Call.Outcome(
                Call.Status.COMMITTED,
                first.getId(),
                1000,
                forgery.forgeCertificate(home, 1),
                "")));
    assertViolates(Promise.P2, "invalid certificate");
  }

  @Test
  void failsP2OnAnUndecidedReadAfterTheCertificate() throws Exception {
    calls.add(
        new Call.ReadOutcome(
            createSpan(1, 5),
            first.decision(),
            Call.Outcome.createFailure(Call.Status.UNDECIDED, "")));
    assertViolates(Promise.P2, "read as undecided");
  }

  @Test
  void failsP3OnAReadOfAnUncommittedEffect() throws Exception {
    calls.add(readBalance(5, 1, 40));
    assertViolates(Promise.P3, "that this version does not have");
  }

  @Test
  void failsP3OnAReadOfAVersionThatNeverExisted() throws Exception {
    calls.add(readBalance(20, 3, 40));
    assertViolates(Promise.P3, "no commit created");
  }

  @Test
  void failsP3OnAReadBeforeTheCommitWasRequested() throws Exception {
    calls.add(readBalance(5, 2, 40));
    assertViolates(Promise.P3, "before a commit in it was requested");
  }

  @Test
  void failsP3OnAHistoryReadOfAnotherBranch() throws Exception {
    HistoryRecord.Builder entry =
        HistoryRecord.newBuilder()
            .setVersion(1)
            .setDecision(first.decision())
            .setBranchId(first.getId())
            .setCommitTimestamp(1000)
            .setEffects(ByteString.copyFrom(PartCodec.encodePart(first.listEffects(0))));
    HistoryQuery query =
        HistoryQuery.newBuilder().setResource(berth).setFromVersion(1).setLimit(5).build();
    calls.add(
        new Call.ReadHistory(
            createSpan(1, 5), query, HistoryAnswer.newBuilder().addRecords(entry).build(), ""));
    assertPasses();
    entry.setBranchId(second.getId());
    calls.add(
        new Call.ReadHistory(
            createSpan(1, 5), query, HistoryAnswer.newBuilder().addRecords(entry).build(), ""));
    assertViolates(Promise.P3, "a record that was not committed");
  }

  @Test
  void failsP3OnAWinnerThatNoCallNamed() throws Exception {
    calls.set(1, createCommit(createBooking("run1-second", 70, 1), 0, 10, UNKNOWN));
    assertViolates(Promise.P3, "no call in the histories asked for that");
    calls.remove(1);
    assertViolates(Promise.P3, "run1-second");
  }

  @Test
  void failsP3OnACommitAfterARefusal() throws Exception {
    calls.set(
        1,
        createCommit(second, 0, 10, Call.Outcome.createFailure(Call.Status.REFUSED, "overload")));
    assertViolates(Promise.P3, "run1-second");
  }

  @Test
  void failsP3OnEffectsThatAreNotTheWinners() throws Exception {
    Call.Branch altered = new Call.Branch(second.getId(), first.effects());
    calls.set(
        1,
        new Call.Commit(createSpan(0, 11), second.decision(), 0, List.of(altered), getOutcome(1)));
    assertViolates(Promise.P3, "is not the id of the effects");
  }

  @Test
  void failsP4OnAStaleRead() throws Exception {
    calls.add(readBalance(20, 1, 100));
    assertViolates(Promise.P4, "a read that does not show it");
  }

  @Test
  void failsP4OnAStaleReadInAnotherHistory() throws Exception {
    assertViolates(
        checkFiles(writeHistory(calls), writeHistory(List.of(readBalance(13, 1, 100)))),
        Promise.P4,
        "a read that");
  }

  @Test
  void allowsForTheClockToleranceBetweenHistories() throws Exception {
    Call.ReadResource read = (Call.ReadResource) readBalance(12, 1, 100);
    Call.Span span =
        new Call.Span(1, read.span().startNanos() + 50_000_000, read.span().endNanos());
    Call shortlyAfter = new Call.ReadResource(span, read.query(), read.answer(), "");
    assertThat(checkFiles(writeHistory(calls), writeHistory(List.of(shortlyAfter))).getViolations())
        .isEmpty();
    calls.add(shortlyAfter);
    assertViolates(Promise.P4, "a read that");
  }

  @Test
  void failsP4OnALaterLaunchThatIsOrderedFirst() throws Exception {
    calls.set(0, createCommit(first, 1, 20, getOutcome(0)));
    assertViolates(Promise.P4, "the launch of an earlier version");
  }

  @Test
  void failsP4OnlyIfTheSameClientsNextCommitIsOrderedFirst() throws Exception {
    Call.Commit commit = (Call.Commit) calls.getFirst();
    calls.set(
        0,
        new Call.Commit(
            createSpan(1, 20), commit.decision(), 0, commit.branches(), commit.outcome()));
    assertPasses();
    calls.set(
        0,
        new Call.Commit(
            createSpan(0, 20), commit.decision(), 0, commit.branches(), commit.outcome()));
    assertViolates(Promise.P4, "the same client's commit");
  }

  @Test
  void failsP5OnATimeoutThatIsReportedAsAborted() throws Exception {
    calls.add(
        createCommit(
            createBooking("run1-slow", 20, 1),
            0,
            20,
            Call.Outcome.createFailure(Call.Status.ABORTED, "")));
    assertViolates(Promise.P5, "ABORTED without a certificate");
  }

  @Test
  void failsP5OnACommitThatIsReportedAsAborted() throws Exception {
    calls.set(
        1,
        createCommit(
            second,
            0,
            10,
            new Call.Outcome(
                Call.Status.ABORTED, ByteString.EMPTY, 0, getOutcome(1).certificate(), "")));
    assertViolates(Promise.P5, "outcome=COMMITTED");
  }

  @Test
  void failsP5OnAnAbortThatNoCallAskedFor() throws Exception {
    DecisionKey decision = SampleBranch.createDecision(config, 0, "run1-aborted");
    Result.Builder verdict = Result.newBuilder();
    verdict
        .getVerdictBuilder()
        .setDecision(decision)
        .getOutcomeBuilder()
        .setKind(OutcomeKind.ABORTED)
        .setSequence(3);
    Certificate certificate = home.createCertificate(home.appendBlock(verdict.build()), 0);
    assertViolates(Promise.P5, "is ABORTED, but no call");
    calls.add(
        new Call.Abort(
            createSpan(0, 20),
            decision,
            new Call.Outcome(Call.Status.ABORTED, ByteString.EMPTY, 0, certificate, "")));
    assertPasses();
  }

  @Test
  void toleratesTheCallsThatAKilledProcessDidNotWrite() throws Exception {
    Path file = writeHistory(calls);
    String text = Files.readString(file);
    Files.writeString(file, text.substring(0, text.indexOf("run1-second")));
    CheckReport report = checkFiles(file);
    assertThat(report.isPassed()).isTrue();
    assertThat(report.toString()).contains("has no footer");
  }

  @Test
  void namesAMalformedLine() throws Exception {
    Path file = writeHistory(calls);
    Files.writeString(
        file, Files.readString(file).replace("\"name\":\"run1-second\"", "\"name\":7"));
    assertThatThrownBy(() -> checkFiles(file))
        .hasMessageContaining("line 3")
        .hasMessageContaining("field name");
  }
}
