package dev.fenceline.engine;

import static dev.fenceline.engine.TestCluster.acquireLease;
import static dev.fenceline.engine.TestCluster.postLine;
import static dev.fenceline.engine.TestCluster.releaseLease;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.engine.query.Barrier;
import dev.fenceline.engine.resource.Quotas;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.HistoryRecord;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceQuery;
import dev.fenceline.protocol.wire.RestoreAnswer;
import dev.fenceline.protocol.wire.RestoreInspection;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.WinnerPart;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits of group 1 behind a reservation whose verdict is missing for seconds. */
class CommitBacklogTest {
  private static final String BERTH = "T01/z1/berth";
  private static final String ACCOUNT = "T01/z1/account";

  private final TestCluster cluster =
      new TestCluster(Map.of(Setting.RESERVATION_QUOTA_BYTES, 100_000L), 1);
  private final TestGroup group = cluster.getGroup(1);

  @Test
  void commitsFarBeyondTheQuotaAndAppliesInBoundedBlocks() {
    Attempt blocker = reserveEffects(postLine(ACCOUNT, 1));
    Effect[] lines = Collections.nCopies(256, postLine(ACCOUNT, 1)).toArray(Effect[]::new);
    for (int count = 0; count < 80; count++) {
      commitLocally(lines);
    }
    Barrier barrier = createBarrier(ACCOUNT);
    assertThat(group.readResource(ACCOUNT).getBalance()).isZero();
    assertThat(group.engine.isBacklogDue()).isFalse();

    cluster.cancelAttempt(blocker);
    List<Long> versions = new ArrayList<>();
    while (group.engine.isBacklogDue()) {
      long awaited = barrier.findBlocker();
      group.executeBlock(List.of());
      assertThat(group.engine.takeReleasedBlockers()).contains(awaited);
      versions.add(group.readResource(ACCOUNT).getVersion());
      assertThat(group.readResource(ACCOUNT).getBalance()).isEqualTo(256 * versions.getLast());
    }

    assertThat(versions).containsExactly(32L, 64L, 80L);
    assertThat(TestGroup.isCleared(barrier)).isTrue();

    group.store.scan(
        KeySpace.BACKLOG_COMMIT.createKey(0),
        KeySpace.BACKLOG_RESOURCE.createKey(Long.MAX_VALUE),
        (key, _) -> {
          throw new AssertionError("a row remains in the key space " + key[0]);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 8})
  void boundsTheBytesOfADrainByTheNumberOfSettlements(int blockerCount) {
    int commitCount = 20;
    List<Effect> lines =
        IntStream.range(0, 64).<Effect>mapToObj(index -> postLine(ACCOUNT + index, 1)).toList();
    int lineCount = lines.size() / blockerCount;
    List<Attempt> blockers = new ArrayList<>();
    for (int start = 0; start < lines.size(); start += lineCount) {
      blockers.add(reserveEffects(lines.subList(start, start + lineCount).toArray(Effect[]::new)));
    }
    for (int count = 0; count < commitCount; count++) {
      commitLocally(lines.toArray(Effect[]::new));
    }
    long commitBytes = (long) commitCount * lines.size() * Quotas.LIMIT_BYTES_PER_EFFECT;
    assertThat(group.engine.estimateDrainBytes()).isEqualTo(3L * (blockerCount + 1) * commitBytes);

    for (Attempt blocker : blockers) {
      cluster.timeMs += 1_100;
      group.executeBlock(List.of());
      long estimatedBytes = group.engine.estimateDrainBytes();
      assertThat(group.createRestartedEngine().estimateDrainBytes()).isEqualTo(estimatedBytes);
      group.appliedResults.clear();
      cluster.cancelAttempt(blocker);
      while (group.engine.isBacklogDue()) {
        group.executeBlock(List.of());
      }
      assertThat(group.appliedResults).hasSize(commitCount);
      long resultBytes = group.appliedResults.stream().mapToLong(Applied::getSerializedSize).sum();
      assertThat(estimatedBytes - group.engine.estimateDrainBytes())
          .isGreaterThanOrEqualTo(3 * resultBytes);
    }

    assertThat(group.engine.estimateDrainBytes()).isZero();
  }

  /** A commit of rules version 2 has no recorded duplicates, so it counts for each resource. */
  @Test
  void boundsTheDrainOfABacklogThatBeganUnderVersion2() {
    group.rules = RulesVersion.V2;
    cluster.getGroup(0).rules = RulesVersion.V2;
    Effect[] lines =
        IntStream.range(0, 64)
            .mapToObj(index -> postLine(ACCOUNT + index, 1))
            .toArray(Effect[]::new);
    long commitBytes = (long) lines.length * Quotas.LIMIT_BYTES_PER_EFFECT;
    Attempt blocker = reserveEffects(lines);
    commitLocally(lines);
    assertThat(KeySpace.loadEngineRow(group.store).getBacklogDuplicateByteCount()).isZero();
    group.rules = RulesVersion.V3;
    commitLocally(lines);
    assertThat(group.engine.estimateDrainBytes())
        .isBetween(3 * 2 * 2 * commitBytes, 3 * 2 * 64 * commitBytes);

    cluster.cancelAttempt(blocker);
    commitLocally(postLine(ACCOUNT, 1));

    assertThat(group.engine.estimateDrainBytes()).isZero();
    assertThat(KeySpace.loadEngineRow(group.store).getBacklogDuplicateByteCount()).isZero();
  }

  @Test
  void commitsBeyondTheQuotaAfterAPastClockJump() {
    cluster.getGroup(0).clockSkewMs = 3_600_000;
    cluster.commitRemotely(postLine(ACCOUNT, 0));
    reserveEffects(postLine(ACCOUNT, 1));
    Effect[] lines = Collections.nCopies(256, postLine(ACCOUNT, 1)).toArray(Effect[]::new);
    for (int count = 0; count < 20; count++) {
      commitLocally(lines);
    }

    assertThat(group.store.countRows(KeySpace.BACKLOG_COMMIT)).isGreaterThanOrEqualTo(18);
  }

  @Test
  void ordersALateVerdictAmongTheCommitsOfTheBacklog() {
    Attempt blocker = reserveEffects(postLine(ACCOUNT, 1));
    commitLocally(postLine(ACCOUNT, 1));
    Attempt late = cluster.createAttempt(postLine(ACCOUNT, 1), acquireLease(BERTH, 0, 10));
    TestGroup.Reply verdict = cluster.commitAttempt(late, cluster.reserveAttempt(1, late));
    commitLocally(postLine(ACCOUNT, 1), acquireLease(BERTH, 10, 20));
    cluster.finalizeVerdict(1, verdict);
    commitLocally(postLine(ACCOUNT, 1));
    assertThat(group.readResource(BERTH).getVersion()).isEqualTo(2);
    assertThat(group.readResource(ACCOUNT).getVersion()).isZero();

    cluster.cancelAttempt(blocker);
    commitLocally(new Effect.ExpectVersion(ACCOUNT, 4), postLine(ACCOUNT, 1));

    assertThat(group.readHistory(ACCOUNT, 1, 10).getRecordsList())
        .extracting(HistoryRecord::getCommitTimestamp)
        .hasSize(5)
        .isSorted();
  }

  @Test
  void reservesBeyondTheQuotaAfterPromptVerdicts() {
    commitRemotelyBehindABlocker(/* isVerdictLate= */ false);
  }

  @Test
  void reservesBeyondTheQuotaAfterLateVerdicts() {
    commitRemotelyBehindABlocker(/* isVerdictLate= */ true);
  }

  @Test
  void reservesBeyondTheQuotaAfterLateVerdictsWithinTheReorderLimit() {
    commitWithVerdictsBehindLaterCommits(60);
  }

  @Test
  void reservesBeyondTheQuotaAfterLateVerdictsBeyondTheReorderLimit() {
    commitWithVerdictsBehindLaterCommits(65);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void appliesShuffledLateVerdictsInTimestampOrder(long seed) {
    Attempt blocker = reserveEffects(postLine(ACCOUNT, 1));
    List<TestGroup.Reply> verdicts = new ArrayList<>();
    for (int count = 0; count < 40; count++) {
      Attempt late = cluster.createAttempt(postLine(ACCOUNT, 100));
      verdicts.add(cluster.commitAttempt(late, cluster.reserveAttempt(1, late)));
      commitLocally(postLine(ACCOUNT, 1));
    }
    Collections.shuffle(verdicts, new SplittableRandom(seed));
    for (TestGroup.Reply verdict : verdicts) {
      cluster.finalizeVerdict(1, verdict);
      commitLocally(postLine(ACCOUNT, 1));
    }

    cluster.cancelAttempt(blocker);
    do {
      group.executeBlock(List.of());
    } while (group.engine.isBacklogDue());

    assertThat(group.readHistory(ACCOUNT, 1, 200).getRecordsList())
        .extracting(HistoryRecord::getCommitTimestamp)
        .hasSize(120)
        .isSorted();
    assertThat(group.store.countRows(KeySpace.BACKLOG_ENTRY)).isZero();
  }

  @Test
  void appliesLateVerdictsOfOneCheckpointInTimestampOrder() {
    Attempt blocker = reserveEffects(postLine(ACCOUNT, 1));
    List<TestGroup.Reply> verdicts = new ArrayList<>();
    for (int count = 0; count < 6; count++) {
      Attempt late = cluster.createAttempt(postLine(ACCOUNT, 100));
      verdicts.add(cluster.commitAttempt(late, cluster.reserveAttempt(1, late)));
      commitLocally(postLine(ACCOUNT, 1));
    }
    for (int firstIndex : new int[] {1, 0}) {
      for (int index = firstIndex; index < verdicts.size(); index += 2) {
        cluster.finalizeVerdict(1, verdicts.get(index));
      }
      commitLocally(postLine(ACCOUNT, 1));
    }
    assertThat(group.readResource(ACCOUNT).getBalance()).isZero();

    cluster.cancelAttempt(blocker);
    group.executeBlock(List.of());

    assertThat(group.readResource(ACCOUNT).getBalance()).isEqualTo(608);
    assertThat(group.readHistory(ACCOUNT, 1, 100).getRecordsList())
        .extracting(HistoryRecord::getCommitTimestamp)
        .hasSize(14)
        .isSorted();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void keepsTheOrderWhileVerdictsAndCommitsArriveBetweenItsBlocks(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Supplier<Effect> drawLine = () -> postLine(ACCOUNT + random.nextInt(3), 1);
    List<Runnable> settlements = new ArrayList<>();
    int partialDrainCount = 0;
    for (int round = 0; round < 2; round++) {
      Attempt blocker = reserveEffects(drawLine.get(), drawLine.get());
      for (int step = 0; step < 200; step++) {
        boolean wasDue = group.engine.isBacklogDue();
        if (step == 180) {
          cluster.cancelAttempt(blocker);
        } else if (random.nextInt(6) == 0) {
          Attempt late = cluster.createAttempt(drawLine.get(), drawLine.get());
          TestGroup.Reply verdict = cluster.commitAttempt(late, cluster.reserveAttempt(1, late));
          settlements.add(() -> cluster.finalizeVerdict(1, verdict));
        } else if (!settlements.isEmpty() && random.nextInt(3) == 0) {
          settlements.remove(random.nextInt(settlements.size())).run();
        } else {
          List<Effect> lines = new ArrayList<>(Collections.nCopies(200, drawLine.get()));
          lines.add(drawLine.get());
          commitLocally(lines.toArray(Effect[]::new));
        }
        partialDrainCount += wasDue && group.engine.isBacklogDue() ? 1 : 0;
      }
    }
    settlements.forEach(Runnable::run);
    while (group.engine.isBacklogDue()) {
      group.executeBlock(List.of());
    }

    assertThat(partialDrainCount).isPositive();
    for (int index = 0; index < 3; index++) {
      assertThat(TestGroup.isCleared(createBarrier(ACCOUNT + index))).isTrue();
      List<HistoryRecord> records = new ArrayList<>();
      while (records.size() < group.readResource(ACCOUNT + index).getVersion()) {
        records.addAll(
            group.readHistory(ACCOUNT + index, records.size() + 1, 100).getRecordsList());
      }
      assertThat(records)
          .extracting(HistoryRecord::getCommitTimestamp)
          .isSorted()
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void hidesItsLeasesFromReadsButNotFromAdmission() {
    commitLocally(acquireLease(BERTH, 0, 10));
    ResourceAnswer expected = group.readResource(BERTH);
    reserveEffects(acquireLease(BERTH, 100, 110));
    Attempt queued = commitLocally(releaseLease(BERTH, 0), acquireLease(BERTH, 5, 20));

    assertThat(group.readResource(BERTH)).isEqualTo(expected);
    assertThat(
            cluster
                .reserveAttempt(1, cluster.createAttempt(acquireLease(BERTH, 15, 16)))
                .listStatuses())
        .containsExactly(CandidateStatus.INFEASIBLE);
    assertThat(
            TestGroup.isCleared(
                createBarrier(Query.newBuilder().setAppliedEffects(queued.getDecision()))))
        .isFalse();
  }

  @Test
  void refusesAReadThatWouldUndoMoreThanTheQuotasHold() {
    reserveEffects(acquireLease(BERTH, 100, 110));
    List<Effect> pairs = new ArrayList<>();
    while (pairs.size() < Limits.MAX_EFFECTS_PER_BRANCH) {
      Collections.addAll(pairs, acquireLease(BERTH, 0, 10), releaseLease(BERTH, 0));
    }
    for (int count = 0; count < 257; count++) {
      commitLocally(pairs.toArray(Effect[]::new));
    }

    Answer answer =
        group.readAnswer(
            Query.newBuilder().setResource(ResourceQuery.newBuilder().setResource(BERTH)));

    assertThat(answer.getRefusal().getCode()).isEqualTo(ErrorCode.RESOURCE_EXHAUSTED);
  }

  @Test
  void listsItsCommitsForARestoredHome() {
    reserveEffects(postLine(ACCOUNT, 1));
    List<Long> timestamps = new ArrayList<>();
    for (int count = 0; count < 3; count++) {
      commitLocally(postLine(ACCOUNT, 1));
      timestamps.add(cluster.commitRemotely(postLine(ACCOUNT, 1)).getCommitTimestamp());
    }

    RestoreAnswer answer =
        TestRestore.submitStep(
                group,
                RestoreRequest.newBuilder()
                    .setInspect(
                        RestoreInspection.newBuilder().setAfterTimestamp(timestamps.removeFirst())))
            .result()
            .getRestore();

    assertThat(answer.getQueuedPartsList())
        .extracting(WinnerPart::getCommitTimestamp)
        .isEqualTo(timestamps);
  }

  @Test
  void reinstatesTheLostResultsOfABackupsBacklog() {
    Attempt blocker = reserveEffects(postLine(ACCOUNT, 1), acquireLease(BERTH, 100, 110));
    commitLocally(postLine(ACCOUNT, 2), acquireLease(BERTH, 0, 10));
    commitLocally(postLine(ACCOUNT, 3));
    long keptSequence = group.engine.getLastReceipt().getSequence();
    cluster.cancelAttempt(blocker);
    group.executeBlock(List.of());

    TestRestore restore = new TestRestore(cluster, 1, keptSequence);
    restore.importEverything();

    assertThat(restore.lostResults).hasSize(2);
    assertThat(restore.group.appliedResults).isEqualTo(restore.lostResults);
  }

  private void commitRemotelyBehindABlocker(boolean isVerdictLate) {
    reserveEffects(postLine(ACCOUNT, 1));
    Effect[] lines = Collections.nCopies(256, postLine(ACCOUNT, 1)).toArray(Effect[]::new);
    for (int count = 0; count < 8; count++) {
      Attempt attempt = cluster.createAttempt(lines);
      TestGroup.Reply vote = cluster.reserveAttempt(1, attempt);
      assertThat(vote.listStatuses())
          .as("count=%d, result=%s", count, vote.result())
          .containsExactly(CandidateStatus.RESERVED);
      TestGroup.Reply verdict = cluster.commitAttempt(attempt, vote);
      if (isVerdictLate) {
        commitLocally(postLine(ACCOUNT, 1));
      }
      cluster.finalizeVerdict(1, verdict);
      commitLocally(postLine(ACCOUNT, 1));
    }
  }

  /** Each commit has an entry in the backlogs of 256 resources. */
  private void commitWithVerdictsBehindLaterCommits(int laterCommitCount) {
    Effect[] lines =
        IntStream.range(0, 256)
            .mapToObj(index -> postLine(ACCOUNT + index, 1))
            .toArray(Effect[]::new);
    reserveEffects(lines);
    for (int count = 0; count < 2; count++) {
      Attempt attempt = cluster.createAttempt(lines);
      TestGroup.Reply verdict = cluster.commitAttempt(attempt, cluster.reserveAttempt(1, attempt));
      for (int index = 0; index < laterCommitCount; index++) {
        commitLocally(lines);
      }
      cluster.finalizeVerdict(1, verdict);
      commitLocally(lines);
    }
    reserveEffects(lines);
  }

  private Attempt reserveEffects(Effect... effects) {
    Attempt attempt = cluster.createAttempt(effects);
    assertThat(cluster.reserveAttempt(1, attempt).listStatuses())
        .containsExactly(CandidateStatus.RESERVED);
    return attempt;
  }

  /** Commits with group 1 as the home, and lets the commit reach the backlog if it is queued. */
  private Attempt commitLocally(Effect... effects) {
    Attempt attempt =
        cluster.createAttempt(
            cluster.createDecision().toBuilder().setHome("T01/z1").build(),
            List.of(List.of(effects)));
    assertThat(cluster.commitAttempt(attempt).getOutcome().getKind())
        .isEqualTo(OutcomeKind.COMMITTED);
    cluster.timeMs += 1_100;
    group.executeBlock(List.of());
    return attempt;
  }

  private Barrier createBarrier(String resource) {
    return createBarrier(
        Query.newBuilder().setResource(ResourceQuery.newBuilder().setResource(resource)));
  }

  private Barrier createBarrier(Query.Builder query) {
    try {
      return group.engine.createBarrier(Principal.OPERATOR, query.build());
    } catch (RefusalException exception) {
      throw new AssertionError(exception);
    }
  }
}
