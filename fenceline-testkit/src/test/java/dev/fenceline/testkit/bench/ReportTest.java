package dev.fenceline.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.testkit.bench.Figures.Counter;
import dev.fenceline.testkit.workload.PlannedDecision;
import dev.fenceline.testkit.workload.ProfileOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long SECOND = 1000 * MILLISECOND;
  private static final DecisionId ID = new DecisionId("T01/quay-1", 0, "name");
  private static final Outcome REJECTED =
      new Outcome.Rejected(
          ID, List.of(), Certificate.getDefaultInstance(), false, Instant.EPOCH, 2);
  private static final Outcome UNKNOWN = new Outcome.Unknown(ID, "timeout", 1);

  @TempDir Path directory;

  @Test
  void aTimeoutIsInfiniteAndTheWarmupIsOmitted() {
    Measurements measurements = createMeasurements("run");
    recordCall(measurements, 0, 0, UNKNOWN, 10);
    for (int index = 0; index < 99; index++) {
      recordCall(measurements, 0, 2 * SECOND, REJECTED, 10);
    }
    recordCall(measurements, 0, 2 * SECOND, UNKNOWN, 10);
    JsonNode latency = Report.createReport(measurements, null, List.of()).path("commit_latency_ms");
    assertThat(latency.at("/all/count").asLong()).isEqualTo(100);
    assertThat(latency.at("/all/p99").asDouble()).isBetween(10.0, 10.02);
    assertThat(latency.at("/all/p999").isNull()).isTrue();
    assertThat(latency.at("/multi_group/p50").isNull()).isTrue();
  }

  @Test
  void mergedFilesGiveTheFiguresOfOneProcess() throws IOException {
    Measurements whole = createMeasurements("run");
    List<Measurements> shares = List.of(createMeasurements("run"), createMeasurements("run"));
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < 2000; index++) {
      Outcome outcome = random.nextInt(200) == 0 ? UNKNOWN : REJECTED;
      int latencyMillis = random.nextInt(1, 50 + index % 2 * 5000);
      recordCall(whole, index % 2, index * 5L * MILLISECOND, outcome, latencyMillis);
      recordCall(
          shares.get(index % 2), index % 2, index * 5L * MILLISECOND, outcome, latencyMillis);
    }
    Measurements merged = copyThroughFile(shares.get(0));
    merged.addMeasurements(copyThroughFile(shares.get(1)));
    List<Report.Window> windows = List.of(new Report.Window("middle", 3, 6));
    ObjectNode report = Report.createReport(merged, null, windows);
    assertThat(report).isEqualTo(Report.createReport(whole, null, windows));
    assertThat(report.at("/windows/middle/decision_count").asLong()).isEqualTo(600);
    assertThatThrownBy(() -> merged.addMeasurements(shares.get(1))).hasMessageContaining("repeats");
    assertThatThrownBy(() -> merged.addMeasurements(createMeasurements("other")))
        .hasMessageContaining("another run");
  }

  @Test
  void theReportOfATenMinuteShareIsSmall() throws IOException {
    Measurements measurements = createMeasurements("run");
    SplittableRandom random = new SplittableRandom(1);
    for (long nanos = 0; nanos < 600 * SECOND; nanos += SECOND / 750) {
      PlannedDecision plan = createPlan(0, nanos, 1);
      long latency = (long) (15 * MILLISECOND * Math.exp(random.nextGaussian() / 2));
      measurements.recordChoice(plan, 0, nanos);
      measurements.recordCommitCall(plan, 0, random.nextBoolean(), REJECTED, nanos + latency);
      measurements.recordDelivery(plan, 2 * latency);
      measurements.recordDisposition(plan, Counter.COMMITTED, 1);
    }
    copyThroughFile(measurements);
    assertThat(Files.size(directory.resolve("report.json"))).isLessThan(200_000);
  }

  @Test
  void countsADecisionWithSeveralLinesOnce() {
    Measurements measurements = createMeasurements("run");
    DispositionRecorder dispositions = new DispositionRecorder(measurements);
    PlannedDecision line = createPlan(0, 2 * SECOND, 4);
    dispositions.recordLine(line, Counter.UNKNOWN, 0);
    dispositions.recordLine(line, Counter.COMMITTED, 0);
    dispositions.recordLine(line, Counter.COMMITTED, 2);
    dispositions.recordLine(line, Counter.ABANDONED, 0);
    JsonNode report = Report.createReport(measurements, null, List.of());
    assertThat(report.path("decision_count").asLong()).isEqualTo(1);
    assertThat(report.path("committed").asLong()).isEqualTo(1);
    assertThat(report.path("winning_rank_histogram").toString()).isEqualTo("{\"2\":1}");
  }

  @Test
  void aStallExcludesIdleTimeAndSpansTimeouts() {
    StallTracker tracker = new StallTracker();
    tracker.startCall(100);
    assertThat(tracker.endCall(105, true)).isEqualTo(5);
    tracker.startCall(900);
    tracker.startCall(950);
    assertThat(tracker.endCall(1000, false)).isEqualTo(100);
    assertThat(tracker.endCall(1020, true)).isEqualTo(120);
  }

  private Measurements copyThroughFile(Measurements measurements) throws IOException {
    Path file = directory.resolve("report.json");
    ReportFile.writeReport(file, Report.createReport(measurements, null, List.of()), measurements);
    return ReportFile.readMeasurements(file);
  }

  private static Measurements createMeasurements(String runId) {
    ProfileOptions profile =
        ProfileOptions.createPort(200, 10, 1).withExtraRate(ProfileOptions.Component.HOT_BERTH, 5);
    return new Measurements(new RunDescription(runId, profile, null, 1), 10 * SECOND, List.of(), 0);
  }

  private static void recordCall(
      Measurements measurements, int coordinator, long nanos, Outcome outcome, int latencyMillis) {
    PlannedDecision plan = createPlan(coordinator, nanos, 1);
    measurements.recordChoice(plan, 0, nanos);
    measurements.recordCommitCall(plan, 0, false, outcome, nanos + latencyMillis * MILLISECOND);
    measurements.recordDisposition(
        plan, outcome.equals(UNKNOWN) ? Counter.UNKNOWN : Counter.INFEASIBLE, 0);
  }

  private static PlannedDecision createPlan(int coordinator, long nanos, int lineCount) {
    return new PlannedDecision(
        nanos,
        0,
        coordinator,
        ID.name(),
        ID.home(),
        PlannedDecision.Action.COMMIT,
        List.of(),
        PlannedDecision.Category.ORDINARY,
        nanos,
        lineCount);
  }
}
