package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.client.Outcome;
import dev.fenceline.engine.retention.StoredHistory;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.EngineRow;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.HistoryQuery;
import dev.fenceline.protocol.wire.OrderedRead;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ReadRequest;
import dev.fenceline.protocol.wire.ReplicaState;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.SnapshotChunk;
import dev.fenceline.protocol.wire.SnapshotContent;
import dev.fenceline.protocol.wire.SnapshotMessage;
import dev.fenceline.protocol.wire.SnapshotOfferRequest;
import dev.fenceline.protocol.wire.StreamRequest;
import dev.fenceline.server.storage.StateStore;
import dev.fenceline.testkit.byzantine.Behavior;
import dev.fenceline.testkit.byzantine.FaultyBehavior;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Catch-up by changes, and the backfill of history. The monitor compares every stored row. */
final class CatchUpScenarioTest {
  private static final ClusterPlan PLAN =
      ClusterPlan.createDefault(1)
          .withSetting(Setting.RETAINED_LOG_BYTES, 0)
          .withSetting(Setting.RETENTION_SECONDS, 640)
          .withSetting(Setting.CHECKPOINT_INTERVAL_MS, 100)
          .withSetting(Setting.RESOURCE_FLUSH_INTERVAL_MS, 500)
          .withSetting(Setting.SNAPSHOT_CHUNK_BYTES, 1_000);
  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final Query HISTORY_QUERY =
      Query.newBuilder()
          .setHistory(
              HistoryQuery.newBuilder()
                  .setResource(Scenario.getBerth(0))
                  .setFromVersion(1)
                  .setLimit(10))
          .build();
  private static final Query EFFECTS_QUERY =
      Query.newBuilder().setAppliedEffects(Scenario.createId("first").toKey()).build();

  private Scenario scenario;
  private ReplicaNode recipient;
  private Outcome.Committed firstOutcome;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void downloadsOnlyWhatItHasMissed(boolean hasLiars) {
    startGroup(hasLiars ? addLiars(PLAN) : PLAN, 400);
    recipient.kill();
    scenario.commitCommands(0, 40, PAUSE);
    Map<ByteString, Integer> chunkSizes = new HashMap<>();
    scenario.dropFrames(
        (_, _, frame) -> {
          SnapshotChunk chunk = frame.getSnapshot().getChunk();
          chunkSizes.put(chunk.getFromKey(), chunk.getRows().size());
          return false;
        });

    recipient.start();
    scenario.awaitSettlement();

    assertThat(chunkSizes.values().stream().mapToLong(size -> size).sum())
        .isBetween(1L, sumStateBytes() / 4);
  }

  @Test
  void installsChangesWhileASlowSourceSuppliesEarlierBlocks() {
    startGroup(
        PLAN.withSetting(Setting.RETAINED_LOG_BYTES, 1 << 26)
            .withSetting(Setting.SNAPSHOT_CHUNK_BYTES, 12_000),
        20);
    recipient.kill();
    scenario.commitCommands(0, 1_500, Duration.ofMillis(20));
    List<Scenario.HeldFrame> held = new ArrayList<>();
    Set<Frame> releasedFrames = new HashSet<>();
    Runnable stopHolding =
        scenario.holdFrames(
            held,
            (_, _, frame) ->
                (frame.getConsensus().getPage().getBlocksCount() > 0
                        || frame.getSnapshot().hasChunk())
                    && !releasedFrames.contains(frame));
    recipient.start();

    // Replica 3 supplies the blocks. The others' pages claim that the blocks are discarded.
    Set<Long> sequencesDuringDownload = new HashSet<>();
    Set<Long> firstChangedSequences = new HashSet<>();
    for (int step = 0; scenario.cluster.getMonitor().getSnapshotCount() == 0; step++) {
      assertThat(step).isLessThan(200);
      scenario.cluster.runFor(Duration.ofMillis(step % 2 == 0 ? 100 : 50));
      List<Scenario.HeldFrame> frames = List.copyOf(held);
      held.clear();
      for (Scenario.HeldFrame next : frames) {
        Frame.Builder frame = next.frame().toBuilder();
        if (frame.hasSnapshot()) {
          firstChangedSequences.add(frame.getSnapshot().getFirstSequence());
          sequencesDuringDownload.add(recipient.getStatus().getCommittedSequence());
        } else if (next.sender().index() != 3) {
          frame.getConsensusBuilder().getPageBuilder().clearBlocks().setIsDiscarded(true);
        } else if (step % 2 == 0) {
          held.add(next);
          continue;
        }
        releasedFrames.add(frame.build());
        scenario.sendFrame(
            scenario.cluster.getReplica(0, next.sender().index()),
            List.of(recipient),
            frame.build());
      }
    }
    stopHolding.run();
    scenario.commitCommands(0, 5, PAUSE);

    scenario.awaitSettlement();
    assertThat(sequencesDuringDownload).hasSizeGreaterThan(1);
    assertThat(firstChangedSequences).as("the download never restarts").hasSize(1);
  }

  @Test
  void appliesThePruningThatItHasMissed() {
    startGroup(PLAN.withSetting(Setting.RETENTION_SECONDS, 30), 160);
    recipient.kill();
    long retainedSequence = StoredHistory.readFirstRetainedSequence(recipient.getStore());
    scenario.commitCommands(0, 50, PAUSE);
    dropHistory(_ -> true);

    recipient.start();
    scenario.awaitSettlement();

    assertThat(scenario.cluster.getMonitor().getSnapshotCount()).isPositive();
    assertThat(StoredHistory.readFirstRetainedSequence(recipient.getStore()))
        .isGreaterThan(retainedSequence);
  }

  @Test
  void replacesAStateWhoseLaterChangesArePruned() {
    startGroup(addLiars(PLAN.withSetting(Setting.RETENTION_SECONDS, 4)), 20);
    recipient.kill();
    scenario.commitCommands(0, 100, PAUSE);
    assertThat(
            StoredHistory.readFirstRetainedSequence(scenario.cluster.getReplica(0, 0).getStore()))
        .isGreaterThan(recipient.getStore().getDurableSequence() + 1);

    recipient.start();
    scenario.commitCommands(0, 20, PAUSE);

    scenario.awaitSettlement();
  }

  @Test
  void replacesAStateThatTheChangesDoNotExtend() throws InvalidProtocolBufferException {
    startGroup(PLAN, 30);
    scenario.cluster.runFor(Duration.ofSeconds(10));
    Runnable reconnect =
        scenario.dropFrames((_, receiver, _) -> receiver.equals(recipient.getPrincipal()));
    scenario.cluster.runFor(Duration.ofSeconds(3));
    byte[] key = KeySpace.ENGINE.createKey(0);
    EngineRow.Builder row = EngineRow.parseFrom(recipient.getStore().get(key)).toBuilder();
    row.getLastReceiptBuilder().setResultCount(99);
    try (StateStore.RowWriter writer = recipient.getStore().openWriter()) {
      writer.put(key, row.build().toByteArray());
      writer.put(KeySpace.RELEASE.createKey(1), key);
    }
    scenario.commitCommands(0, 60, PAUSE);

    reconnect.run();
    scenario.awaitSettlement();

    assertThat(recipient.getStore().get(KeySpace.RELEASE.createKey(1))).isNull();
  }

  @Test
  void votesWithoutHistoryAndKeepsOldOutcomes() {
    startGroup(PLAN, 60);
    Runnable stopDropping = rejoinWithoutHistory();
    // Every certificate now needs the recipient's vote.
    List<ReplicaNode> stopped = scenario.cluster.listReplicas(0).subList(3, 5);
    stopped.forEach(Node::kill);

    Outcome repeated =
        scenario.awaitResult(scenario.startCommit(1, "first", Scenario.createLease("a", 0)));
    scenario.commitCommands(0, 5, PAUSE);

    assertThat(((Outcome.Committed) repeated).commitTimestamp())
        .isEqualTo(firstOutcome.commitTimestamp());
    assertThat(recipient.getStatus().getMissingHistoryBlockCount()).isPositive();
    assertThat(recipient.getStatus().getRecoveryCause()).contains("counts as faulty");
    stopDropping.run();
    stopped.forEach(Node::start);
    scenario.awaitSettlement();
    assertThat(recipient.getStatus().getRecoveryCause()).isEmpty();
  }

  @Test
  void refusesReadsStreamsAndSnapshotsOfMissingHistory() {
    startGroup(PLAN, 60);
    rejoinWithoutHistory();
    List<Scenario.HeldFrame> replies = new ArrayList<>();
    scenario.holdFrames(
        replies,
        (sender, receiver, frame) ->
            sender.equals(recipient.getPrincipal())
                && receiver.role() != Principal.Role.CONSUMER
                && (frame.hasReadReply()
                    || frame.hasStreamPage()
                    || frame.getSnapshot().hasOffer()
                    || frame.getSnapshot().hasManifest()));

    for (Query query : List.of(HISTORY_QUERY, EFFECTS_QUERY)) {
      sendFrame(
          scenario.cluster.getCoordinator(0),
          Frame.newBuilder().setRead(ReadRequest.newBuilder().setQuery(query)));
    }
    sendFrame(
        scenario.cluster.getCoordinator(0),
        Frame.newBuilder().setStream(StreamRequest.newBuilder().setFromSequence(1)));
    Node peer = scenario.cluster.getReplica(0, 3);
    sendFrame(
        peer,
        Frame.newBuilder()
            .setSnapshot(
                SnapshotMessage.newBuilder()
                    .setOfferRequest(SnapshotOfferRequest.getDefaultInstance())));
    for (SnapshotContent content :
        List.of(
            SnapshotContent.SNAPSHOT_CONTENT_CHANGES, SnapshotContent.SNAPSHOT_CONTENT_HISTORY)) {
      sendFrame(
          peer,
          Frame.newBuilder()
              .setSnapshot(
                  SnapshotMessage.newBuilder()
                      .setContent(content)
                      .setFirstSequence(2)
                      .setSequence(recipient.getStore().getDurableSequence())
                      .setManifestRequest(ByteString.copyFrom(new byte[1]))));
    }

    assertThat(replies)
        .extracting(Scenario.HeldFrame::frame)
        .extracting(
            frame ->
                (frame.hasReadReply()
                        ? frame.getReadReply().getRefusal()
                        : frame.getStreamPage().getRefusal())
                    .getCode())
        .containsExactly(ErrorCode.UNAVAILABLE, ErrorCode.UNAVAILABLE, ErrorCode.UNAVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void passesOrderedReadsOfMissingHistory(boolean isLeader) {
    startGroup(PLAN, 60);
    Runnable stopDropping = rejoinWithoutHistory();
    while (isLeader && !recipient.getStatus().getIsLeader()) {
      scenario.changeLeader(0);
      scenario.commitCommands(0, 1, PAUSE);
    }

    for (Query query : List.of(HISTORY_QUERY, EFFECTS_QUERY)) {
      Result result =
          scenario.submitRequest(
              scenario.cluster.getCoordinator(0),
              0,
              Request.newBuilder().setRead(OrderedRead.newBuilder().setQuery(query)).build());
      scenario.commitCommands(0, 25, PAUSE);

      Answer answer = result.getRead().getAnswer();
      assertThat(
              answer.getHistory().getRecordsCount() + answer.getAppliedEffects().getAppliedCount())
          .isOne();
      assertThat(recipient.getStatus().getCommittedSequence())
          .isEqualTo(scenario.cluster.getLeader(0).getStatus().getCommittedSequence());
    }

    assertThat(recipient.getStatus().getMissingHistoryBlockCount()).isPositive();
    stopDropping.run();
    scenario.awaitSettlement();
  }

  @Test
  void executesTheInspectionForAnotherGroupsRestoreWithoutHistory() {
    startGroup(PLAN, 20);
    rejoinWithoutHistory();
    isolateTwoPeers();
    Request.Builder inspection = Request.newBuilder();
    inspection.getRestoreBuilder().getInspectBuilder();

    Result result = scenario.submitRequest(scenario.cluster.getOperator(), 0, inspection.build());

    assertThat(result.hasRestore()).isTrue();
  }

  @Test
  void keepsItsLeaderAfterAnAbandonedReadThatNoQuorumCanExecute() {
    startGroup(PLAN, 20);
    rejoinWithoutHistory();
    isolateTwoPeers();
    scenario.commitCommands(0, 5, PAUSE);

    submitHistoryRead();
    scenario.cluster.runFor(Duration.ofSeconds(10));
    long epoch = scenario.cluster.getEpoch(0);
    scenario.commitCommands(0, 50, PAUSE);

    assertThat(scenario.cluster.getEpoch(0)).isEqualTo(epoch);
    assertThat(recipient.getStatus().getMissingHistoryBlockCount()).isPositive();
  }

  @Test
  void keepsItsLeaderDuringRepeatedReadsThatNoQuorumCanExecute() {
    startGroup(PLAN, 20);
    rejoinWithoutHistory();
    isolateTwoPeers();
    scenario.commitCommands(0, 25, PAUSE);
    long epoch = scenario.cluster.getEpoch(0);

    for (int count = 0; count < 20; count++) {
      submitHistoryRead();
      scenario.commitCommands(0, 1, PAUSE);
    }
    Request.Builder recentRead = Request.newBuilder();
    scenario.awaitCommit(scenario.startCommit(0, "recent", Scenario.createLease("b", 1)));
    recentRead
        .getReadBuilder()
        .getQueryBuilder()
        .setAppliedEffects(Scenario.createId("recent").toKey());
    Result result =
        scenario.submitRequest(scenario.cluster.getCoordinator(0), 0, recentRead.build());

    assertThat(result.getRead().getAnswer().getAppliedEffects().getAppliedCount()).isOne();
    assertThat(scenario.cluster.getEpoch(0)).isEqualTo(epoch);
    assertThat(recipient.getStatus().getMissingHistoryBlockCount()).isPositive();
  }

  @Test
  @ExpectedToFail(
      value = "A certified read of missing history waits for the backfill",
      withExceptions = AssertionError.class)
  void commitsDuringABackfillBehindACertifiedReadOfMissingHistory() {
    var _ = certifyHistoryReadAndStopLeader();

    var call = scenario.startCommit(0, "later", Scenario.createLease("b", 1));
    scenario.cluster.runFor(Duration.ofSeconds(30));

    assertThat(call).isCompletedWithValueMatching(Outcome.Committed.class::isInstance);
  }

  @Test
  void commitsAfterTheBackfillBehindACertifiedReadOfMissingHistory() {
    Runnable stopDropping = certifyHistoryReadAndStopLeader();
    scenario.cluster.runFor(Duration.ofSeconds(30));

    stopDropping.run();

    scenario.awaitCommit(scenario.startCommit(0, "later", Scenario.createLease("b", 1)));
  }

  @Test
  void keepsItsStateAfterAPowerLossDuringTheDownloadOfChanges() {
    startGroup(PLAN.withSetting(Setting.RETENTION_SECONDS, 30), 160);
    recipient.kill();
    scenario.commitCommands(0, 50, PAUSE);
    int[] chunkCount = {0};
    Runnable stopDropping =
        scenario.dropFrames(
            (_, _, frame) -> frame.getSnapshot().hasChunk() && ++chunkCount[0] > 10);
    recipient.start();
    scenario.cluster.runUntil(Scenario.TIMEOUT, "the transfer stalls", () -> chunkCount[0] > 15);
    scenario.cluster.runFor(PAUSE);
    assertThat(scenario.cluster.getMonitor().getSnapshotCount()).isZero();

    recipient.cutPower();
    stopDropping.run();
    dropHistory(_ -> true);
    recipient.start();
    scenario.awaitSettlement();

    assertThat(scenario.cluster.getMonitor().getSnapshotCount()).isPositive();
  }

  @Test
  void completesTheBackfillWhileTheGroupPrunes() {
    startGroup(PLAN.withSetting(Setting.RETENTION_SECONDS, 30), 160);
    Runnable stopDropping = rejoinWithoutHistory();
    long retainedSequence = StoredHistory.readFirstRetainedSequence(recipient.getStore());
    int[] chunkCount = {0};
    dropHistory(message -> message.hasChunk() && ++chunkCount[0] % 3 == 0);

    stopDropping.run();
    scenario.commitCommands(0, 80, PAUSE);
    scenario.awaitSettlement();

    assertThat(chunkCount[0]).isGreaterThan(3);
    assertThat(StoredHistory.readFirstRetainedSequence(recipient.getStore()))
        .isGreaterThan(retainedSequence);
  }

  @Test
  void resumesTheBackfillAfterAPowerLossDespiteALiar() {
    startGroup(
        PLAN.withLiar(Principal.ofReplica(0, 3), FaultyBehavior.of(Behavior.FALSE_SNAPSHOTS)), 150);
    Runnable stopDropping = dropHistory(message -> message.getFirstSequence() == 1);
    rejoinOnEmptyDisk();
    scenario.commitCommands(0, 50, PAUSE);
    long missingCount = recipient.getStatus().getMissingHistoryBlockCount();
    assertThat(missingCount).isBetween(1L, 100L);

    recipient.cutPower();
    recipient.start();

    assertThat(recipient.getStatus().getMissingHistoryBlockCount()).isBetween(missingCount, 100L);
    stopDropping.run();
    scenario.awaitSettlement();
    scenario.commitCommands(0, 3, PAUSE);
    assertThat(scenario.cluster.getMonitor().getSnapshotCount()).isOne();
  }

  @Test
  void keepsTheHistoryThatItHasReportedAsCompleteAcrossAPowerLoss() {
    startGroup(PLAN, 60);
    completeBackfillInIdleGroup();

    recipient.cutPower();
    dropHistory(_ -> true);
    recipient.start();

    assertThat(recipient.getStatus().getMissingHistoryBlockCount()).isZero();
  }

  @Test
  void pausesTheBackfillWhileItsDiskIsNearlyFull() {
    startGroup(PLAN, 60);
    Runnable stopDropping = rejoinWithoutHistory();
    long missingCount = recipient.getStatus().getMissingHistoryBlockCount();
    recipient.getStore().setNearlyFull(true);
    scenario.cluster.runFor(Duration.ofSeconds(1));

    stopDropping.run();
    scenario.cluster.runFor(Duration.ofSeconds(30));

    assertThat(recipient.getStatus().getMissingHistoryBlockCount()).isEqualTo(missingCount);
    recipient.getStore().setNearlyFull(false);
    scenario.awaitSettlement();
  }

  @Test
  void servesChangesAfterABackfillInAnIdleGroup() {
    startGroup(PLAN, 20);
    List<ReplicaNode> replicas = scenario.cluster.listReplicas(0);
    replicas.get(6).kill();
    scenario.commitCommands(0, 40, PAUSE);
    List<Runnable> backfillStarts = new ArrayList<>();
    for (ReplicaNode replica : replicas.subList(4, 6)) {
      recipient = replica;
      backfillStarts.add(dropHistory(_ -> true));
      recipient.deleteState();
      recipient.start();
      waitUntilActive(recipient);
    }
    Runnable resumeAgreement = scenario.dropFrames((_, _, frame) -> frame.hasConsensus());
    backfillStarts.forEach(Runnable::run);
    scenario.cluster.runFor(Duration.ofSeconds(30));
    replicas.subList(2, 4).forEach(Node::kill);
    resumeAgreement.run();

    replicas.get(6).start();

    waitUntilActive(replicas.get(6));
  }

  /** Leaves 5 replicas with the recipient. Returns the action that lets the backfill proceed. */
  private Runnable certifyHistoryReadAndStopLeader() {
    startGroup(PLAN, 20);
    Runnable stopDropping = rejoinWithoutHistory();
    Principal isolated = Principal.ofReplica(0, 6);
    scenario.dropFrames(
        (sender, receiver, _) -> sender.equals(isolated) || receiver.equals(isolated));
    scenario.cluster.runFor(Duration.ofSeconds(10));
    boolean[] isCertified = {false};
    Runnable resumeVotes =
        scenario.dropFrames(
            (_, _, frame) -> {
              boolean hasCommitVote = frame.getConsensus().getCommitVotesCount() > 0;
              isCertified[0] |= hasCommitVote;
              return hasCommitVote;
            });
    submitHistoryRead();
    scenario.cluster.runUntil(Scenario.TIMEOUT, "the read is certified", () -> isCertified[0]);
    scenario.cluster.getLeader(0).kill();
    resumeVotes.run();
    return stopDropping;
  }

  private void submitHistoryRead() {
    Node reader = scenario.cluster.getCoordinator(1);
    Request read =
        Request.newBuilder().setRead(OrderedRead.newBuilder().setQuery(HISTORY_QUERY)).build();
    Frame.Builder submit = Frame.newBuilder();
    submit
        .getSubmitBuilder()
        .setBatch(
            Batches.signBatch(
                    scenario.cluster.createKeyring(reader.getPrincipal()), 0, List.of(read))
                .batch());
    scenario.sendFrame(reader, scenario.cluster.listReplicas(0), submit.build());
  }

  private void completeBackfillInIdleGroup() {
    Runnable stopDropping = rejoinWithoutHistory();
    scenario.cluster.runFor(Duration.ofSeconds(10));
    stopDropping.run();
    scenario.cluster.runUntil(
        Scenario.TIMEOUT,
        "the history is complete",
        () -> recipient.getStatus().getMissingHistoryBlockCount() == 0);
  }

  private void waitUntilActive(ReplicaNode replica) {
    scenario.cluster.runUntil(
        Scenario.TIMEOUT,
        replica.getPrincipal() + " votes",
        () -> replica.getStatus().getState() == ReplicaState.ACTIVE);
  }

  private static ClusterPlan addLiars(ClusterPlan plan) {
    FaultyBehavior liar = FaultyBehavior.of(Behavior.FALSE_SNAPSHOTS);
    return plan.withLiar(Principal.ofReplica(0, 3), liar).withLiar(Principal.ofReplica(0, 4), liar);
  }

  private void startGroup(ClusterPlan plan, int commandCount) {
    scenario = new Scenario(plan);
    recipient = scenario.cluster.getReplica(0, 2);
    firstOutcome =
        scenario.awaitCommit(scenario.startCommit(0, "first", Scenario.createLease("a", 0)));
    scenario.commitCommands(0, commandCount, PAUSE);
  }

  /** Returns the action that lets the backfill proceed. */
  private Runnable rejoinWithoutHistory() {
    Runnable stopDropping = dropHistory(_ -> true);
    rejoinOnEmptyDisk();
    return stopDropping;
  }

  /** Every later certificate needs the recipient's vote. */
  private void isolateTwoPeers() {
    List<Principal> isolated = scenario.listPrincipals(0).subList(3, 5);
    scenario.dropFrames(
        (sender, receiver, _) -> isolated.contains(sender) || isolated.contains(receiver));
  }

  private void rejoinOnEmptyDisk() {
    recipient.wipeDisk();
    recipient.start();
    waitUntilActive(recipient);
    // The clients replace the connections that the power loss has left open.
    scenario.commitCommands(0, 40, PAUSE);
  }

  private Runnable dropHistory(Predicate<SnapshotMessage> isDropped) {
    return scenario.dropFrames(
        (_, receiver, frame) ->
            receiver.equals(recipient.getPrincipal())
                && frame.getSnapshot().getContent() == SnapshotContent.SNAPSHOT_CONTENT_HISTORY
                && isDropped.test(frame.getSnapshot()));
  }

  private void sendFrame(Node sender, Frame.Builder frame) {
    scenario.sendFrame(sender, List.of(recipient), frame.build());
    scenario.cluster.runFor(Duration.ofSeconds(1));
  }

  private long sumStateBytes() {
    long[] byteCount = {0};
    recipient
        .getStore()
        .scan(
            new byte[0],
            new byte[] {StateReader.PROOF_SPACE},
            (key, value) -> {
              byteCount[0] += key.length + value.length;
              return true;
            });
    return byteCount[0];
  }
}
