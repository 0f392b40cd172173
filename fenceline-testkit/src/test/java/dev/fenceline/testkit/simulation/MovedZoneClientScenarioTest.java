package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.client.Branch;
import dev.fenceline.client.BranchId;
import dev.fenceline.client.Compensation;
import dev.fenceline.client.Decision;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.HistoryPage;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.PageRequest;
import dev.fenceline.client.ReadSnapshot;
import dev.fenceline.client.ResourceSelection;
import dev.fenceline.client.ResourceState;
import dev.fenceline.client.SnapshotPage;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.client.delivery.CommandResult;
import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.EffectConsumer;
import dev.fenceline.client.delivery.ExecutorOptions;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.SnapshotCursor;
import dev.fenceline.client.delivery.Watch;
import dev.fenceline.client.stream.ConsumerEndpoint;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.certificate.VoteCertificates;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.ConsumerAcknowledgement;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Submit;
import dev.fenceline.protocol.wire.ZoneFreeze;
import dev.fenceline.protocol.wire.ZoneMovePhase;
import dev.fenceline.protocol.wire.ZoneMoveRequest;
import dev.fenceline.protocol.wire.ZoneMoveStart;
import dev.fenceline.protocol.wire.ZoneMoveStatus;
import dev.fenceline.testkit.simulation.invariant.RestoreOracle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * What clients do at each step of a move of zone 0 to group 1, whose operator stops at the seal.
 */
final class MovedZoneClientScenarioTest {
  private static final String ZONE = ClusterPlan.getZone(0);
  private static final String ACCOUNT = ZONE + "/account";

  private Scenario scenario;
  private SimulatedCluster cluster;
  private MembershipOperator operator;
  private ZoneMoveStatus target = ZoneMoveStatus.getDefaultInstance();

  @BeforeEach
  void startCluster() {
    startCluster(0);
  }

  private void startCluster(int executorCount) {
    startCluster(ClusterPlan.createDefault(2), executorCount);
  }

  /** The default monitor expects the operator's own procedure. */
  private void startCluster(ClusterPlan plan, int executorCount) {
    scenario = new Scenario(plan, executorCount);
    cluster = scenario.cluster;
    operator = new MembershipOperator(cluster);
    cluster
        .getMonitor()
        .setRestoreOracle(
            new RestoreOracle(cluster.getMembership(), cluster.getMonitor().getViolations()));
    cluster.getConsumer().followRestores(_ -> {});
  }

  @Test
  void refusesNothingDuringFreeze() {
    commitLine("early");
    Branch fallback = Scenario.createLease("fallback", 1);
    Decision launched =
        getClient(0)
            .launch(
                new DecisionId(
                    ClusterPlan.getZone(1), Scenario.createId("ranked").date(), "ranked"),
                List.of(createLine("first"), fallback));
    freezeZone(2_000);
    CompletableFuture<Outcome> ranked = launched.commit(launched.getBranchIds());
    List<CompletableFuture<Outcome>> commits =
        IntStream.range(0, 300).mapToObj(index -> startLine("paused-" + index)).toList();
    CompletableFuture<Outcome> abort = getClient(1).abort(Scenario.createId("aborted"));
    cluster.runFor(Duration.ofMillis(500));
    assertThat(commits).noneMatch(CompletableFuture::isDone);
    assertThat(List.of(ranked, abort)).noneMatch(CompletableFuture::isDone);

    sealZone();
    assertThat(scenario.awaitCommit(ranked).branchIndex()).hasValue(0);
    assertThat(commits)
        .allSatisfy(commit -> assertThat(scenario.awaitCommit(commit).groups()).containsExactly(1));
    assertThat(scenario.awaitResult(abort)).isInstanceOf(Outcome.Aborted.class);
    assertThat(scenario.awaitResult(getClient(2).readResource(ACCOUNT)).balance()).isEqualTo(302);
  }

  @Test
  void commitsInTheSourceAfterTheFreezeExpires() {
    commitLine("early");
    freezeZone(300);
    assertThat(commitLine("paused").groups()).containsExactly(0);
  }

  @Test
  void returnsOwnWinnerAfterMove() {
    Branch winner = Scenario.createLease("vessel", 0, 1);
    Outcome.Committed first = scenario.awaitCommit(startCommit(0, "call", winner));
    freezeZone(2_000);
    sealZone();

    Outcome.Committed retry =
        scenario.awaitCommit(startCommit(1, "call", createLine("other"), winner));
    assertThat(retry.branchId()).isEqualTo(first.branchId());
    assertThat(retry.branchIndex()).hasValue(1);
    assertThat(scenario.awaitResult(startCommit(1, "call", createLine("other"))))
        .isInstanceOf(Outcome.Conflict.class);
  }

  @Test
  void returnsOwnWinnerWhosePartsAMoveMergesBeyondTheLimit() {
    Outcome.Committed first = scenario.awaitCommit(startCommit(0, "call", createLargeBranch()));
    freezeZone(2_000);
    sealZone();
    assertThat(commitLine("after").groups()).containsExactly(1);

    Outcome.Committed retry = scenario.awaitCommit(startCommit(0, "call", createLargeBranch()));
    assertThat(retry.branchId()).isEqualTo(first.branchId());
    assertThat(retry.branchIndex()).hasValue(0);
    assertThatThrownBy(() -> scenario.awaitResult(startCommit(0, "new", createLargeBranch())))
        .cause()
        .isInstanceOfSatisfying(
            FencelineException.class,
            failure ->
                assertThat(failure.getCode()).isEqualTo(FencelineException.Code.INVALID_ARGUMENT));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void compensatesPartsThatAMoveMergesBeyondTheLimit(boolean startsDuringFreeze) {
    scenario.awaitCommit(startCommit(0, "call", createLargeBranch()));
    freezeZone(2_000);
    DecisionId id = Scenario.createId("call");
    CompletableFuture<Compensation> early = startsDuringFreeze ? getClient(0).compensate(id) : null;
    sealZone();
    commitLine("after");

    Compensation first = scenario.awaitResult(early != null ? early : getClient(0).compensate(id));
    assertThat(first.status()).isEqualTo(Compensation.Status.REVERSED);
    assertThat(first.reversingEffects())
        .hasSize(100)
        .allMatch(effect -> ((Effect.PostLedgerLine) effect).memo().equals("m".repeat(512)));
    assertThat(scenario.awaitResult(getClient(1).compensate(id)).reversingEffects())
        .isEqualTo(first.reversingEffects());
    for (Effect line : createLargeBranch().effects()) {
      assertThat(scenario.awaitResult(getClient(0).readResource(line.resource())).balance())
          .isZero();
    }
  }

  @Test
  @ExpectedToFail(
      value = "A compensation has one part for each group, and a holder cannot be shortened",
      withExceptions = ExecutionException.class)
  void compensatesLeasesWithLongNamesThatAMoveMergesBeyondTheLimit() throws Exception {
    List<Effect> leases =
        IntStream.range(0, 256)
            .<Effect>mapToObj(
                index ->
                    new Effect.AcquireLease(
                        ClusterPlan.getZone(index % 2) + "/" + "b".repeat(115),
                        index,
                        index + 1,
                        "%0128d".formatted(index)))
            .toList();
    scenario.awaitCommit(startCommit(0, "call", new Branch(leases)));
    freezeZone(2_000);
    sealZone();
    commitLine("after");

    CompletableFuture<Compensation> call = getClient(0).compensate(Scenario.createId("call"));
    cluster.runUntil(Scenario.TIMEOUT, "the compensation has ended", call::isDone);
    if (call.isCompletedExceptionally()) {
      assertThat(call.exceptionNow())
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("the limit is 65536");
    }
    assertThat(call.get().status()).isEqualTo(Compensation.Status.REVERSED);
  }

  @Test
  void continuesAHistoryAfterTheVersionsThatTheSourceHasPruned() {
    startCluster(ClusterPlan.createDefault(2).withSetting(Setting.RETENTION_SECONDS, 20), 0);
    commitLine("first");
    commitLine("second");
    freezeZone(2_000);
    sealZone();
    String sourceZone = findOtherSourceZone();
    for (int index = 0; index < 30; index++) {
      Branch line = Branch.of(new Effect.PostLedgerLine(sourceZone + "/account", 1, 0, ""));
      scenario.awaitCommit(
          getClient(0)
              .commit(getClient(0).createDecisionId(sourceZone, "filler-" + index), List.of(line)));
      cluster.runFor(Duration.ofSeconds(1));
    }
    for (String name : List.of("third", "fourth")) {
      scenario.awaitCommit(
          getClient(0)
              .commit(getClient(0).createDecisionId(ZONE, name), List.of(createLine(name))));
    }

    HistoryPage page = scenario.awaitResult(getClient(0).readHistory(ACCOUNT, 1, 1));
    assertThat(page.prunedVersion()).isEqualTo(2);
    assertThat(page.entries()).extracting(HistoryPage.Entry::version).containsExactly(3L);
    assertThat(page.hasMore()).isTrue();
  }

  @Test
  void addsNoEqualBranchAfterMove() {
    Branch branch = Scenario.createLease("vessel", 0, 1);
    Decision launched = getClient(0).launch(Scenario.createId("call"), List.of(branch));
    BranchId launchedId = launched.getBranchIds().getFirst();
    freezeZone(2_000);
    sealZone();
    assertThat(commitLine("after").groups()).containsExactly(1);

    assertThat(launched.addBranch(branch)).isEqualTo(launchedId);
    assertThat(launched.getBranchIds()).containsExactly(launchedId);
    BranchId otherId = launched.addBranch(createLine("other"));
    launched.withdrawBranch(launchedId);
    assertThat(launched.getBranchIds()).containsExactly(otherId);
  }

  @Test
  void compensatesAcrossMove() {
    scenario.awaitCommit(startCommit(0, "call", Scenario.createLease("vessel", 0, 1)));
    freezeZone(2_000);
    CompletableFuture<Compensation> compensation =
        getClient(1).compensate(Scenario.createId("call"));
    cluster.runFor(Duration.ofMillis(200));
    sealZone();

    assertThat(scenario.awaitResult(compensation).status()).isEqualTo(Compensation.Status.REVERSED);
    for (int group = 0; group < 2; group++) {
      assertThat(scenario.awaitResult(getClient(2).readResource(Scenario.getBerth(group))).leases())
          .isEmpty();
    }
  }

  @Test
  void repeatsTheOrderOfReversingEffectsAfterMove() {
    Branch transfer =
        Branch.of(
            new Effect.PostLedgerLine(findOtherSourceZone() + "/account", 1, 0, ""),
            new Effect.PostLedgerLine(ACCOUNT, 1, 0, ""));
    scenario.awaitCommit(startCommit(0, "call", transfer));
    freezeZone(2_000);
    sealZone();

    Compensation first = scenario.awaitResult(getClient(0).compensate(Scenario.createId("call")));
    Compensation repeated =
        scenario.awaitResult(getClient(1).compensate(Scenario.createId("call")));
    assertThat(repeated.reversingEffects()).hasSize(2).isEqualTo(first.reversingEffects());
  }

  @Test
  void resumesSnapshotsOfBothVersionsOnAnotherClient() {
    commitLine("early");
    scenario.awaitCommit(startCommit(0, "call", Scenario.createLease("vessel", 0, 1)));
    ResourceSelection selection = ResourceSelection.ofPrefix("T01/");
    var request = new PageRequest(1, Optional.empty());
    ReadSnapshot before = scenario.awaitResult(getClient(0).openReadSnapshot(selection));
    freezeZone(2_000);
    sealZone();
    ReadSnapshot after = scenario.awaitResult(getClient(1).openReadSnapshot(selection));
    commitLine("late");

    for (ReadSnapshot snapshot : List.of(before, after)) {
      SnapshotPage<ResourceState> first =
          scenario.awaitResult(snapshot.listResources(TimeWindow.ALL, request));
      String token = first.nextPageToken().orElseThrow();
      SnapshotPage<ResourceState> rest =
          scenario.awaitResult(
              getClient(0)
                  .resumeReadSnapshot(selection, token)
                  .listResources(TimeWindow.ALL, PageRequest.FIRST.withToken(token)));
      assertThat(Stream.of(first, rest).flatMap(page -> page.items().stream()))
          .extracting(ResourceState::version)
          .containsExactly(1L, 1L, 1L);
    }
  }

  @Test
  void holdsTheTargetsEffectsUntilTheWatchReachesTheSeal() {
    commitLine("early");
    SnapshotCursor cursor =
        scenario
            .awaitResult(getClient(0).openReadSnapshot(ResourceSelection.ofPrefix(ACCOUNT)))
            .getCursor();
    commitLine("before");
    freezeZone(2_000);
    sealZone();
    commitLine("after");
    EffectConsumer reader = startReader();

    Runnable resumeSource =
        scenario.dropFrames((sender, _, frame) -> sender.isReplicaOf(0) && frame.hasStreamPage());
    List<Long> versions = new ArrayList<>();
    Watch watch =
        reader.watchEffects(
            cursor,
            ACCOUNT,
            (branches, _) ->
                branches.forEach(branch -> versions.add(branch.effects().getFirst().version())));
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(watch.getTermination()).isNotDone();
    assertThat(versions).isEmpty();
    resumeSource.run();
    cluster.runUntil(Scenario.TIMEOUT, "the watch has both versions", () -> versions.size() >= 2);
    assertThat(versions).containsExactly(2L, 3L);
    watch.cancel();
    scenario.awaitResult(watch.getTermination());
  }

  @Test
  void watchesFromASnapshotWhileAMoveStaysOpenPastTheRetention() {
    startCluster(ClusterPlan.createDefault(2).withSetting(Setting.RETENTION_SECONDS, 20), 0);
    startMove();
    for (int index = 0; index < 30; index++) {
      commitCurrentLine(ClusterPlan.getZone(1), "filler-" + index);
      cluster.runFor(Duration.ofSeconds(1));
    }
    SnapshotCursor cursor =
        scenario
            .awaitResult(getClient(0).openReadSnapshot(ResourceSelection.ofPrefix(ACCOUNT)))
            .getCursor();
    commitCurrentLine(ZONE, "before");
    submitFreeze(2_000);
    sealZone();
    commitCurrentLine(ZONE, "after");

    List<Long> versions = new ArrayList<>();
    Watch watch =
        startReader()
            .watchEffects(
                cursor,
                ACCOUNT,
                (branches, _) ->
                    branches.forEach(each -> versions.add(each.effects().getFirst().version())));
    cluster.runUntil(
        Scenario.TIMEOUT,
        "the watch has both versions, or has ended",
        () -> versions.size() >= 2 || watch.getTermination().isDone());
    assertThat(versions).containsExactly(1L, 2L);
  }

  @Test
  @ExpectedToFail(
      value = "A snapshot has no position in the target of another zone's move",
      withExceptions = DeliveryException.class)
  void watchesWithoutAPrefixWhileAnotherZonesMoveStaysOpenPastTheRetention() {
    startCluster(ClusterPlan.createDefault(2).withSetting(Setting.RETENTION_SECONDS, 20), 0);
    startMove();
    for (int index = 0; index < 30; index++) {
      commitCurrentLine(ClusterPlan.getZone(1), "filler-" + index);
      cluster.runFor(Duration.ofSeconds(1));
    }
    String otherZone =
        IntStream.range(0, 100)
            .mapToObj(index -> Names.getTerminal(ZONE) + "/other-" + index)
            .filter(zone -> cluster.getConfig().getGroup(zone) == 0)
            .findFirst()
            .orElseThrow();
    SnapshotCursor cursor =
        scenario
            .awaitResult(getClient(0).openReadSnapshot(ResourceSelection.ofPrefix(otherZone + "/")))
            .getCursor();

    Watch watch = startReader().watchEffects(cursor, "", (_, _) -> {});
    cluster.runFor(Duration.ofSeconds(10));

    if (watch.getTermination().isDone()) {
      var failure = (DeliveryException) watch.getTermination().exceptionNow();
      assertThat(failure.getCode()).isEqualTo(DeliveryException.Code.POSITION_PRUNED);
      throw failure;
    }
  }

  @Test
  void coversTheCommitsBeforeTheTargetsPositionWithTheSnapshotsTimestamp() {
    startMove();
    commitCurrentLine(ZONE, "learns-the-move");
    cluster.listReplicas(1).forEach(replica -> replica.getHost().moveClock(1_000));
    String zone = ClusterPlan.getZone(1);
    Branch line = Branch.of(new Effect.PostLedgerLine(zone + "/account", 1, 0, ""));
    Outcome.Committed commit =
        scenario.awaitCommit(
            getClient(1).commit(getClient(1).createDecisionId(zone, "ahead"), List.of(line)));

    SnapshotCursor cursor =
        scenario
            .awaitResult(getClient(0).openReadSnapshot(ResourceSelection.ofPrefix(ACCOUNT)))
            .getCursor();

    assertThat(cursor.positions()).extracting(Position::getGroup).containsExactly(0, 1);
    assertThat(cursor.timestamp()).isGreaterThanOrEqualTo(commit.commitTimestamp());
  }

  @Test
  void opensASnapshotOfAMovingZoneWhoseTargetIsDown() {
    startMove();
    scenario.dropFrames((sender, _, _) -> sender.isReplicaOf(1));

    assertThat(
            scenario
                .awaitResult(getClient(0).openReadSnapshot(ResourceSelection.ofPrefix(ACCOUNT)))
                .getCursor()
                .positions())
        .extracting(Position::getGroup)
        .containsExactly(0);
  }

  private void commitCurrentLine(String zone, String name) {
    Branch line = Branch.of(new Effect.PostLedgerLine(zone + "/account", 1, 0, ""));
    scenario.awaitCommit(
        getClient(0).commit(getClient(0).createDecisionId(zone, name), List.of(line)));
  }

  @Test
  void endsAWatchWhosePrefixIsWiderThanItsSnapshot() {
    SnapshotCursor cursor =
        scenario
            .awaitResult(getClient(0).openReadSnapshot(ResourceSelection.ofPrefix(ACCOUNT)))
            .getCursor();
    Watch watch = startReader().watchEffects(cursor, ZONE.substring(0, 1), (_, _) -> {});

    assertThatThrownBy(() -> scenario.awaitResult(watch.getTermination()))
        .hasRootCauseInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("also selects the groups [1]");
  }

  @Test
  void sealsWithinTheFreezeBesideAnExecutor() {
    startCluster(1);
    startExecutor(
        ExecutorOptions.forSharedConsumer(1),
        new ArrayList<>(),
        CompletableFuture.completedFuture(CommandResult.ofExecuted("")));
    commitCommand("early");
    startMove();
    commitLine("last");
    submitFreeze(600);
    sealZone();
  }

  /** A seal of protocol version 4 waits only for acknowledgements. */
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void startsNoCommandInTheTargetBeforeTheSourceHasFinished(
      boolean acknowledgesBlocks, boolean switchesVersion) {
    startCluster(ClusterPlan.createDefault(2).withInitialVersion(ProtocolVersion.V4), 1);
    ExecutorOptions options = ExecutorOptions.forSharedConsumer(1);
    List<String> started = new ArrayList<>();
    var result = new CompletableFuture<CommandResult>();
    ExecutorNode executor =
        startExecutor(
            acknowledgesBlocks ? options : options.withoutAcknowledgements(), started, result);
    commitCommand("before");
    freezeZone(2_000);
    // This stands for the subscription that acknowledges beside the executor, or for a revocation.
    Position head =
        scenario.awaitResult(
            cluster.getConsumer().getEffects().readCertifiedHead(0, Scenario.TIMEOUT));
    Request acknowledgement =
        Request.newBuilder()
            .setAcknowledge(ConsumerAcknowledgement.newBuilder().setSequence(head.getSequence()))
            .build();
    scenario.submitBatch(
        executor,
        0,
        Submit.newBuilder()
            .setBatch(
                Batches.signBatch(
                        cluster.createKeyring(executor.getPrincipal()),
                        0,
                        List.of(acknowledgement),
                        1)
                    .batch())
            .build());
    sealZone();
    if (switchesVersion) {
      operator.submitChange(MembershipChanges.createVersionChange(ProtocolVersion.V5));
      cluster.runFor(Duration.ofSeconds(1));
    }
    commitCommand("after");
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(started).containsExactly("before");
    result.complete(CommandResult.ofExecuted(""));
    cluster.runUntil(Scenario.TIMEOUT, "the next command starts", () -> started.contains("after"));
  }

  private ExecutorNode startExecutor(
      ExecutorOptions options, List<String> started, CompletableFuture<CommandResult> result) {
    var executor =
        new ExecutorNode(
            cluster,
            Principal.ofConsumer(1),
            options,
            (_, command) -> {
              started.add(command.text());
              return result;
            });
    executor.start();
    return executor;
  }

  private void commitCommand(String name) {
    scenario.awaitCommit(
        startCommit(0, name, Branch.of(new Effect.ExternalCommand(ZONE + "/crane", name))));
  }

  private void freezeZone(int durationMs) {
    startMove();
    submitFreeze(durationMs);
  }

  private void startMove() {
    Position head =
        scenario.awaitResult(
            cluster.getConsumer().getEffects().readCertifiedHead(1, Scenario.TIMEOUT));
    operator.submitChange(
        MembershipChange.newBuilder()
            .setZoneMoveStart(
                ZoneMoveStart.newBuilder()
                    .setSelector(ZONE)
                    .setTarget(1)
                    .setTargetPosition(head.toString())));
    cluster.runFor(Duration.ofSeconds(1));
    submitStep(1, ZoneMoveRequest.newBuilder().setClear(true));
    copyPages();
  }

  private void submitFreeze(int durationMs) {
    submitStep(
        0,
        ZoneMoveRequest.newBuilder().setFreeze(ZoneFreeze.newBuilder().setDurationMs(durationMs)));
  }

  private void sealZone() {
    cluster.runFor(Duration.ofMillis(300));
    copyPages();
    assertThat(
            submitStep(0, ZoneMoveRequest.newBuilder().setSealDigest(target.getDigest()))
                .getPhase())
        .isEqualTo(ZoneMovePhase.ZONE_SEALED);
  }

  private void copyPages() {
    ZoneMoveStatus source;
    do {
      source =
          submitStep(0, ZoneMoveRequest.newBuilder().setExportPageIndex(target.getPageCount()));
      if (source.hasExportedPage()) {
        target =
            submitStep(1, ZoneMoveRequest.newBuilder().setImportPage(source.getExportedPage()));
      }
    } while (!source.getIsScanComplete() || target.getPageCount() < source.getPageCount());
  }

  private ZoneMoveStatus submitStep(int group, ZoneMoveRequest.Builder step) {
    Certificate certificate =
        scenario.awaitResult(
            cluster
                .getOperator()
                .getClient()
                .getOperations()
                .submitZoneMoveStep(group, step.setMoveId(1).build()));
    return VoteCertificates.parseAnyFormat(certificate).result().getZoneMove();
  }

  private CompletableFuture<Outcome> startCommit(int coordinator, String name, Branch... branches) {
    return getClient(coordinator).commit(Scenario.createId(name), List.of(branches));
  }

  /**
   * Replaces coordinator 2 by a reader that, unlike the registered consumer, has acknowledged
   * nothing.
   */
  private EffectConsumer startReader() {
    cluster.getCoordinator(2).kill();
    List<EffectConsumer> readers = new ArrayList<>();
    new Node(cluster, Principal.ofCoordinator(2)) {
      @Override
      Endpoint createEndpoint(Environment environment) {
        var reader =
            new ConsumerEndpoint(
                environment, _ -> environment.scheduler()::execute, _ -> {}, () -> {});
        readers.add(reader);
        return reader.getStreams();
      }
    }.start();
    return readers.getFirst();
  }

  private FencelineClient getClient(int index) {
    return cluster.getCoordinator(index).getClient();
  }

  private String findOtherSourceZone() {
    return Stream.of("T01/bank-0", "T01/bank-1")
        .filter(zone -> cluster.getConfig().getGroup(zone) == 0)
        .findFirst()
        .orElseThrow();
  }

  /** Has about 48 KiB in each of the zones 0 and 1. */
  private static Branch createLargeBranch() {
    return new Branch(
        IntStream.range(0, 100)
            .<Effect>mapToObj(
                index ->
                    new Effect.PostLedgerLine(
                        ClusterPlan.getZone(index % 2) + "/account-" + index,
                        index + 1,
                        0,
                        "m".repeat(900)))
            .toList());
  }

  private static Branch createLine(String memo) {
    return Branch.of(new Effect.PostLedgerLine(ACCOUNT, 1, 0, memo));
  }

  private CompletableFuture<Outcome> startLine(String name) {
    return getClient(0).commit(Scenario.createId(name), List.of(createLine(name)));
  }

  private Outcome.Committed commitLine(String name) {
    return scenario.awaitCommit(startLine(name));
  }
}
