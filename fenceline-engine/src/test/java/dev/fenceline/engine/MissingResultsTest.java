package dev.fenceline.engine;

import static dev.fenceline.engine.TestCluster.postLine;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.Request;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica that has answered a read must also execute it, since its client may order it. */
class MissingResultsTest {
  private static final Effect BLOCKED_LINE = postLine("T01/z1/blocked", 1);
  private static final Effect FREE_LINE = postLine("T01/z1/free", 1);

  private final TestCluster cluster =
      new TestCluster(
          Map.of(Setting.RESOURCE_FLUSH_INTERVAL_MS, 0L, Setting.RETENTION_SECONDS, 60L), 1);
  private final TestGroup group = cluster.getGroup(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lacksAQueuedCommitOnlyIfAnEarlierResultIsMissing(boolean isInBacklog) {
    cluster.reserveAttempt(1, cluster.createAttempt(BLOCKED_LINE));
    Query query = commitEffects(BLOCKED_LINE, FREE_LINE);
    long sequence = group.engine.getLastReceipt().getSequence();
    cluster.timeMs += isInBacklog ? 1_100 : 0;
    group.executeBlock(List.of());
    assertThat(group.store.countRows(KeySpace.BACKLOG_COMMIT)).isEqualTo(isInBacklog ? 1 : 0);

    assertThat(lacksResults(query, sequence + 1)).isTrue();
    assertThat(lacksResults(query, sequence)).isFalse();
  }

  @Test
  void lacksNothingForADecisionWithAnEmptyHomeOrName() {
    Query.Builder noName = commitEffects(FREE_LINE).toBuilder();
    Query.Builder noHome = noName.clone();
    noName.getAppliedEffectsBuilder().clearName();
    noHome.getAppliedEffectsBuilder().clearHome();

    assertThat(lacksResults(noName.build(), 3)).isFalse();
    assertThat(lacksResults(noHome.build(), 3)).isFalse();
  }

  @Test
  void lacksAPrunedDecisionOnlyUntilThePruningIsStored() {
    Query query = commitEffects(FREE_LINE);
    cluster.timeMs += 100_000;
    group.executeBlock(List.of());
    byte[] engineKey = KeySpace.ENGINE.createKey(0);
    byte[] unprunedEngineRow = Objects.requireNonNull(group.store.get(engineKey));
    Request.Builder acknowledgement = Request.newBuilder();
    acknowledgement.getAcknowledgeBuilder().setSequence(2);
    for (int consumer = 0; consumer < 2; consumer++) {
      group.submitRequest(Principal.ofConsumer(consumer), acknowledgement.build());
    }
    assertThat(group.store.countRows(KeySpace.NAMED_DECISION)).isZero();

    assertThat(lacksResults(query, 3)).isFalse();
    group.store.put(engineKey, unprunedEngineRow);
    assertThat(lacksResults(query, 3)).isTrue();
  }

  @Test
  void lacksACommitThatOutlivesItsPrunedDate() {
    Query pruned = commitEffects(FREE_LINE);
    long date = pruned.getAppliedEffects().getDate();
    cluster.timeMs += 50_000;
    group.acknowledgeBlocks(0);
    // The lease has ended, so the commit has no copy.
    Query query =
        commitEffects(
            cluster.createDecision().toBuilder().setDate(date),
            TestCluster.acquireLease("T01/z1/berth", date, date + 40));
    long sequence = group.engine.getLastReceipt().getSequence();
    cluster.timeMs += 20_000;
    for (int consumer = 0; consumer < 4; consumer++) {
      group.acknowledgeBlocks(consumer % 2);
    }

    assertThat(group.readAnswer(pruned.toBuilder()).hasRefusal()).isTrue();
    assertThat(group.readAnswer(query.toBuilder()).getAppliedEffects().getAppliedCount()).isOne();
    assertThat(group.store.countRows(KeySpace.APPLIED_COPY)).isZero();
    assertThat(lacksResults(query, sequence + 1)).isTrue();
    assertThat(lacksResults(query, sequence)).isFalse();
  }

  /** An inspection reads the applied effects of a part that a restore has marked as missing. */
  @Test
  void lacksTheCommitsThatARestoreInspects() {
    Request.Builder request = Request.newBuilder();
    request
        .getRestoreBuilder()
        .getInspectBuilder()
        .addPartsBuilder()
        .setDecision(commitEffects(FREE_LINE).getAppliedEffects());
    long sequence = group.engine.getLastReceipt().getSequence();
    ParsedBatch batch = group.createBatch(Principal.OPERATOR, request.build());

    assertThat(HistoryReads.canExecute(batch, () -> sequence + 1, () -> group.engine)).isFalse();
    assertThat(HistoryReads.canExecute(batch, () -> sequence, () -> group.engine)).isTrue();
  }

  private Query commitEffects(Effect... effects) {
    return commitEffects(cluster.createDecision().toBuilder(), effects);
  }

  /** Commits with group 1 as the home, and returns the query for the applied effects. */
  private Query commitEffects(DecisionKey.Builder decision, Effect... effects) {
    Attempt attempt =
        cluster.createAttempt(decision.setHome("T01/z1").build(), List.of(List.of(effects)));
    cluster.commitAttempt(attempt);
    return Query.newBuilder().setAppliedEffects(attempt.getDecision()).build();
  }

  private boolean lacksResults(Query query, long boundary) {
    return group.engine.lacksResults(query, boundary);
  }
}
