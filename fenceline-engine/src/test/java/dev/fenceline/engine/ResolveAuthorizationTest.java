package dev.fenceline.engine;

import static dev.fenceline.engine.TestCluster.postLine;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Verdict;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResolveAuthorizationTest {
  private static final long CENTURY_SECONDS = 100L * 365 * 86_400;
  private static final Principal REPLICA = Principal.ofReplica(1, 0);

  private final TestCluster cluster = new TestCluster();
  private final TestGroup home = cluster.getGroup(0);

  @Test
  void refusesReplicaOfGroupWithoutFence() {
    Attempt attempt = createAttempt().toBuilder().removeFences(2).build();
    cluster.commitAttempt(attempt, cluster.reserveAttempt(1, attempt));
    assertThat(cluster.resolveAttempt(Principal.ofReplica(2, 0), attempt).getErrorCode())
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
    assertThat(resolveAttempt(REPLICA, attempt).hasOutcome()).isTrue();
  }

  @Test
  void answersForgedAttemptAlikeWhetherOrNotTheDecisionHasAnOutcome() {
    Attempt winner = createAttempt();
    List<Attempt> forgeries = listForgeries(winner);
    List<Verdict> undecided =
        forgeries.stream().map(forgery -> resolveAttempt(REPLICA, forgery)).toList();
    assertThat(
            cluster
                .commitAttempt(winner, cluster.reserveAttempt(1, winner))
                .getOutcome()
                .hasBranch())
        .isTrue();
    assertThat(forgeries.stream().map(forgery -> resolveAttempt(REPLICA, forgery)))
        .containsExactlyElementsOf(undecided);
  }

  @Test
  void storesNoRowForTwoReplicasOrForReaders() {
    for (Principal sender :
        List.of(REPLICA, Principal.ofReplica(1, 1), Principal.ofConsumer(0), Principal.OPERATOR)) {
      for (Attempt forgery : listForgeries(createAttempt())) {
        cluster.resolveAttempt(sender, forgery);
      }
    }
    assertThat(home.store.countRows(KeySpace.RELEASE)).isZero();
    assertThat(home.store.countRows(KeySpace.NAMED_DECISION)).isZero();
  }

  @Test
  void storesNoRowWithDistantDateForCoordinator() {
    Attempt attempt = withDistantDate(createAttempt());
    assertThat(cluster.resolveAttempt(TestCluster.getSender(attempt), attempt).getErrorCode())
        .isEqualTo(ErrorCode.DATE_OUT_OF_RETENTION);
    assertThat(home.store.countRows(KeySpace.RELEASE)).isZero();
  }

  @Test
  void releasesDistantExpiryForThreeReplicasOfOneGroup() {
    Attempt attempt = withHomeExpiry(createAttempt(), cluster.timeMs + 100_000);
    for (Principal sender :
        List.of(REPLICA, REPLICA, Principal.ofReplica(2, 1), Principal.ofReplica(1, 2))) {
      assertThat(resolveAttempt(sender, attempt).hasRelease()).isFalse();
    }
    assertThat(cluster.resolveAttempt(Principal.ofReplica(1, 3), attempt).getReleaseReason())
        .isEqualTo(ReleaseReason.INVALID_ATTEMPT);
    cluster.timeMs += 99_000;
    assertThat(cluster.commitAttempt(attempt).getReleaseReason())
        .isEqualTo(ReleaseReason.INVALID_ATTEMPT);
  }

  @ParameterizedTest
  @CsvSource({"V4, 128, 10000", "V5, 8192, 60000"})
  void limitsTheReportsOfOneReplicaUntilTheyExpire(
      RulesVersion rules, int maxCount, long lifetimeMs) {
    home.rules = rules;
    int batchSize = 128;
    for (int count = 0; count < maxCount; count += batchSize) {
      Request[] reports = new Request[batchSize];
      Arrays.setAll(reports, _ -> TestCluster.createResolve(withDistantDate(createAttempt())));
      assertThat(home.executeBlock(List.of(home.createBatch(REPLICA, reports))))
          .allMatch(reply -> reply.result().hasVerdict());
    }
    Attempt attempt = withHomeExpiry(createAttempt(), Long.MAX_VALUE);
    assertThat(cluster.resolveAttempt(REPLICA, attempt).getErrorCode())
        .isEqualTo(ErrorCode.RESOURCE_EXHAUSTED);
    assertThat(cluster.resolveAttempt(Principal.ofReplica(1, 1), attempt).result().hasVerdict())
        .isTrue();
    cluster.timeMs += lifetimeMs - 100;
    assertThat(cluster.resolveAttempt(REPLICA, attempt).getErrorCode())
        .isEqualTo(ErrorCode.RESOURCE_EXHAUSTED);
    cluster.timeMs += 100;
    assertThat(cluster.resolveAttempt(REPLICA, attempt).result().hasVerdict()).isTrue();
  }

  private Attempt createAttempt() {
    return cluster.createAttempt(postLine("T01/z1/account", 1));
  }

  private Verdict resolveAttempt(Principal sender, Attempt attempt) {
    TestGroup.Reply reply = cluster.resolveAttempt(sender, attempt);
    assertThat(reply.result().hasVerdict()).as("%s", reply.result()).isTrue();
    return reply.result().getVerdict();
  }

  /** Returns attempts that no coordinator has sent: valid, expired, stale and distant ones. */
  private List<Attempt> listForgeries(Attempt original) {
    Attempt valid = cluster.createRetry(original);
    Attempt.Builder stale = valid.toBuilder();
    stale.getFencesBuilder(0).setEpoch(0);
    return List.of(
        valid,
        withHomeExpiry(valid, 0),
        stale.build(),
        withHomeExpiry(valid, Long.MAX_VALUE),
        withDistantDate(valid));
  }

  private static Attempt withHomeExpiry(Attempt attempt, long expiryMs) {
    Attempt.Builder builder = attempt.toBuilder();
    builder.getFencesBuilder(0).setExpiryMs(expiryMs);
    return builder.build();
  }

  private static Attempt withDistantDate(Attempt attempt) {
    Attempt.Builder builder = attempt.toBuilder();
    builder.getDecisionBuilder().setDate(attempt.getDecision().getDate() + CENTURY_SECONDS);
    return builder.build();
  }
}
