package dev.fenceline.engine;

import static dev.fenceline.engine.TestCluster.acquireLease;
import static dev.fenceline.engine.TestCluster.postLine;
import static dev.fenceline.engine.TestCluster.releaseLease;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.engine.TestGroup.Reply;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.FailureReason;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.ReleaseReason;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LeaseOriginsTest {
  private static final String HOME_BERTH = "T01/z0/berth";
  private static final String BERTH = "T01/z1/berth";

  private TestCluster cluster = new TestCluster();

  @ParameterizedTest
  @ValueSource(longs = {0, 10_000})
  void keepsOriginsOfAppliedAndQueuedCommitsAcrossRestarts(long flushIntervalMs) {
    cluster = new TestCluster(Map.of(Setting.RESOURCE_FLUSH_INTERVAL_MS, flushIntervalMs), 1);
    TestGroup participant = cluster.getGroup(1);
    long first = cluster.commitRemotely(acquireLease(BERTH, 0, 10)).getCommitTimestamp();
    Attempt unsettled = cluster.createAttempt(acquireLease(BERTH, 50, 60));
    cluster.reserveAttempt(1, unsettled);
    long queued =
        cluster
            .commitRemotely(releaseLease(BERTH, 0), acquireLease(BERTH, 0, 10))
            .getCommitTimestamp();
    assertThat(participant.appliedResults).hasSize(1);
    // The group's second replica restarts after a quarter of the blocks.
    for (int index = 0; index < 40; index++) {
      participant.executeBlock(List.of());
    }
    cluster.cancelAttempt(unsettled);
    cluster.commitRemotely(releaseLease(BERTH, 0));
    assertThat(participant.appliedResults)
        .map(PartCodec::decodeLeaseOrigins)
        .containsExactly(List.of(first), List.of(first, queued), List.of(queued));
  }

  @Test
  void serializesACompensationAndAReplacementOfItsLease() {
    long origin = cluster.commitRemotely(acquireLease(BERTH, 0, 10)).getCommitTimestamp();
    Attempt compensation = createCompensation(1, List.of(origin), releaseLease(BERTH, 0));
    Attempt replacement = cluster.createAttempt(releaseLease(BERTH, 0), acquireLease(BERTH, 0, 10));
    assertThat(cluster.reserveAttempt(1, compensation).listStatuses())
        .containsExactly(CandidateStatus.RESERVED);
    assertThat(cluster.reserveAttempt(1, replacement).listStatuses())
        .containsExactly(CandidateStatus.BLOCKED);

    cluster.cancelAttempt(compensation);
    Attempt retry = cluster.createRetry(replacement);
    Reply vote = cluster.reserveAttempt(1, retry);
    assertThat(cluster.reserveAttempt(1, cluster.createRetry(compensation)).listStatuses())
        .containsExactly(CandidateStatus.BLOCKED);
    cluster.finalizeVerdict(1, cluster.commitAttempt(retry, vote));
    assertThat(cluster.reserveAttempt(1, cluster.createRetry(compensation)).listStatuses())
        .containsExactly(CandidateStatus.INFEASIBLE);
  }

  @ParameterizedTest
  @CsvSource({
    "false, 0, RESERVED",
    "true, 0, RESERVED",
    "false, 1, INFEASIBLE",
    "true, 1, INFEASIBLE"
  })
  void blocksACompensationUntilTheRestorationOfItsLeaseIsFinalized(
      boolean isReplaced, long restoredOriginOffset, CandidateStatus expectedStatus) {
    Effect acquire = acquireLease(BERTH, 0, 10);
    Effect release = releaseLease(BERTH, 0);
    long origin = cluster.commitRemotely(acquire).getCommitTimestamp();
    long restoredOrigin = origin + restoredOriginOffset;
    Attempt restoration;
    if (isReplaced) {
      long replacementOrigin = cluster.commitRemotely(release, acquire).getCommitTimestamp();
      restoration =
          createCompensation(1, List.of(replacementOrigin, restoredOrigin), release, acquire);
    } else {
      cluster.commitRemotely(release);
      restoration = createCompensation(1, List.of(restoredOrigin), acquire);
    }
    Reply verdict = cluster.commitAttempt(restoration, cluster.reserveAttempt(1, restoration));
    assertThat(verdict.getOutcome().getKind()).isEqualTo(OutcomeKind.COMMITTED);

    Attempt compensation = createCompensation(1, List.of(origin), release);
    assertThat(cluster.reserveAttempt(1, compensation).listStatuses())
        .containsExactly(CandidateStatus.BLOCKED);
    cluster.finalizeVerdict(1, verdict);
    assertThat(cluster.reserveAttempt(1, cluster.createRetry(compensation)).listStatuses())
        .containsExactly(expectedStatus);
  }

  @ParameterizedTest
  @CsvSource({"true, ORIGIN_COMPENSATED", "false, WINDOW_STILL_HELD"})
  void commitsEitherTheVoidOrTheRestorationOfALease(boolean isVoidFirst, FailureReason expected) {
    Effect acquire = acquireLease(BERTH, 0, 10);
    List<Long> origins = List.of(cluster.commitRemotely(acquire).getCommitTimestamp());
    cluster.commitRemotely(releaseLease(BERTH, 0));
    Effect voiding = new Effect.VoidWindow(BERTH, 0, 10);
    Attempt first = createCompensation(1, origins, isVoidFirst ? voiding : acquire);
    Attempt second = createCompensation(1, origins, isVoidFirst ? acquire : voiding);
    Reply verdict = cluster.commitAttempt(first, cluster.reserveAttempt(1, first));
    assertThat(cluster.reserveAttempt(1, second).listStatuses())
        .containsExactly(CandidateStatus.BLOCKED);

    cluster.finalizeVerdict(1, verdict);

    // The group's second replica restarts after a quarter of the blocks.
    for (int index = 0; index < 40; index++) {
      assertThat(
              cluster
                  .reserveAttempt(1, cluster.createRetry(second))
                  .getVote()
                  .getCandidates(0)
                  .getFailure()
                  .getReason())
          .isEqualTo(expected);
    }
  }

  @Test
  void refusesAVoidOutsideACompensation() {
    assertThat(
            cluster
                .commitAttempt(cluster.createAttempt(new Effect.VoidWindow(HOME_BERTH, 0, 10)))
                .getReleaseReason())
        .isEqualTo(ReleaseReason.INVALID_ATTEMPT);
  }

  @Test
  void refusesACompensationWithoutOrigins() {
    cluster.commitEffects(acquireLease(HOME_BERTH, 0, 10));
    assertThat(
            cluster
                .commitAttempt(createCompensation(0, List.of(), releaseLease(HOME_BERTH, 0)))
                .getReleaseReason())
        .isEqualTo(ReleaseReason.INVALID_ATTEMPT);
  }

  @Test
  void releasesAVersion1LeaseAndNeverRestoresItsOrigin() {
    TestGroup home = cluster.getGroup(0);
    home.rules = RulesVersion.V1;
    cluster.commitEffects(acquireLease(HOME_BERTH, 0, 10));
    assertThat(home.appliedResults.getLast().getLeaseOriginOffsetsList()).isEmpty();
    home.rules = RulesVersion.V2;
    for (Effect effect : List.of(releaseLease(HOME_BERTH, 0), acquireLease(HOME_BERTH, 0, 10))) {
      assertThat(
              cluster
                  .commitAttempt(createCompensation(0, List.of(0L), effect))
                  .getOutcome()
                  .getKind())
          .isEqualTo(OutcomeKind.COMMITTED);
    }
    assertThat(
            cluster
                .commitAttempt(createCompensation(0, List.of(0L), releaseLease(HOME_BERTH, 0)))
                .getReleaseReason())
        .isEqualTo(ReleaseReason.CANDIDATES_EXHAUSTED);
  }

  @Test
  void keepsTheResultsOfCompensationsUnderVersion1() {
    cluster.getGroup(0).rules = RulesVersion.V1;
    cluster.commitEffects(acquireLease(HOME_BERTH, 0, 10));
    assertThat(
            cluster
                .commitAttempt(createCompensation(0, List.of(), releaseLease(HOME_BERTH, 0)))
                .getOutcome()
                .getKind())
        .isEqualTo(OutcomeKind.COMMITTED);
    Effect[] linesWithPair =
        IntStream.range(0, 257)
            .mapToObj(index -> postLine(HOME_BERTH, index == 0 ? Long.MAX_VALUE : 1))
            .toArray(Effect[]::new);
    assertThat(
            cluster
                .commitAttempt(createCompensation(0, List.of(), linesWithPair))
                .getReleaseReason())
        .isEqualTo(ReleaseReason.INVALID_ATTEMPT);
  }

  private Attempt createCompensation(int group, List<Long> origins, Effect... effects) {
    Attempt original = cluster.createAttempt(postLine("T01/z0/account", 1));
    cluster.commitAttempt(original);
    Attempt.Builder attempt =
        cluster
            .createAttempt(
                original.getDecision().toBuilder().setIsCompensation(true).build(),
                List.of(List.of(effects)))
            .toBuilder();
    attempt.getFencesBuilder(group).addAllLeaseOrigins(origins);
    return attempt.setIsLast(false).build();
  }
}
