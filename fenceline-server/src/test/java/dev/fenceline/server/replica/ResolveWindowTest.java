package dev.fenceline.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.StateMachine.Reservation;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.wire.Attempt;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A leader's window, which starts with replica 0 and is polled every 100 ms. */
final class ResolveWindowTest {
  private static final int BACKLOG_COUNT = 20;
  private static final ClusterConfig CONFIG =
      new ClusterConfig(
          ByteString.copyFromUtf8("cluster"),
          "",
          1,
          Map.of(),
          Map.of("T01", new ClusterConfig.Terminal(List.of(0), Map.of())),
          Map.of());

  private record Batch(ByteString digest, long timeMs, int replicaIndex, int requestCount) {}

  private ResolveWindow window =
      new ResolveWindow(0, 0, ResolveWindow.NEIGHBOR_TIMEOUT_NANOS, new Random(1), 0);
  private final List<Batch> batches = new ArrayList<>();
  private List<Reservation> overdue = createReservations(0, BACKLOG_COUNT, 500);
  private long nowMs;

  @Test
  void doublesTheTimeoutAfterTwoSilentReplicasAndSendsSamples() {
    runFor(31_000);
    assertThat(batches)
        .extracting(Batch::timeMs)
        .containsExactly(0L, 800L, 1_600L, 3_200L, 6_400L, 12_800L, 20_800L, 28_800L);
    assertThat(batches).extracting(Batch::replicaIndex).containsExactly(0, 1, 2, 3, 4, 5, 6, 0);
    assertThat(batches.subList(1, batches.size()))
        .allMatch(batch -> batch.requestCount == ResolveWindow.SAMPLE_REQUEST_COUNT);
  }

  @Test
  void rotatesAmongThreeReplicasAsAFollower() {
    window = new ResolveWindow(1, 5, ResolveWindow.NEIGHBOR_TIMEOUT_NANOS, new Random(1), 0);
    runFor(13_000);
    assertThat(batches).extracting(Batch::replicaIndex).containsExactly(5, 6, 0, 5, 6, 0);
  }

  @Test
  void sendsAFullBatchAfterEachAnswerOfASlowGroup() {
    runFor(1_700);
    for (int count = 1; count <= 5; count++) {
      runFor(1_200);
      answerLastBatch();
      overdue = createReservations(count * BACKLOG_COUNT, BACKLOG_COUNT, 500);
      runFor(100);
      assertThat(batches.getLast().requestCount).isEqualTo(BACKLOG_COUNT);
      assertThat(batches.getLast().replicaIndex).isEqualTo(2);
    }
    assertThat(batches).hasSize(8);
  }

  @Test
  void endsTheBackoffAfterAPromptAnswer() {
    runFor(6_500);
    answerLastBatch();
    batches.clear();
    runFor(1_000);
    assertThat(batches).extracting(Batch::timeMs).containsExactly(6_500L, 7_300L);
  }

  @Test
  void asksForANewAttemptAtOnceWhileAnOldOneBacksOff() {
    overdue = createReservations(0, 1, 60_000);
    runFor(100);
    answerLastBatch();
    runFor(500);
    assertThat(batches).hasSize(1);

    overdue = List.of(overdue.getFirst(), createReservations(1, 1, 500).getFirst());
    runFor(100);
    assertThat(batches).extracting(Batch::requestCount).containsExactly(1, 1);
  }

  @Test
  void leavesAReplicaThatAnswersAndSettlesNothing() {
    overdue = createReservations(0, 1, 60_000);
    while (batches.size() < 3) {
      runFor(100);
      answerLastBatch();
    }
    assertThat(batches).extracting(Batch::replicaIndex).containsExactly(0, 1, 2);
  }

  private void runFor(long durationMs) {
    for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs += 100) {
      long nowNanos = TimeUnit.MILLISECONDS.toNanos(nowMs);
      window.update(overdue, nowNanos);
      List<Reservation> due =
          window.isAwaitingReply() ? List.of() : window.startBatch(overdue, nowNanos);
      if (!due.isEmpty()) {
        ByteString digest = ByteString.copyFromUtf8("batch-" + nowMs);
        window.recordBatch(digest, due, nowNanos);
        batches.add(new Batch(digest, nowMs, window.getReplicaIndex(), due.size()));
      }
    }
  }

  private void answerLastBatch() {
    window.recordReply(batches.getLast().digest, TimeUnit.MILLISECONDS.toNanos(nowMs));
  }

  private static List<Reservation> createReservations(int firstNumber, int count, long ageMs) {
    return IntStream.range(firstNumber, firstNumber + count)
        .mapToObj(number -> new Reservation(createAttempt(number), ageMs, List.of(), List.of(0)))
        .toList();
  }

  private static ParsedAttempt createAttempt(int number) {
    Attempt.Builder attempt = Attempt.newBuilder();
    attempt.getDecisionBuilder().setHome("T01/quay").setName("call-" + number).setDate(86_400);
    attempt.addFencesBuilder();
    ByteString digest = ByteString.copyFrom(new byte[32]);
    attempt.addCandidatesBuilder().addPartsBuilder().setDigest(digest);
    return ParsedAttempt.parseAttempt(CONFIG, attempt.build().toByteString());
  }
}
