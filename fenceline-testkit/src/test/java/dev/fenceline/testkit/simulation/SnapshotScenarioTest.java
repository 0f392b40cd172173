package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.client.Branch;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.PageRequest;
import dev.fenceline.client.ReadSnapshot;
import dev.fenceline.client.ResourceSelection;
import dev.fenceline.client.ResourceState;
import dev.fenceline.client.SnapshotPage;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.client.delivery.DeliveredBranch;
import dev.fenceline.client.delivery.DeliveredEffect;
import dev.fenceline.client.delivery.EffectConsumer;
import dev.fenceline.client.delivery.SnapshotCursor;
import dev.fenceline.client.delivery.Watch;
import dev.fenceline.client.stream.ConsumerEndpoint;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.EpochNotice;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.ScanRequest;
import dev.fenceline.protocol.wire.ScanSelection;
import dev.fenceline.protocol.wire.TerminalAddition;
import dev.fenceline.testkit.byzantine.Behavior;
import dev.fenceline.testkit.byzantine.FaultyBehavior;
import dev.fenceline.testkit.simulation.invariant.RestoreOracle;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Snapshots and watches on a simulated cluster. The monitor checks each complete snapshot. */
final class SnapshotScenarioTest {
  private static final ResourceSelection TERMINAL = ResourceSelection.ofPrefix("T01/");

  private Scenario scenario;
  private SimulatedCluster cluster;
  private int decisionCount;

  @Test
  void includesReturnedCommitOfSkewedHome() {
    startCluster(ClusterPlan.createDefault(2));
    moveClocks(0, 1_500);
    Runnable stopDropping = commitWithoutSettlement();

    var snapshot = startSnapshot(ResourceSelection.ofPrefix(ClusterPlan.getZone(1) + "/"));
    cluster.runFor(Duration.ofMillis(100));
    assertThat(snapshot).isNotDone();
    stopDropping.run();

    assertThat(scenario.awaitResult(snapshot))
        .extracting(ResourceState::resource)
        .containsExactly(Scenario.getBerth(1));
  }

  @Test
  void readsOtherResourcesWhileTheHomeOfAReservationIsDown() {
    startCluster(ClusterPlan.createDefault(2));
    commitEffects(1, createLine(1, 5));
    commitWithoutSettlement();
    cluster.listReplicas(0).forEach(Node::kill);

    assertThat(scenario.awaitResult(startSnapshot(ResourceSelection.ofPrefix(getAccount(1)))))
        .extracting(ResourceState::balance)
        .containsExactly(5L);
  }

  /** Without the timestamp proof, the slow group would commit below the snapshot's timestamp. */
  @Test
  void keepsTransferSumInEverySnapshot() {
    ClusterPlan plan = ClusterPlan.createDefault(2);
    for (int group = 0; group < 2; group++) {
      for (int index : List.of(1, 2)) {
        plan =
            plan.withLiar(
                Principal.ofReplica(group, index), FaultyBehavior.of(Behavior.STALE_READS));
      }
    }
    startCluster(plan);
    moveClocks(0, 1_000);
    var workload = new SnapshotWorkload(cluster, new RandomSampler(new SplittableRandom(1)));

    workload.scheduleOperations(60, TimeUnit.SECONDS.toNanos(3));
    cluster.runFor(Duration.ofSeconds(6));

    scenario.awaitSettlement();
    assertThat(cluster.getMonitor().getReadSnapshots().getSnapshotCount()).isGreaterThan(59);
    assertThat(scenario.awaitResult(workload.startFinalSnapshot())).hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void includesATerminalThatWasAddedWhileTheReaderWasPartitioned(int addedTerminalGroup) {
    startCluster(ClusterPlan.createDefault(2));
    commitEffects(0, createLine(0, -2));
    openSnapshot(TERMINAL);
    Principal reader = cluster.getCoordinator(1).getPrincipal();
    Runnable reconnect =
        cluster
            .getNetwork()
            .partitionHosts(
                List.of(reader),
                cluster.listNodes().stream()
                    .map(Node::getPrincipal)
                    .filter(principal -> !principal.equals(reader))
                    .toList());
    var terminal = TerminalAddition.newBuilder().setName("T02").addGroups(addedTerminalGroup);
    new MembershipOperator(cluster)
        .submitChange(
            MembershipChange.newBuilder()
                .setTerminal(terminal.addCoordinators(0).addCoordinators(1)));
    cluster.runUntil(
        Scenario.TIMEOUT,
        "coordinator 0 has learned T02",
        () -> cluster.getCoordinator(0).getClient().getConfig().terminals().containsKey("T02"));
    commitEffects(
        0,
        createLine(0, -5),
        new Effect.PostLedgerLine("T02/quay/account", 5, Effect.PostLedgerLine.NO_MINIMUM, ""));
    assertThat(cluster.getCoordinator(1).getClient().getConfig().terminals())
        .doesNotContainKey("T02");

    var snapshot = startSnapshot(ResourceSelection.ofPrefix(""));
    reconnect.run();

    assertThat(scenario.awaitResult(snapshot))
        .extracting(ResourceState::balance)
        .containsExactly(-7L, 5L);
  }

  @Test
  void waitsForAGroupThatHasYetToApplyANewTerminal() {
    startCluster(ClusterPlan.createDefault(2));
    commitEffects(0, createLine(0, -2));
    openSnapshot(TERMINAL);
    Runnable stopDropping =
        scenario.dropFrames(
            (sender, _, frame) ->
                sender.isReplicaOf(1) && frame.getConsensus().getPrepareVotesCount() > 0);
    addTerminal("T02");

    var snapshot = startSnapshot(ResourceSelection.ofPrefix(""));
    cluster.runFor(Duration.ofMillis(200));
    stopDropping.run();

    assertThat(scenario.awaitResult(snapshot))
        .extracting(ResourceState::balance)
        .containsExactly(-2L);
  }

  @Test
  void expiresAPageTokenOnceThePrefixSelectsAnotherTerminal() {
    startCluster(ClusterPlan.createDefault(2));
    commitEffects(0, createLine(0, -5), createLine(1, 5));
    var selection = ResourceSelection.ofPrefix("");
    var first = new PageRequest(1, Optional.empty());
    String token =
        scenario
            .awaitResult(openSnapshot(selection).listResources(TimeWindow.ALL, first))
            .nextPageToken()
            .orElseThrow();
    addTerminal("T00");

    ReadSnapshot resumed =
        cluster.getCoordinator(1).getClient().resumeReadSnapshot(selection, token);

    assertThatThrownBy(() -> resumed.listResources(TimeWindow.ALL, first.withToken(token)))
        .hasMessageStartingWith("SNAPSHOT_EXPIRED");
  }

  @Test
  void ordersALaterCommitOfAnIdleGroupAfterTheSnapshot() {
    startCluster(ClusterPlan.createDefault(2));
    moveClocks(0, 1_500);
    ReadSnapshot snapshot = openSnapshot(TERMINAL);

    assertThat(commitEffects(1, createLine(1, 5)).commitTimestamp())
        .isGreaterThan(snapshot.getTimestamp());
    assertThat(scenario.awaitResult(snapshot.listResources()).items()).isEmpty();
  }

  @Test
  void continuesOnAnotherClientAfterALeaderChangeAndRestarts() {
    startCluster(ClusterPlan.createDefault(2));
    commitEffects(0, createLine(0, -5), createLine(1, 5));
    var first = new PageRequest(1, Optional.empty());
    SnapshotPage<ResourceState> page =
        scenario.awaitResult(openSnapshot(TERMINAL).listResources(TimeWindow.ALL, first));
    commitEffects(0, createLine(0, -7), createLine(1, 7));
    scenario.changeLeader(1);
    for (ReplicaNode replica : cluster.listReplicas(1)) {
      cluster.runFor(Duration.ofSeconds(2));
      replica.kill();
      replica.start();
    }
    String token = page.nextPageToken().orElseThrow();
    ReadSnapshot resumed =
        cluster.getCoordinator(2).getClient().resumeReadSnapshot(TERMINAL, token);

    SnapshotPage<ResourceState> last =
        scenario.awaitResult(resumed.listResources(TimeWindow.ALL, first.withToken(token)));

    assertThat(page.items()).extracting(ResourceState::balance).containsExactly(-5L);
    assertThat(last.items()).extracting(ResourceState::balance).containsExactly(5L);
    assertThat(last.nextPageToken()).isEmpty();
    assertThatThrownBy(() -> resumed.listResources(new TimeWindow(0, 1), first.withToken(token)))
        .hasMessageContaining("another query");
  }

  @Test
  void findsGapsAndLeasesOfAResourceThatSpansPages() {
    startCluster(ClusterPlan.createDefault(1));
    String berth = Scenario.getBerth(0);
    List<TimeWindow> expectedGaps = new ArrayList<>();
    for (int first = 0; first < 2_500; first += 250) {
      List<Effect> leases = new ArrayList<>();
      for (long index = first; index < first + 250; index++) {
        long end = 10 * index + (index % 3 == 0 ? 5 : 9);
        leases.add(new Effect.AcquireLease(berth, 10 * index, end, "vessel-" + index % 500));
        if (index % 3 == 0) {
          expectedGaps.add(new TimeWindow(end, 10 * index + 10));
        }
      }
      commitEffects(0, leases.toArray(Effect[]::new));
    }
    String unused = ClusterPlan.getZone(0) + "/unused";
    ReadSnapshot snapshot = openSnapshot(ResourceSelection.ofResources(List.of(unused, berth)));
    var window = new TimeWindow(0, 25_000);

    assertThat(
            scenario.awaitResult(snapshot.findFreeWindows(window, Duration.ofSeconds(2))).items())
        .containsExactly(
            new ReadSnapshot.FreeWindows(berth, 10, expectedGaps),
            new ReadSnapshot.FreeWindows(unused, 0, List.of(window)));
    assertThat(scenario.awaitResult(snapshot.listLeasesByHolder("vessel-499")).items())
        .extracting(ReadSnapshot.HeldLease::start)
        .containsExactly(4_990L, 9_990L, 14_990L, 19_990L, 24_990L);
  }

  /** Pages that wait in the client do not time out, so each still costs only 3 replicas. */
  @Test
  void keepsFourPagesInFlightAndAsksThreeFollowersForEach() {
    startCluster(ClusterPlan.createDefault(1));
    ReadSnapshot snapshot = openSnapshot(TERMINAL);
    List<Scenario.HeldFrame> requests = new ArrayList<>();
    Runnable stopHolding = scenario.holdFrames(requests, (_, _, frame) -> frame.hasScan());

    var pages = Stream.generate(snapshot::listResources).limit(20).toList();
    cluster.runFor(Duration.ofMillis(200));
    assertThat(requests).hasSize(4 * 3);
    cluster.runFor(Duration.ofMillis(300));

    assertThat(requests)
        .hasSize(4 * (3 + 6))
        .noneMatch(request -> request.receiver().equals(cluster.getLeader(0).getPrincipal()));
    stopHolding.run();
    pages.forEach(page -> assertThat(scenario.awaitResult(page).items()).isEmpty());
  }

  @Test
  void answersNoCancelledPage() {
    startCluster(ClusterPlan.createDefault(2));
    Runnable stopDropping = commitWithoutSettlement();
    var selection = ResourceSelection.ofPrefix(ClusterPlan.getZone(1) + "/");
    // Its barrier does not cover the reservation, and its timestamp does.
    SnapshotCursor cursor = openSnapshot(ResourceSelection.ofPrefix(getAccount(1))).getCursor();
    ScanRequest.Builder request = ScanRequest.newBuilder().setRequestId(7);
    Frame cancellation = Frame.newBuilder().setScan(request).build();
    request
        .getQueryBuilder()
        .setSelection(ScanSelection.newBuilder().setPrefix(ClusterPlan.getZone(1) + "/"))
        .setTimestamp(cursor.timestamp())
        .setSequence(cursor.getPosition(1).getSequence())
        .setTo(1)
        .setResourceLimit(1);
    List<Scenario.HeldFrame> replies = new ArrayList<>();
    scenario.holdFrames(replies, (_, _, frame) -> frame.getReadReply().getRequestId() == 7);
    List<ReplicaNode> replicas = cluster.listReplicas(1);

    scenario.sendFrame(
        cluster.getCoordinator(1), replicas, Frame.newBuilder().setScan(request).build());
    scenario.sendFrame(cluster.getCoordinator(1), replicas.subList(0, 4), cancellation);
    stopDropping.run();
    scenario.awaitResult(startSnapshot(selection));
    scenario.awaitSettlement();

    assertThat(replies)
        .extracting(reply -> reply.sender().index())
        .containsExactlyInAnyOrder(4, 5, 6);
  }

  @Test
  void failsAnExpiredSnapshotAtOnce() {
    startCluster(ClusterPlan.createDefault(1).withSetting(Setting.SCAN_UNDO_BYTES, 1 << 10));
    ReadSnapshot snapshot = openSnapshot(TERMINAL);
    scenario.commitCommands(0, 2, Duration.ZERO);

    var page = snapshot.listResources();
    cluster.runFor(Duration.ofMillis(50));

    assertThat(page.exceptionNow()).hasMessageStartingWith("SNAPSHOT_EXPIRED");
  }

  @Test
  void refusesASnapshotBeforeTheUpgrade() {
    startCluster(ClusterPlan.createDefault(1).withInitialVersion(ProtocolVersion.V3));

    assertThatThrownBy(() -> openSnapshot(TERMINAL)).hasMessageStartingWith("UPGRADE_PENDING");
  }

  @Test
  void watchesWithoutGapOrDuplicate() {
    startCluster(ClusterPlan.createDefault(2));
    var workload = new SnapshotWorkload(cluster, new RandomSampler(new SplittableRandom(2)));
    workload.scheduleOperations(300, TimeUnit.SECONDS.toNanos(3));
    Map<ReadSnapshot, List<ResourceState>> snapshots = new LinkedHashMap<>();
    for (int index = 0; index < 12; index++) {
      cluster.runFor(Duration.ofMillis(200));
      ReadSnapshot snapshot = openSnapshot(TERMINAL);
      snapshots.put(snapshot, scenario.awaitResult(snapshot.listResources()).items());
    }
    cluster.runFor(Duration.ofSeconds(4));
    Map<String, Long> expected = listVersions(scenario.awaitResult(startSnapshot(TERMINAL)));

    snapshots.forEach(
        (snapshot, resources) -> {
          Map<String, Long> versions = listVersions(resources);
          Watch.Handler handler = (branches, _) -> addVersions(branches, versions);
          Watch first = startConsumer().watchEffects(snapshot.getCursor(), handler);
          cluster.runUntil(
              Scenario.TIMEOUT,
              "the cursor moves",
              () -> !first.getCursor().equals(snapshot.getCursor()));
          first.cancel();
          scenario.awaitResult(first.getTermination());
          Watch second =
              startConsumer()
                  .watchEffects(SnapshotCursor.parseText(first.getCursor().toString()), handler);
          cluster.runUntil(
              Scenario.TIMEOUT,
              "the watch is current",
              () -> versions.equals(expected) || second.getTermination().isDone());
          assertThat(second.getTermination()).isNotDone();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsWatchAfterRestore(boolean keepsPosition, @TempDir Path directory) {
    startCluster(ClusterPlan.createDefault(1));
    RandomSampler sampler = new RandomSampler(new SplittableRandom(1));
    var oracle = new RestoreOracle(cluster.getMembership(), cluster.getMonitor().getViolations());
    cluster.getMonitor().setRestoreOracle(oracle);
    var restoreWorkload =
        new RestoreWorkload(cluster, sampler, oracle, /* movesZones= */ false, _ -> {});
    var membership = new MembershipOperator(cluster);
    var operator = new RecoveryOperator(cluster, oracle, restoreWorkload, membership, _ -> {});
    RestoreSimulation.declareLedgerShard(cluster, membership);
    var backups = new SimulatedBackups(cluster, sampler, oracle, 0);
    ReadSnapshot snapshot = openSnapshot(TERMINAL);
    cluster.runFor(Duration.ofSeconds(3));
    backups.createBackup();
    if (!keepsPosition) {
      snapshot = openSnapshot(TERMINAL);
    }
    List<EpochNotice> notices = new ArrayList<>();
    scenario.dropFrames(
        (_, receiver, frame) ->
            receiver.equals(Principal.ofCoordinator(1)) && !notices.add(frame.getEpochNotice()));
    backups.restartGroup();
    while (!operator.acceptRestores(directory, Set.of(0))) {
      cluster.runFor(Duration.ofMillis(100));
    }

    cluster.runUntil(
        Scenario.TIMEOUT,
        "the reader has reconnected",
        () -> notices.stream().filter(notice -> notice.getEpoch() > 0).count() >= 7);

    var termination =
        startConsumer().watchEffects(snapshot.getCursor(), (_, _) -> {}).getTermination();
    var page = snapshot.listResources();

    assertThatThrownBy(() -> scenario.awaitResult(termination))
        .cause()
        .hasMessageStartingWith("SNAPSHOT_EXPIRED");
    assertThatThrownBy(() -> scenario.awaitResult(page))
        .cause()
        .hasMessageStartingWith("SNAPSHOT_EXPIRED");
    assertThat(scenario.awaitResult(openSnapshot(TERMINAL).listResources()).items()).isEmpty();
  }

  private void startCluster(ClusterPlan plan) {
    scenario = new Scenario(plan);
    cluster = scenario.cluster;
  }

  private void moveClocks(int group, long offsetMs) {
    cluster.listReplicas(group).forEach(replica -> replica.getHost().moveClock(offsetMs));
  }

  /** Leaves group 1 with the reservation of a commit, until the returned action runs. */
  private Runnable commitWithoutSettlement() {
    Runnable stopDropping =
        scenario.dropFrames(
            (sender, receiver, _) -> sender.isReplicaOf(0) && receiver.isReplicaOf(1));
    scenario.awaitCommit(scenario.startCommit(0, "lease", Scenario.createLease("ship", 1)));
    cluster.getCoordinator(0).kill();
    return stopDropping;
  }

  private Outcome.Committed commitEffects(int homeGroup, Effect... effects) {
    String name = "decision-" + decisionCount++;
    var id = new DecisionId(ClusterPlan.getZone(homeGroup), Scenario.createId(name).date(), name);
    return scenario.awaitCommit(
        cluster.getCoordinator(0).launch(id, List.of(Branch.of(effects))).commit(Scenario.TIMEOUT));
  }

  /** Adds a terminal in group 1, and waits until coordinator 1 has learned it. */
  private void addTerminal(String name) {
    var terminal = TerminalAddition.newBuilder().setName(name).addGroups(1).addCoordinators(1);
    new MembershipOperator(cluster)
        .submitChange(MembershipChange.newBuilder().setTerminal(terminal));
    cluster.runUntil(
        Scenario.TIMEOUT,
        "coordinator 1 has learned " + name,
        () -> cluster.getCoordinator(1).getClient().getConfig().terminals().containsKey(name));
  }

  private ReadSnapshot openSnapshot(ResourceSelection selection) {
    return scenario.awaitResult(cluster.getCoordinator(1).getClient().openReadSnapshot(selection));
  }

  private CompletableFuture<List<ResourceState>> startSnapshot(ResourceSelection selection) {
    return cluster.getCoordinator(1).readSnapshot(selection, PageRequest.MAX_LIMIT);
  }

  /** Restarts coordinator 2 as a consumer. */
  private EffectConsumer startConsumer() {
    List<ConsumerEndpoint> consumers = new ArrayList<>();
    ClientNode node = cluster.getCoordinator(2);
    node.setEndpointWrapper(
        (environment, _) -> {
          consumers.add(
              new ConsumerEndpoint(
                  environment, _ -> environment.scheduler()::execute, _ -> {}, () -> {}));
          return consumers.getFirst().getStreams();
        });
    node.changeOptions(options -> options);
    return consumers.getFirst();
  }

  private static void addVersions(List<DeliveredBranch> branches, Map<String, Long> versions) {
    for (DeliveredBranch branch : branches) {
      for (DeliveredEffect effect : branch.effects()) {
        assertThat(effect.version())
            .isEqualTo(versions.merge(effect.effect().resource(), 1L, Long::sum));
      }
    }
  }

  private static Map<String, Long> listVersions(List<ResourceState> resources) {
    return resources.stream()
        .collect(Collectors.toMap(ResourceState::resource, ResourceState::version));
  }

  private static String getAccount(int group) {
    return ClusterPlan.getZone(group) + "/account";
  }

  private static Effect createLine(int group, long amount) {
    return new Effect.PostLedgerLine(
        getAccount(group), amount, Effect.PostLedgerLine.NO_MINIMUM, "");
  }
}
