package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.Outcome;
import dev.fenceline.engine.retention.StoredHistory;
import dev.fenceline.protocol.Readiness;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Request;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class DiskReserveScenarioTest {
  private static final int RESERVE_BYTES = 256 << 10;

  /** The space above the reserve, in the tests that count the state against the free space. */
  private static final long CAPACITY_BYTES = 512 << 10;

  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(1);

  private Scenario scenario = createScenario(1);
  private int decisionCount;

  /** The client resolves each refused commit, which stores a result. */
  @Test
  void keepsTheReserveFromACoordinatorThatRetriesRefusedCommits() {
    scenario.commitCommands(0, 1, Duration.ofSeconds(1));
    setFreeDiskBytes(RESERVE_BYTES / 4 - 1);
    for (int index = 0; index < 50; index++) {
      assertThat(runCommit(1)).isDone();
    }
    long sequence = getCommittedSequence();

    for (int index = 0; index < 50; index++) {
      assertThat(runCommit(1)).isDone();
    }

    assertThat(getCommittedSequence() - sequence).isLessThan(10);
    assertDiskFull(runCommit(0));
    setFreeDiskBytes(RESERVE_BYTES);
    scenario.commitCommands(1, 1, Duration.ZERO);
  }

  @ParameterizedTest
  @ValueSource(ints = {RESERVE_BYTES - 1, RESERVE_BYTES / 8})
  void prunesWithoutRequestsWhileTheDisksAreNearlyFull(int freeBytes) {
    scenario = createShortRetentionScenario();
    scenario.commitCommands(0, 3, Duration.ZERO);
    long sequence = getCommittedSequence();

    setFreeDiskBytes(freeBytes);

    for (int minute = 0;
        StoredHistory.readFirstRetainedSequence(scenario.cluster.getLeader(0).getStore())
            <= sequence;
        minute++) {
      assertThat(minute).isLessThan(25);
      scenario.cluster.runFor(Duration.ofMinutes(1));
    }
  }

  @Test
  @ExpectedToFail(
      value = "The blocks that pruning needs could fill the disk, which would stop the replica",
      withExceptions = AssertionError.class)
  void prunesWithoutRequestsBelowAnEighthOfTheReserve() {
    prunesWithoutRequestsWhileTheDisksAreNearlyFull(RESERVE_BYTES / 8 - 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {RESERVE_BYTES, RESERVE_BYTES / 8 - 1})
  void ordersNoBlockForPruningWithAmpleOrAlmostNoSpace(int freeBytes) {
    scenario = createShortRetentionScenario();
    scenario.commitCommands(0, 3, Duration.ZERO);
    setFreeDiskBytes(freeBytes);
    scenario.cluster.runFor(Duration.ofSeconds(20));
    long sequence = getCommittedSequence();

    scenario.cluster.runFor(Duration.ofSeconds(30));

    assertThat(getCommittedSequence()).isEqualTo(sequence);
  }

  @Test
  void answersEveryRetryWhileAQuarterOfTheReserveIsFree() {
    Branch branch = Scenario.createLease("vessel", 0);
    scenario.awaitCommit(scenario.startCommit(0, "booking", branch));
    setFreeDiskBytes(RESERVE_BYTES / 4);

    for (int index = 0; index < 100; index++) {
      scenario.awaitCommit(scenario.startCommit(0, "booking", branch));
      assertDiskFull(runCommit(0));
    }
  }

  @Test
  void answersLookupsAndRetriesPastTheShareWithoutABlock() {
    Branch branch = Scenario.createLease("vessel", 0);
    Outcome.Committed original = scenario.awaitCommit(scenario.startCommit(0, "booking", branch));
    Branch rival = Scenario.createLease("rival", 0);
    assertThat(scenario.awaitResult(scenario.startCommit(0, "rival", rival)))
        .isInstanceOf(Outcome.Rejected.class);
    scenario.awaitResult(
        scenario
            .cluster
            .getCoordinator(0)
            .launch(Scenario.createId("aborted"), List.of(rival))
            .abort());
    exhaustShare();
    // The consumer's acknowledgements of the earlier blocks are ordered too.
    scenario.cluster.runFor(Duration.ofSeconds(10));
    long sequence = getCommittedSequence();

    for (int index = 0; index < 20; index++) {
      assertThat(scenario.awaitResult(startLookup("booking")))
          .containsInstanceOf(Outcome.Committed.class);
      assertThat(scenario.awaitResult(startLookup("rival")))
          .containsInstanceOf(Outcome.Rejected.class);
      assertThat(scenario.awaitResult(startLookup("aborted")))
          .containsInstanceOf(Outcome.Aborted.class);
      assertThat(scenario.awaitResult(startLookup("undecided"))).isEmpty();
      Outcome.Committed retry =
          scenario.awaitCommit(scenario.startCommit(0, "booking", rival, branch));
      assertThat(retry.branchId()).isEqualTo(original.branchId());
      assertThat(retry.branchIndex()).hasValue(1);
      assertDiskFull(runCommit(0));
    }

    assertThat(getCommittedSequence()).isEqualTo(sequence);
  }

  @ParameterizedTest
  @CsvSource({"3, 0, true", "2, 1, true", "2, 0, false", "0, 2, false"})
  void refusesCommitsUnlessFiveReplicasHaveSpace(
      int fullCount, int stoppedCount, boolean isRefused) {
    scenario.awaitCommit(scenario.startCommit(0, "booking", Scenario.createLease("vessel", 0)));
    List<ReplicaNode> followers = scenario.cluster.listReplicas(0).reversed();
    followers.subList(0, fullCount).forEach(node -> node.getStore().setNearlyFull(true));
    followers.subList(fullCount, fullCount + stoppedCount).forEach(Node::kill);
    scenario.cluster.runFor(Duration.ofSeconds(1));

    if (isRefused) {
      assertDiskFull(runCommit(0));
    } else {
      scenario.commitCommands(0, 1, Duration.ZERO);
    }

    assertThat(scenario.awaitResult(startLookup("booking"))).isPresent();
    followers.subList(0, fullCount).forEach(node -> node.getStore().setNearlyFull(false));
    scenario.cluster.runFor(Duration.ofSeconds(1));
    scenario.commitCommands(0, 1, Duration.ZERO);
  }

  @Test
  void keepsTheReserveOfThreeFollowersFromLookups() {
    scenario.awaitCommit(scenario.startCommit(0, "booking", Scenario.createLease("vessel", 0)));
    for (ReplicaNode node : scenario.cluster.listReplicas(0).subList(4, 7)) {
      node.getStore().setNearlyFull(true);
      node.getStore().setFreeDiskBytes(RESERVE_BYTES / 4 - 1);
    }
    scenario.cluster.runFor(Duration.ofSeconds(1));
    long sequence = getCommittedSequence();

    for (int index = 0; index < 100; index++) {
      assertThat(scenario.awaitResult(startLookup("booking"))).isPresent();
    }

    assertThat(getCommittedSequence() - sequence).isLessThan(20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesCommitsWhileTheBacklogNeedsTheFreeSpace(boolean isRestarted) {
    scenario = createScenario(2);
    Runnable endDrop =
        scenario.dropFrames(
            (sender, _, frame) -> sender.isReplicaOf(0) && frame.hasCertifiedResults());
    scenario.awaitCommit(scenario.startCommit(0, "first", Scenario.createLease("vessel", 0, 1)));
    scenario.cluster.listReplicas(0).forEach(Node::kill);
    scenario.cluster.runFor(Duration.ofSeconds(1));
    for (int index = 1; index <= 20; index++) {
      scenario.awaitCommit(runLeaseCommit(index));
      scenario.cluster.runFor(Duration.ofMillis(500));
    }
    List<ReplicaNode> replicas = scenario.cluster.listReplicas(1);
    if (isRestarted) {
      replicas.forEach(Node::kill);
      replicas.forEach(Node::start);
    }
    replicas.forEach(node -> node.getStore().setFreeDiskBytes(8 << 10));
    scenario.cluster.runFor(Duration.ofSeconds(5));

    assertDiskFull(runLeaseCommit(21));

    endDrop.run();
    scenario.cluster.listReplicas(0).forEach(Node::start);
    scenario.awaitSettlement();
    scenario.cluster.runFor(Duration.ofSeconds(2));
    scenario.awaitCommit(runLeaseCommit(22));
  }

  /** The first 5 answers are digests, so the client tries to order the read. */
  @Test
  void answersAReadWhoseFullAnswersAreLost() {
    scenario.awaitCommit(scenario.startCommit(0, "booking", Scenario.createLease("vessel", 0)));
    setFreeDiskBytes(RESERVE_BYTES - 1);
    AtomicBoolean isRefused = new AtomicBoolean();
    scenario.dropFrames(
        (_, _, frame) -> {
          if (frame.getSubmitReply().getRefusal().getCode() == ErrorCode.DISK_FULL) {
            isRefused.set(true);
          }
          return !isRefused.get() && !frame.getReadReply().getAnswer().isEmpty();
        });

    assertThat(scenario.readHolders(0, 0)).containsExactly("vessel");
    assertThat(isRefused).isTrue();
  }

  @Test
  void answersALookupPastTheShareAfterARestart() {
    scenario.awaitCommit(scenario.startCommit(0, "booking", Scenario.createLease("vessel", 0)));
    scenario.commitCommands(1, 5, Duration.ofSeconds(1));
    scenario.cluster.listReplicas(0).forEach(Node::kill);
    scenario.cluster.listReplicas(0).forEach(Node::start);
    exhaustShare();

    assertThat(scenario.awaitResult(startLookup("booking")))
        .containsInstanceOf(Outcome.Committed.class);
  }

  @Test
  void answersForAVotedOutcomePastTheShare() {
    scenario = createScenario(2);
    Branch branch = Scenario.createLease("vessel", 0, 1);
    scenario.awaitCommit(scenario.startParallelCommit("booking", branch));
    scenario.awaitSettlement();
    exhaustShare();

    assertThat(scenario.awaitResult(startLookup("booking")))
        .containsInstanceOf(Outcome.Committed.class);
    scenario.awaitCommit(scenario.startParallelCommit("booking", branch));
  }

  @Test
  void refusesAParallelCommitPastTheShareOfAParticipant() {
    scenario = createScenario(2);
    exhaustShare();
    var id = new DecisionId(ClusterPlan.getZone(1), Scenario.createId("booking").date(), "booking");

    CompletableFuture<Outcome> call =
        scenario
            .cluster
            .getCoordinator(0)
            .launch(id, List.of(Scenario.createLease("vessel", 0, 1)))
            .commit(Scenario.TIMEOUT, CertificateFormat.VOTES);

    scenario.cluster.runUntil(Scenario.TIMEOUT, "the call completes", call::isDone);
    assertDiskFull(call);
  }

  @Test
  void refusesACrossGroupCommitWhoseHomeIsNearlyFullAndReleasesItsReservation() {
    scenario = createScenario(2);
    setFreeDiskBytes(RESERVE_BYTES - 1);

    var call = scenario.startCommit(0, "booking", Scenario.createLease("vessel", 0, 1));

    scenario.cluster.runUntil(Scenario.TIMEOUT, "the call completes", call::isDone);
    assertThat(call).isCompletedExceptionally();
    assertDiskFull(call);
    scenario.awaitSettlement();
    scenario.awaitCommit(runLeaseCommit(0));
  }

  @Test
  void commitsALaunchFromBeforeTheDiskHadRoom() {
    exhaustShare();
    MonitoredDecision decision =
        scenario
            .cluster
            .getCoordinator(0)
            .launch(Scenario.createId("booking"), List.of(Scenario.createLease("vessel", 0)));
    scenario.awaitResult(decision.getDecision().awaitSpeculations());

    setFreeDiskBytes(RESERVE_BYTES);

    scenario.awaitCommit(decision.commit(Scenario.TIMEOUT));
  }

  @Test
  @ExpectedToFail(
      value = "A replica searches 256 blocks for the verdict, and an ordered lookup needs space",
      withExceptions = AssertionError.class)
  void answersALookupPastTheShareWithoutAStoredCertificate() {
    scenario = createScenario(2);
    Runnable endDrop =
        scenario.dropFrames(
            (sender, receiver, frame) ->
                receiver.isReplicaOf(0)
                    && (sender.isReplicaOf(1)
                        || Scenario.listRequests(frame).stream().anyMatch(Request::hasResolve)));
    scenario.awaitCommit(
        scenario.startParallelCommit("booking", Scenario.createLease("vessel", 0, 1)));
    scenario.commitCommands(1, 300, Duration.ZERO);
    endDrop.run();
    scenario.awaitSettlement();
    exhaustShare();

    CompletableFuture<Optional<Outcome.Certified>> lookup = startLookup("booking");

    scenario.cluster.runUntil(Scenario.TIMEOUT, "the lookup completes", lookup::isDone);
    assertThat(lookup).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsAfterAnotherCoordinatorHasOfferedADiskOfDecisions(boolean isRestarted) {
    fillDisksFromCoordinator1();
    if (isRestarted) {
      scenario.cluster.listReplicas(0).forEach(Node::kill);
      scenario.cluster.listReplicas(0).forEach(Node::start);
      scenario.cluster.runFor(Duration.ofSeconds(5));
      offerCommits(1, 400, 500);
    }
    assertDiskFull(runCommit(1));
    assertThat(runCommit(0)).isCompletedWithValueMatching(Outcome.Committed.class::isInstance);
    assertThat(measureStateBytes()).isBetween(CAPACITY_BYTES * 8 / 9, CAPACITY_BYTES);
  }

  /** The second one's quota includes {@code min_free_disk_bytes}, which is more than is left. */
  @Test
  void refusesEveryCoordinatorAfterTwoHaveFloodedInTurn() {
    fillDisksFromCoordinator1();
    offerCommits(2, 400, 500);

    assertThat(runCommit(0).exceptionNow()).hasMessageContaining("nearly full");
  }

  /**
   * The coordinator ignores the replicas' hints, and a leader with ample space ignores the quota.
   */
  @Test
  void commitsBeyondTheQuotaUnderALeaderThatIgnoresIt() {
    fillDisksFromCoordinator1();
    scenario
        .cluster
        .getCoordinator(1)
        .getProcess()
        .setInboundRewriter(
            frame ->
                frame.hasLaunchReply()
                    ? frame.toBuilder()
                        .setLaunchReply(
                            frame.getLaunchReply().toBuilder().clearIsDiskShareExhausted())
                        .build()
                    : frame);
    scenario.cluster.runFor(Duration.ofSeconds(2));
    assertDiskFull(runCommit(1));

    scenario.cluster.getLeader(0).getStore().setFreeDiskBytes(100 * CAPACITY_BYTES);
    scenario.cluster.runFor(Duration.ofSeconds(2));

    assertThat(runCommit(1)).isCompletedWithValueMatching(Outcome.Committed.class::isInstance);
  }

  @Test
  void answersLookupsBeyondTheQuotaWithoutFillingTheDisks() {
    fillDisksFromCoordinator1();

    for (int index = 0; index < 1000; index++) {
      assertThat(
              scenario.awaitResult(
                  scenario.cluster.getCoordinator(1).readOutcome(Scenario.createId("large-0"))))
          .containsInstanceOf(Outcome.Committed.class);
      updateFreeSpace();
    }

    assertThat(runCommit(0)).isCompletedWithValueMatching(Outcome.Committed.class::isInstance);
  }

  @Test
  void commitsForACoordinatorAgainOnceSpaceIsAdded() {
    fillDisksFromCoordinator1();
    setFreeDiskBytes(CAPACITY_BYTES);
    scenario.cluster.runFor(Duration.ofSeconds(2));

    assertThat(runCommit(1)).isCompletedWithValueMatching(Outcome.Committed.class::isInstance);
  }

  @Test
  void prunesWithoutRequestsWhileACoordinatorIsAboveItsQuota() {
    scenario = createShortRetentionScenario();
    fillDisksFromCoordinator1();
    // The free space stays above the reserve, so no replica is nearly full.
    setFreeDiskBytes(RESERVE_BYTES + CAPACITY_BYTES / 32);
    scenario.cluster.runFor(Duration.ofSeconds(2));
    assertDiskFull(runCommit(1));

    for (int minute = 0; runCommit(1).isCompletedExceptionally(); minute++) {
      assertThat(minute).isLessThan(25);
      scenario.cluster.runFor(Duration.ofMinutes(1));
    }
  }

  @Test
  void namesTheQuotaInARefusal() {
    fillDisksFromCoordinator1();

    assertThat(runCommit(1).exceptionNow()).hasMessageContaining("has used its quota");
  }

  @Test
  void raisesAnAlarmWhileACoordinatorIsAboveItsQuota() {
    fillDisksFromCoordinator1();
    assertThat(listAlarms()).singleElement().asString().contains("has used its disk quota");

    setFreeDiskBytes(CAPACITY_BYTES);
    scenario.cluster.runFor(Duration.ofSeconds(2));
    assertThat(listAlarms()).isEmpty();
  }

  private List<String> listAlarms() {
    var statuses = scenario.cluster.listReplicas(0).stream().map(ReplicaNode::getStatus).toList();
    return Readiness.listAlarms(0, statuses, statuses.size());
  }

  private void fillDisksFromCoordinator1() {
    offerCommits(1, 0, 400);
  }

  /** Each commit stores about 1.8 kB. */
  private void offerCommits(int coordinator, int fromIndex, int toIndex) {
    var command = new Effect.ExternalCommand(ClusterPlan.getZone(0) + "/crane", "x".repeat(1000));
    Branch branch = Branch.of(Collections.nCopies(8, command).toArray(Effect[]::new));
    for (int index = fromIndex; index < toIndex; index++) {
      var call = scenario.startCommit(coordinator, "large-" + index, branch);
      scenario.cluster.runUntil(Scenario.TIMEOUT, "the call completes", call::isDone);
      scenario.cluster.runFor(Duration.ofSeconds(1));
      updateFreeSpace();
    }
  }

  private void updateFreeSpace() {
    setFreeDiskBytes(RESERVE_BYTES + CAPACITY_BYTES - measureStateBytes());
  }

  private long measureStateBytes() {
    return scenario.cluster.getLeader(0).getStore().estimateBytes(new byte[1], new byte[] {-1});
  }

  private static Scenario createScenario(int groupCount) {
    return new Scenario(
        ClusterPlan.createDefault(groupCount)
            .withSetting(Setting.MIN_FREE_DISK_BYTES, RESERVE_BYTES));
  }

  /** Below a retention of about 64 s, each time report would cause the next one. */
  private static Scenario createShortRetentionScenario() {
    return new Scenario(
        ClusterPlan.createDefault(1)
            .withSetting(Setting.MIN_FREE_DISK_BYTES, RESERVE_BYTES)
            .withSetting(Setting.RETENTION_SECONDS, 600));
  }

  /** Uses up coordinator 0's share in group 0, with the releases of refused commits. */
  private void exhaustShare() {
    scenario.commitCommands(0, 1, Duration.ofSeconds(1));
    setFreeDiskBytes(RESERVE_BYTES / 4 - 1);
    for (int index = 0; index < 50; index++) {
      assertThat(runCommit(0)).isDone();
    }
  }

  private CompletableFuture<Optional<Outcome.Certified>> startLookup(String name) {
    return scenario.cluster.getCoordinator(0).readOutcome(Scenario.createId(name));
  }

  private CompletableFuture<Outcome> runCommit(int coordinator) {
    String name = "decision-" + decisionCount++;
    var branch = Branch.of(new Effect.ExternalCommand(ClusterPlan.getZone(0) + "/crane", name));
    CompletableFuture<Outcome> call =
        scenario
            .cluster
            .getCoordinator(coordinator)
            .launch(Scenario.createId(name), List.of(branch))
            .commit(COMMIT_TIMEOUT);
    scenario.cluster.runUntil(Scenario.TIMEOUT, "the call completes", call::isDone);
    return call;
  }

  /** Leases the interval number {@code index} of group 1's berth, with that group as the home. */
  private CompletableFuture<Outcome> runLeaseCommit(int index) {
    String name = "lease-" + index;
    var id = new DecisionId(ClusterPlan.getZone(1), Scenario.createId(name).date(), name);
    var lease = new Effect.AcquireLease(Scenario.getBerth(1), 10L * index, 10L * index + 10, name);
    CompletableFuture<Outcome> call =
        scenario
            .cluster
            .getCoordinator(1)
            .launch(id, List.of(Branch.of(lease)))
            .commit(COMMIT_TIMEOUT);
    scenario.cluster.runUntil(Scenario.TIMEOUT, "the call completes", call::isDone);
    return call;
  }

  private long getCommittedSequence() {
    return scenario.cluster.getLeader(0).getStatus().getCommittedSequence();
  }

  private static void assertDiskFull(CompletableFuture<Outcome> call) {
    assertThat(call.exceptionNow())
        .isInstanceOfSatisfying(
            FencelineException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(FencelineException.Code.DISK_FULL));
  }

  private void setFreeDiskBytes(long byteCount) {
    setNearlyFull(byteCount < RESERVE_BYTES);
    scenario.cluster.listReplicas(0).forEach(node -> node.getStore().setFreeDiskBytes(byteCount));
  }

  private void setNearlyFull(boolean isNearlyFull) {
    scenario.cluster.listReplicas(0).forEach(node -> node.getStore().setNearlyFull(isNearlyFull));
  }
}
