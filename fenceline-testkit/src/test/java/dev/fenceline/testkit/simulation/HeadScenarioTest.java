package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.delivery.EffectConsumer;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.Subscription;
import dev.fenceline.client.stream.StateCopier;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Query;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A commit has returned, and its participant, group 1, holds only the reservation. */
final class HeadScenarioTest {
  private final Scenario scenario = new Scenario(ClusterPlan.createDefault(2));
  private final SimulatedCluster cluster = scenario.cluster;
  private final EffectConsumer consumer = cluster.getConsumer().getEffects();
  private Runnable stopDropping;

  @BeforeEach
  void commitWithoutSettlement() {
    stopDropping =
        scenario.dropFrames(
            (sender, receiver, _) -> sender.isReplicaOf(0) && receiver.isReplicaOf(1));
    scenario.awaitCommit(scenario.startCommit(0, "first", Scenario.createLease("a", 0, 1)));
    cluster.getCoordinator(0).kill();
  }

  @Test
  void followsTheBlockThatAppliesAnEarlierCommit() {
    CompletableFuture<Position> head = consumer.readHead(1, Scenario.TIMEOUT);
    Position certified = scenario.awaitResult(consumer.readCertifiedHead(1, Scenario.TIMEOUT));
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(cluster.getLeader(1).getStatus().getReservationCount()).isEqualTo(1);
    assertThat(head).isNotDone();

    stopDropping.run();
    assertThat(scenario.awaitResult(head).isAfter(certified)).isTrue();
    assertThat(cluster.getLeader(1).getStatus().getReservationCount()).isZero();
  }

  @Test
  void followsASingleGroupCommitThatWaitsBehindTheReservation() {
    var id = new DecisionId(ClusterPlan.getZone(1), Scenario.createId("second").date(), "second");
    var branch = Branch.of(new Effect.AcquireLease(Scenario.getBerth(1), 20, 30, "b"));
    scenario.awaitCommit(
        cluster.getCoordinator(1).launch(id, List.of(branch)).commit(Scenario.TIMEOUT));
    Position certified = scenario.awaitResult(consumer.readCertifiedHead(1, Scenario.TIMEOUT));
    CompletableFuture<Position> head = consumer.readHead(1, Scenario.TIMEOUT);
    assertThat(cluster.getLeader(1).getStatus().getLastAppliedSequence()).isZero();

    stopDropping.run();
    long headSequence = scenario.awaitResult(head).getSequence();

    assertThat(scenario.readHolders(1, 1)).containsExactly("a", "b");
    assertThat(cluster.getLeader(1).getStatus().getLastAppliedSequence())
        .isGreaterThan(certified.getSequence())
        .isLessThanOrEqualTo(headSequence);
  }

  @Test
  void reportsTheAwaitedGroupAsAStallUntilTheReservationIsSettled() {
    Subscription subscription = cluster.getConsumer().getSubscription(1);

    cluster.runFor(Duration.ofSeconds(9));
    assertThat(subscription.getStatus().stallCause().orElse("")).contains("waits for group=0");
    assertThat(subscription.getStatus().awaitedGroup()).hasValue(0);
    cluster.runFor(Duration.ofSeconds(40));
    assertThat(subscription.getStatus().awaitedGroup()).hasValue(0);
    assertThat(subscription.getStatus().lag()).isGreaterThan(Duration.ofSeconds(40));

    stopDropping.run();
    scenario.awaitResult(consumer.readHead(1, Scenario.TIMEOUT));
    cluster.runFor(Duration.ofSeconds(4));
    assertThat(subscription.getStatus().stallCause()).isEmpty();
    assertThat(subscription.getStatus().lag()).isLessThan(Duration.ofSeconds(4));
  }

  @Test
  void readsAPageOfAStateCopyWithoutWaitingForTheReservation() {
    Query query = StateCopier.createPageQuery(Scenario.getBerth(1), 0).build();
    var result =
        scenario.awaitResult(
            cluster.getCoordinator(1).getClient().getOperations().runQuery(1, query));
    assertThat(result.answer().hasResource()).isTrue();
    assertThat(result.answer().getResource().getVersion()).isZero();
    assertThat(cluster.getLeader(1).getStatus().getReservationCount()).isEqualTo(1);
  }
}
