package dev.fenceline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.client.Branch;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.Compensation;
import dev.fenceline.client.Decision;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.DecisionListener;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.HistoryPage;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.FailureReason;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses the client's public API against two groups of replica processes. */
final class ClientIT {
  private static final String HOME = "T01/quay-1";
  private static final String REMOTE = "T01/quay-2";
  private static final ClientOptions OPTIONS =
      ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(60));

  @TempDir static Path root;
  @AutoClose private static LocalCluster cluster;
  @AutoClose private static FencelineClient client;
  @AutoClose private static FencelineClient standby;
  @AutoClose private static FencelineClient operator;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = LocalCluster.initialize(root, 2, 1, 2, Map.of());
    cluster.startWithoutGateway();
    client = FencelineClient.open(root, Principal.ofCoordinator(0), OPTIONS);
    standby = FencelineClient.open(root, Principal.ofCoordinator(1), OPTIONS);
    operator = FencelineClient.open(root, Principal.OPERATOR, OPTIONS);
    client.connect(List.of("T01")).join();
  }

  @Test
  void commitsTheFirstFeasibleBranchAndRepeatsTheOutcome() {
    commit("occupant", Branch.of(createLease(REMOTE + "/taken", "occupant")));
    DecisionId id = client.createDecisionId(HOME, "ranked");
    Branch blocked =
        Branch.of(createLease(HOME + "/first", "ranked"), createLease(REMOTE + "/taken", "ranked"));
    Branch free =
        Branch.of(
            createLease(HOME + "/second", "ranked"), createLease(REMOTE + "/second", "ranked"));
    try (Decision decision = client.launch(id, List.of(blocked, free))) {
      assertThat(decision.awaitSpeculations().join().get(0).failure().orElseThrow().effectIndex())
          .isEqualTo(1);
      var committed = (Outcome.Committed) decision.commit().join();
      assertThat(committed.branchIndex()).hasValue(1);
      assertThat(committed.groups()).containsExactly(0, 1);
      client.awaitApplied(committed).join();
      assertThat(standby.readResource(HOME + "/first").join().version()).isZero();
      assertThat(standby.readHistory(REMOTE + "/second", 1, 10).join().entries())
          .extracting(HistoryPage.Entry::branchId)
          .containsExactly(committed.branchId());
      for (Outcome repeated :
          List.of(
              decision.commit().join(),
              standby.commit(id, List.of(free)).join(),
              standby.abort(id).join(),
              operator.readOutcome(id).join().orElseThrow())) {
        assertThat(((Outcome.Committed) repeated).branchId()).isEqualTo(committed.branchId());
      }
      var conflict = (Outcome.Conflict) standby.commit(id, List.of(blocked)).join();
      assertThat(conflict.winner().branchId()).isEqualTo(committed.branchId());
    }
  }

  @Test
  void rejectsAbortsAndExplains() {
    Outcome overdraft =
        commit("overdraft", Branch.of(new Effect.PostLedgerLine(REMOTE + "/empty", -1, 0, "")));
    assertThat(((Outcome.Rejected) overdraft).failures().get(0).reason())
        .isEqualTo(FailureReason.BELOW_MINIMUM_BALANCE);
    assertThat(operator.explainDecision(overdraft.decision()).join().reasons())
        .anyMatch(reason -> reason.contains("BELOW_MINIMUM_BALANCE"));

    Decision decision =
        client.launch(
            client.createDecisionId(HOME, "aborted"),
            List.of(Branch.of(createLease(HOME + "/unused", "aborted"))));
    assertThat(client.readOutcome(decision.getId()).join()).isEmpty();
    assertThat(client.explainDecision(decision.getId()).join().reasons())
        .anyMatch(reason -> reason.contains("has not chosen"));
    assertThat(standby.abort(decision.getId()).join()).isInstanceOf(Outcome.Aborted.class);
    assertThat(decision.commit().join()).isInstanceOf(Outcome.Aborted.class);
  }

  @Test
  void refusesADateOutsideRetention() {
    var outcome =
        client.commit(
            new DecisionId(HOME, 0, "old"),
            List.of(Branch.of(createLease(REMOTE + "/old", "old"))));
    assertThatThrownBy(outcome::join).hasMessageContaining("DATE_OUT_OF_RETENTION");
  }

  @Test
  void compensatesOnceAndOnlyWhenFeasible() {
    String berth = REMOTE + "/compensated";
    String account = HOME + "/account";
    commit("booking", Branch.of(createLease(berth, "booking")));
    DecisionId cancellation =
        commit(
                "cancellation",
                Branch.of(
                    new Effect.ReleaseLease(berth, 0, "booking"),
                    new Effect.PostLedgerLine(account, 70, 0, "refund")))
            .decision();
    DecisionId rebooking =
        commit("rebooking", Branch.of(createLease(berth, "rebooking"))).decision();

    assertThat(client.compensate(cancellation).join().status())
        .isEqualTo(Compensation.Status.INFEASIBLE);
    assertThat(client.compensate(rebooking).join().status())
        .isEqualTo(Compensation.Status.REVERSED);
    assertThat(client.compensate(cancellation).join().status())
        .isEqualTo(Compensation.Status.REVERSED);
    assertThat(standby.compensate(cancellation).join().status())
        .isEqualTo(Compensation.Status.REVERSED);
    assertThat(client.readResource(account).join().balance()).isZero();
    assertThat(client.findFreeWindows(berth, new TimeWindow(0, 500), Duration.ZERO).join())
        .containsExactly(new TimeWindow(100, 500));
  }

  @Test
  void commitsExactlyOneOfManyRivalsForOneWindow() {
    List<CompletableFuture<Outcome>> outcomes =
        IntStream.range(0, 40)
            .mapToObj(
                index ->
                    (index % 2 == 0 ? client : standby)
                        .commit(
                            client.createDecisionId(
                                index % 4 < 2 ? HOME : REMOTE, "rival-" + index),
                            List.of(
                                Branch.of(
                                    createLease(HOME + "/hot", "rival-" + index),
                                    createLease(REMOTE + "/hot", "rival-" + index)))))
            .toList();
    assertThat(outcomes.stream().map(CompletableFuture::join))
        .satisfiesOnlyOnce(outcome -> assertThat(outcome).isInstanceOf(Outcome.Committed.class))
        .noneMatch(Outcome.Unknown.class::isInstance);
  }

  @Test
  void rerunsBranchesAfterAHandover() {
    List<DecisionListener.Rerun> reruns = new CopyOnWriteArrayList<>();
    Decision decision =
        client.launch(
            client.createDecisionId(HOME, "fenced"),
            List.of(Branch.of(createLease(HOME + "/fenced", "fenced"))),
            reruns::add);
    decision.awaitSpeculations().join();
    long epoch = operator.getOperations().requestHandover(client.getConfig().getGroup(HOME)).join();
    await()
        .atMost(OPTIONS.timeout())
        .until(() -> reruns.stream().anyMatch(rerun -> rerun.epoch() >= epoch));
    assertThat(((Outcome.Committed) decision.commit().join()).epoch())
        .isGreaterThanOrEqualTo(epoch);
  }

  private static Outcome commit(String name, Branch branch) {
    return client.commit(client.createDecisionId(HOME, name), List.of(branch)).join();
  }

  private static Effect createLease(String resource, String holder) {
    return new Effect.AcquireLease(resource, 0, 100, holder);
  }
}
