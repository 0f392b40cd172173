package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.ReadRequest;
import dev.fenceline.protocol.wire.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Group 1 has a reservation whose coordinator is dead. Group 0 is its home. */
final class ResolverScenarioTest {
  private static final int COORDINATOR_COUNT = 7;
  private static final int CALLS_PER_COORDINATOR = 60;

  private final Scenario scenario =
      new Scenario(
          new ClusterPlan(
              3,
              COORDINATOR_COUNT,
              Map.of(),
              ClusterPlan.createDefault(3).network(),
              500_000,
              Map.of(),
              Set.of()));
  private final SimulatedCluster cluster = scenario.cluster;

  @Test
  void resolvesAReservationWhoseHomeAnswersAfterTwoSeconds() {
    strandReservation();
    delayLinks(0, 1);
    delayLinks(1, 0);

    waitUntilReservationCountIs(0);
  }

  @Test
  void resolvesAReservationInAnIdleGroupAfterABackwardClockStep() {
    cluster.getConsumer().kill();
    strandReservation();
    Runnable heal =
        cluster.getNetwork().partitionHosts(scenario.listPrincipals(0), scenario.listPrincipals(1));
    cluster.runFor(Duration.ofMillis(350));
    cluster.listReplicas(1).forEach(node -> node.getHost().moveClock(-600_000));
    heal.run();

    waitUntilReservationCountIs(0);
  }

  @Test
  void resolvesAReservationBehindMoreThanOneBatchOfAttemptsInDoubt() {
    int doubtCount = createAttemptsInDoubt();
    strandReservation();

    waitUntilReservationCountIs(doubtCount);
  }

  @Test
  void ordersNoResolveInAHomeThatAwaitsAVote() {
    createAttemptsInDoubt();
    IntStream.range(0, COORDINATOR_COUNT).forEach(index -> cluster.getCoordinator(index).kill());

    assertThat(countHomeBlocksInTenSeconds()).isLessThan(10);

    cluster.listReplicas(2).forEach(node -> node.getProcess().resume());
    waitUntilReservationCountIs(0);
  }

  /** In an overloaded cluster, these requests and their answers once displaced all commits. */
  @Test
  void sendsFewResolvesToAGroupThatDoesNotAnswer() {
    int attemptCount = createAttemptsInDoubt();
    AtomicInteger resolveCount = new AtomicInteger();
    countResolves(resolveCount, 2);

    cluster.runFor(Duration.ofSeconds(20));

    assertThat(resolveCount.get() / 20).isBetween(1, 2 * attemptCount);
  }

  /** A hot group gets this many batches from each of the cluster's groups while it is slow. */
  @Test
  void sendsAboutOneBatchASecondToAGroupThatDoesNotAnswer() {
    strandReservation();
    cluster.listReplicas(0).forEach(node -> node.getProcess().pause());
    cluster.runFor(Duration.ofSeconds(10));
    AtomicInteger batchCount = new AtomicInteger();
    countResolves(batchCount, 0);

    cluster.runFor(Duration.ofSeconds(20));

    assertThat(batchCount.get()).isBetween(1, 30);
    cluster.listReplicas(0).forEach(node -> node.getProcess().resume());
    waitUntilReservationCountIs(0);
  }

  @Test
  void ordersNoResolveInASuspendedHome() {
    strandReservation();
    suspendGroup(0);

    assertThat(countHomeBlocksInTenSeconds()).isLessThan(10);
    assertThat(isSuspended(0)).isTrue();
    assertThat(getReservationCount()).isOne();
  }

  @Test
  void ordersNoResolveOfAParticipantWithoutAQuorum() {
    strandReservation();
    List<ReplicaNode> stopped = cluster.listReplicas(1).subList(4, 7);
    stopped.forEach(Node::kill);

    assertThat(countHomeBlocksInTenSeconds()).isLessThan(10);

    stopped.forEach(Node::start);
    waitUntilReservationCountIs(0);
  }

  /** A suspended group refuses a verdict that commits its part. */
  @Test
  void backsOffTheResolvesOfASuspendedParticipant() {
    scenario.dropFrames(
        (sender, recipient, _) ->
            sender.isReplicaOf(0) && recipient.isReplicaOf(1) && !isSuspended(1));
    scenario.dropFrames(
        (_, _, frame) -> Scenario.listRequests(frame).stream().anyMatch(Request::hasFinalize));
    scenario.awaitCommit(
        cluster
            .getCoordinator(0)
            .launch(Scenario.createId("winner"), List.of(Scenario.createLease("a", 0, 1)))
            .commit(Duration.ofMinutes(5), CertificateFormat.VOTES));
    cluster.getCoordinator(0).kill();
    suspendGroup(1);

    assertThat(countHomeBlocksInTenSeconds()).isLessThan(10);
    assertThat(getReservationCount()).isOne();
  }

  @Test
  void releasesALosingReservationOfASuspendedParticipant() {
    strandReservation();
    suspendGroup(1);
    assertThat(getReservationCount()).isOne();

    waitUntilReservationCountIs(0);
  }

  @ParameterizedTest
  @EnumSource(CertificateFormat.class)
  void stopsTheClaimsOfAWaitingDecisionInAllItsGroups(CertificateFormat format) {
    strandReservation();
    cluster.listReplicas(0).forEach(Node::kill);
    CompletableFuture<Outcome> waiting =
        startCommit(1, "waiting", Scenario.createLease("waiting", 1, 2), format);
    cluster.runFor(Duration.ofSeconds(1));
    CompletableFuture<Outcome> younger =
        startCommit(2, "younger", Scenario.createLease("younger", 2), format);
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(younger).isNotDone();

    scenario.awaitCommit(younger);
    assertThat(scenario.awaitResult(waiting)).isInstanceOf(Outcome.Rejected.class);
  }

  @Test
  void reportsThatAnUnlistedDecisionMayBeReserved() {
    createAttemptsInDoubt();
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(
            scenario
                .awaitResult(
                    cluster
                        .getCoordinator(0)
                        .getClient()
                        .explainDecision(Scenario.createId("unlisted")))
                .reasons())
        .noneMatch(reason -> reason.contains("Nothing is recorded"))
        .anyMatch(reason -> reason.contains("may be among them"));
  }

  @Test
  void keepsOneWaiterForARepeatedRead() {
    List<Scenario.HeldFrame> replies = new ArrayList<>();
    scenario.holdFrames(replies, (_, _, frame) -> frame.hasReadReply());
    strandReservation();
    for (int count = 0; count < 5; count++) {
      sendRead(1);
    }

    waitUntilReservationCountIs(0);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(replies).hasSize(1);
  }

  @Test
  void admitsLaunchesWhileWaitingReadsExhaustTheirCapacity() {
    List<Scenario.HeldFrame> refusals = new ArrayList<>();
    scenario.holdFrames(refusals, (_, _, frame) -> frame.getReadReply().hasRefusal());
    scenario.holdFrames(
        refusals,
        (_, _, frame) ->
            frame.getLaunchReply().getAnswersList().stream()
                .anyMatch(answer -> answer.hasRefusal()));
    strandReservation();
    cluster.listReplicas(0).forEach(Node::kill);
    for (int requestId = 1; refusals.isEmpty(); requestId++) {
      sendRead(requestId);
      cluster.runFor(Duration.ofNanos(100_000));
    }
    cluster.runFor(Duration.ofMillis(100));
    refusals.clear();

    Branch branch = Branch.of(new Effect.ExternalCommand(ClusterPlan.getZone(1) + "/crane", "go"));
    cluster.getCoordinator(1).launch(Scenario.createId("unrelated"), List.of(branch));
    cluster.runFor(Duration.ofMillis(500));
    assertThat(refusals).isEmpty();
  }

  /** Reserves the berth of group 1, and kills coordinator 0 before its Commit arrives. */
  private void strandReservation() {
    int expectedCount = getReservationCount() + 1;
    scenario.dropFrames(
        (sender, _, frame) ->
            sender.equals(Principal.ofCoordinator(0))
                && Scenario.listRequests(frame).stream().anyMatch(Request::hasCommit));
    var _ = scenario.startCommit(0, "stranded", Scenario.createLease("a", 0, 1));
    waitUntilReservationCountIs(expectedCount);
    cluster.getCoordinator(0).kill();
  }

  /** Leaves parallel attempts that wait for the vote of group 2, and returns their number. */
  private int createAttemptsInDoubt() {
    List<MonitoredDecision> decisions = new ArrayList<>();
    Branch branch =
        new Branch(
            IntStream.range(0, 3)
                .<Effect>mapToObj(
                    group -> new Effect.ExternalCommand(ClusterPlan.getZone(group) + "/gate", "go"))
                .toList());
    for (int coordinator = 1; coordinator < COORDINATOR_COUNT; coordinator++) {
      for (int index = 0; index < CALLS_PER_COORDINATOR; index++) {
        decisions.add(
            cluster
                .getCoordinator(coordinator)
                .launch(Scenario.createId(coordinator + "-" + index), List.of(branch)));
      }
    }
    decisions.forEach(decision -> scenario.awaitResult(decision.getDecision().awaitSpeculations()));
    cluster.listReplicas(2).forEach(node -> node.getProcess().pause());
    for (MonitoredDecision decision : decisions) {
      var _ = decision.commit(Duration.ofMinutes(5), CertificateFormat.VOTES);
    }
    waitUntilReservationCountIs(decisions.size());
    assertThat(decisions).hasSizeGreaterThan(Limits.MAX_REQUESTS_PER_BATCH);
    return decisions.size();
  }

  /** Starts a decision whose home is group 2. */
  private CompletableFuture<Outcome> startCommit(
      int coordinator, String name, Branch branch, CertificateFormat format) {
    DecisionId id = new DecisionId(ClusterPlan.getZone(2), Scenario.createId(name).date(), name);
    return cluster
        .getCoordinator(coordinator)
        .launch(id, List.of(branch))
        .commit(Duration.ofMinutes(5), format);
  }

  private void suspendGroup(int group) {
    cluster.getConsumer().kill();
    cluster.listReplicas(group).forEach(node -> node.getReplica().setRestartEpoch(1));
  }

  private boolean isSuspended(int group) {
    return Restores.findPendingRestore(
            cluster.listReplicas(group).stream().map(ReplicaNode::getStatus).toList())
        != null;
  }

  /** Counts from when every attempt has expired. */
  private long countHomeBlocksInTenSeconds() {
    cluster.runFor(Duration.ofSeconds(35));
    long sequence = cluster.getLeader(0).getStatus().getCommittedSequence();
    cluster.runFor(Duration.ofSeconds(10));
    return cluster.getLeader(0).getStatus().getCommittedSequence() - sequence;
  }

  /** Adds to {@code count} the Resolve requests that replicas send to {@code group}. */
  private void countResolves(AtomicInteger count, int group) {
    scenario.dropFrames(
        (sender, recipient, frame) -> {
          if (sender.role() == Principal.Role.REPLICA && recipient.isReplicaOf(group)) {
            count.addAndGet(
                (int) Scenario.listRequests(frame).stream().filter(Request::hasResolve).count());
          }
          return false;
        });
  }

  private void sendRead(long requestId) {
    ReadRequest.Builder read = ReadRequest.newBuilder().setRequestId(requestId);
    read.getQueryBuilder().getResourceBuilder().setResource(Scenario.getBerth(1));
    scenario.sendFrame(
        cluster.getCoordinator(1),
        List.of(cluster.getReplica(1, 3)),
        Frame.newBuilder().setRead(read).build());
  }

  private void delayLinks(int sourceGroup, int destinationGroup) {
    cluster
        .getNetwork()
        .delayLinks(
            scenario.listPrincipals(sourceGroup),
            scenario.listPrincipals(destinationGroup),
            Duration.ofSeconds(1).toNanos());
  }

  private void waitUntilReservationCountIs(int expectedCount) {
    cluster.runUntil(
        Scenario.TIMEOUT,
        "group 1 has " + expectedCount + " reservations",
        () -> getReservationCount() == expectedCount);
  }

  private int getReservationCount() {
    return cluster.getLeader(1).getStatus().getReservationCount();
  }
}
