package dev.fenceline.testkit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceQuery;
import dev.fenceline.testkit.fixture.SampleBranch;
import dev.fenceline.testkit.fixture.SigningClusterTestBase;
import dev.fenceline.testkit.history.Call;
import dev.fenceline.testkit.history.HistoryHeader;
import dev.fenceline.testkit.history.HistoryWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/**
 * A correct run for tests to doctor: {@code first} and then {@code second} commit a lease in group
 * 0 and a ledger line in group 1. Times are in seconds.
 */
abstract class CheckTestBase extends SigningClusterTestBase {
  static final CheckOptions OPTIONS = new CheckOptions(Duration.ofMillis(100), 0, 1, 1, 2);

  final String berth = getResource(0, "berth");
  final String account = getResource(1, "account");
  final SampleBranch first = createBooking("run1-first", 0, 100);
  final SampleBranch second = createBooking("run1-second", 10, -60);
  final RecordedCluster cluster = new RecordedCluster(config, List.of(home, remote));
  final List<Call> calls = new ArrayList<>();

  @TempDir Path root;

  @BeforeEach
  void recordRun() {
    calls.add(createCommit(first, 0, 1, commitBranch(first, 1)));
    calls.add(createCommit(second, 0, 10, commitBranch(second, 2)));
  }

  SampleBranch createBooking(String name, long start, long amount) {
    return createBranch(
        name,
        new Effect.AcquireLease(berth, start, start + 10, name),
        new Effect.PostLedgerLine(account, amount, 0, ""));
  }

  /** Commits and applies a booking, with the timestamp {@code 1000 * version}. */
  Call.Outcome commitBranch(SampleBranch branch, long version) {
    remote.appendBlock(branch.createApplied(1, 1000 * version, version));
    return commitAtHome(branch, 1000 * version, version);
  }

  Call.Outcome commitAtHome(SampleBranch branch, long timestamp, long... versions) {
    long sequence =
        home.appendBlock(
            branch.createVerdict(home.getHeadSequence() + 1, timestamp),
            branch.createApplied(0, timestamp, versions));
    return new Call.Outcome(
        Call.Status.COMMITTED, branch.getId(), timestamp, home.createCertificate(sequence, 0), "");
  }

  /** Returns a call that is launched at {@code launchTime}, starts 1 s later and takes 1 s. */
  static Call.Commit createCommit(
      SampleBranch branch, int coordinator, long launchTime, Call.Outcome outcome) {
    return new Call.Commit(
        createSpan(coordinator, launchTime + 1),
        branch.decision(),
        TimeUnit.SECONDS.toNanos(launchTime),
        List.of(new Call.Branch(branch.getId(), branch.effects())),
        outcome);
  }

  static Call.Span createSpan(int coordinator, long startTime) {
    return new Call.Span(
        coordinator, TimeUnit.SECONDS.toNanos(startTime), TimeUnit.SECONDS.toNanos(startTime + 1));
  }

  Call readBalance(long startTime, long version, long balance) {
    return new Call.ReadResource(
        createSpan(1, startTime),
        ResourceQuery.newBuilder().setResource(account).setTo(100).setLeaseLimit(10).build(),
        ResourceAnswer.newBuilder().setVersion(version).setBalance(balance).build(),
        "");
  }

  Call.Outcome getOutcome(int callIndex) {
    return ((Call.Commit) calls.get(callIndex)).outcome();
  }

  Path writeHistory(List<Call> historyCalls) throws IOException {
    return writeHistory(new HistoryHeader("run1", 0, 100, false), historyCalls);
  }

  Path writeHistory(HistoryHeader header, List<Call> historyCalls) throws IOException {
    Path file = Files.createTempFile(root, "history", ".jsonl");
    try (HistoryWriter writer = new HistoryWriter(file, header)) {
      historyCalls.forEach(writer::writeCall);
    }
    return file;
  }

  CheckSummary checkShard(CheckOptions options, Path... files)
      throws IOException, InterruptedException {
    return Checker.checkShard(config, cluster, List.of(files), options, _ -> {});
  }

  CheckReport checkFiles(Path... files) throws IOException, InterruptedException {
    return SummaryMerger.mergeSummaries(List.of(checkShard(OPTIONS, files)));
  }

  CheckReport assertPasses() throws IOException, InterruptedException {
    CheckReport report = checkFiles(writeHistory(calls));
    assertThat(report.getViolations()).isEmpty();
    return report;
  }

  void assertViolates(Promise promise, String text) throws IOException, InterruptedException {
    assertViolates(checkFiles(writeHistory(calls)), promise, text);
  }

  static void assertViolates(CheckReport report, Promise promise, String text) {
    assertThat(report.getViolations().get(promise))
        .as("%s", report)
        .anyMatch(message -> message.contains(text));
    assertThat(report.isPassed()).isFalse();
  }
}
