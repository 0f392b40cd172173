package dev.fenceline.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.doubles.DigestKeyring;
import dev.fenceline.protocol.CommandCursors;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.CommandScope;
import dev.fenceline.protocol.wire.FailoverAction;
import dev.fenceline.protocol.wire.FailoverState;
import dev.fenceline.protocol.wire.FailoverUpdate;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.SignedChange;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cursors with which consumer 1 starts in group 0, whose initial consumer is consumer 0. */
final class SharedConsumerStartTest {
  private static final Principal APPLICATION = Principal.ofConsumer(1);

  private final TestCluster cluster =
      new TestCluster(
          Map.of(Setting.RESOURCE_FLUSH_INTERVAL_MS, 0L, Setting.RETENTION_SECONDS, 60L), 1);
  private final TestGroup group = cluster.getGroup(0);
  private ClusterConfig config = cluster.config;

  @BeforeEach
  void executeFirstBlock() {
    group.hasConfig = true;
    group.executeBlock(List.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void startsAtTheChangeThatAddsTheConsumer(boolean isPruned) {
    if (isPruned) {
      pruneCurrentBlocks();
    }
    long precedingSequence = getSequence();
    setGroups(0, 1);
    advanceMinutes(10);
    setGroups(0);

    assertStartsAfter(precedingSequence, submitUpdate(FailoverUpdate.newBuilder()));
  }

  @Test
  void startsAfterALaterAcknowledgement() {
    setGroups(0, 1);
    advanceMinutes(1);
    long acknowledgedSequence = getSequence();
    group.acknowledgeBlocks(APPLICATION.index());

    assertStartsAfter(acknowledgedSequence, submitUpdate(FailoverUpdate.newBuilder()));
  }

  @Test
  void startsAtTheFirstBlockForAnInitialConsumer() {
    TestGroup initial = cluster.getGroup(1);
    initial.acknowledgeBlocks(0);

    assertStartsAfter(0, submitUpdate(initial, FailoverUpdate.newBuilder()));
  }

  @Test
  void startsAtTheRestoreIfThePrunedBackupLacksTheConsumer() {
    pruneCurrentBlocks();
    var restore = new TestRestore(cluster, 0, getSequence());
    restore.acceptRestore();
    long precedingSequence = restore.group.engine.getLastReceipt().getSequence();
    restore.runStep(
        restore
            .createStep()
            .setReinstateConsumer(
                FailoverState.newBuilder().setSharedConsumer(APPLICATION.index())));
    setGroups(0, 1);
    restore.resumeGroup();

    assertStartsAfter(precedingSequence, submitUpdate(FailoverUpdate.newBuilder()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restartsAReturningConsumerOnlyIfItsCursorIsPruned(boolean isPruned) {
    long firstSequence = getSequence();
    setGroups(0, 1);
    submitUpdate(
        FailoverUpdate.newBuilder()
            .setAction(FailoverAction.FAILOVER_TAKE_OVER)
            .setInstanceId(7)
            .setRevision(submitUpdate(FailoverUpdate.newBuilder()).getRevision()));
    setGroups(1);
    if (isPruned) {
      pruneCurrentBlocks();
    }
    long secondSequence = getSequence();
    setGroups(0, 1);

    FailoverState state = submitUpdate(FailoverUpdate.newBuilder());

    assertStartsAfter(isPruned ? secondSequence : firstSequence, state);
    assertThat(state.getInstanceId()).isEqualTo(isPruned ? 0 : 7);
    assertThat(state.getEpoch()).isOne();
  }

  @Test
  void skipsNothingIfAMemberAcknowledgesBeyondTheFinishedCursor() {
    long precedingSequence = getSequence();
    setGroups(0, 1);
    submitUpdate(FailoverUpdate.newBuilder());
    advanceMinutes(2);
    group.acknowledgeBlocks(APPLICATION.index());
    pruneThrough(precedingSequence + 1);

    assertStartsAfter(precedingSequence, submitUpdate(FailoverUpdate.newBuilder()));
  }

  private static void assertStartsAfter(long expectedSequence, FailoverState state) {
    assertThat(CommandCursors.getCoveredSequence(state.getFinishedCursor()))
        .isEqualTo(expectedSequence);
    assertThat(state.getClaimedCursor()).isEqualTo(state.getFinishedCursor());
  }

  private long getSequence() {
    return group.engine.getLastReceipt().getSequence();
  }

  private void pruneCurrentBlocks() {
    pruneThrough(getSequence());
  }

  private void pruneThrough(long sequence) {
    advanceMinutes(10);
    assertThat(group.engine.getPrunedSequence()).isGreaterThanOrEqualTo(sequence);
  }

  private void advanceMinutes(int minuteCount) {
    for (int minute = 0; minute < minuteCount; minute++) {
      cluster.timeMs += 60_000;
      group.acknowledgeBlocks(0);
    }
  }

  private void setGroups(Integer... groups) {
    MembershipChange.Builder change = MembershipChange.newBuilder();
    change
        .getMemberBuilder()
        .setPrincipal(APPLICATION.encode())
        .getEntryBuilder()
        .addAllGroups(List.of(groups));
    SignedChange signed =
        MembershipChanges.signChange(config, new DigestKeyring(Principal.OPERATOR), change);
    config = MembershipChanges.applyChanges(config, List.of(signed));
    List<Request> requests = List.of(Request.newBuilder().setMembershipChange(signed).build());
    var keyring = new DigestKeyring(Principal.ofReplica(0, 0));
    cluster
        .getGroup(0)
        .executeBlock(
            List.of(
                ParsedBatch.parseBatch(
                    config, 0, Batches.signBatch(keyring, 0, requests, 0, null).batch())));
  }

  private FailoverState submitUpdate(FailoverUpdate.Builder update) {
    return submitUpdate(cluster.getGroup(0), update);
  }

  private static FailoverState submitUpdate(TestGroup recipient, FailoverUpdate.Builder update) {
    update.setSharedConsumer(APPLICATION.index()).setScope(CommandScope.SCOPE_ALL);
    TestGroup.Reply reply =
        recipient.submitRequest(APPLICATION, Request.newBuilder().setFailover(update).build());
    assertThat(reply.result().hasFailover()).as("%s", reply.result()).isTrue();
    return reply.result().getFailover().getState();
  }
}
