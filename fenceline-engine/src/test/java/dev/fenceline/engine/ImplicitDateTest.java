package dev.fenceline.engine;

import static dev.fenceline.engine.TestCluster.postLine;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.engine.TestGroup.Reply;
import dev.fenceline.engine.decision.DecisionDates;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ReleaseReason;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ImplicitDateTest {
  private static final long DAY_SECONDS = 86_400;

  private TestCluster cluster = new TestCluster();

  @Test
  void namesTheFirstDateUntilItIsPastRetention() {
    cluster =
        new TestCluster(
            Map.of(
                Setting.DATE_GRANULARITY_SECONDS,
                DAY_SECONDS,
                Setting.CLOCK_JUMP_THRESHOLD_SECONDS,
                2 * DAY_SECONDS),
            1);
    cluster.getGroup(0).reportsTime = true;
    long firstDate = cluster.timeMs / 1000 / DAY_SECONDS * DAY_SECONDS;
    cluster.commitAttempt(createAttempt("fee", firstDate));
    for (int day = 1; day <= 8; day++) {
      cluster.timeMs += DAY_SECONDS * 1000;
      Reply reply = cluster.commitAttempt(createAttempt("fee", firstDate + day * DAY_SECONDS));
      if (day < 8) {
        assertThat(reply.result().getVerdict().getRelease().getDecidedDate()).isEqualTo(firstDate);
      } else {
        assertThat(reply.getOutcome().getKind()).isEqualTo(OutcomeKind.COMMITTED);
      }
    }
  }

  @Test
  void recordsTheReleaseForAParticipantThatResolvesTheAttempt() {
    long date = cluster.timeMs / 1000;
    cluster.commitAttempt(createAttempt("fee", date));
    Attempt second = createAttempt("fee", date - 1);
    cluster.commitAttempt(second);
    assertThat(cluster.resolveAttempt(Principal.ofReplica(1, 0), second).getReleaseReason())
        .isEqualTo(ReleaseReason.DECIDED_ON_OTHER_DATE);
  }

  @Test
  void searchesABoundedNumberOfDatesUnderVersion2() {
    cluster.getGroup(0).rules = RulesVersion.V2;
    long firstDate = cluster.timeMs / 1000;
    cluster.commitAttempt(createAttempt("fee", firstDate));
    long date = firstDate + 60;
    for (int count = 1; count < DecisionDates.MAX_SEARCHED_COUNT; count++, date += 60) {
      cluster.abortDecision(cluster.createDecision().toBuilder().setDate(date).build());
    }
    assertThat(cluster.commitAttempt(createAttempt("fee", date)).getReleaseReason())
        .isEqualTo(ReleaseReason.DECIDED_ON_OTHER_DATE);
    assertThat(cluster.commitAttempt(createAttempt("fee", date + 1)).getOutcome().getKind())
        .isEqualTo(OutcomeKind.COMMITTED);
  }

  /** A retention of 200 s has too few dates for an index. */
  @ParameterizedTest
  @CsvSource({"V2, 604800", "V3, 604800", "V3, 200"})
  void findsAnOutcomeBehindAnyNumberOfDates(RulesVersion firstRules, long retentionSeconds) {
    cluster = new TestCluster(Map.of(Setting.RETENTION_SECONDS, retentionSeconds), 1);
    TestGroup home = cluster.getGroup(0);
    home.rules = firstRules;
    long firstDate = cluster.timeMs / 1000;
    long lastDate = firstDate + 300 * 250;
    cluster.commitAttempt(createAttempt("early", firstDate));
    cluster.commitAttempt(createAttempt("late", lastDate - 1));
    for (long date = firstDate + 250; date < lastDate; date += 250) {
      cluster.abortDecision(cluster.createDecision().toBuilder().setDate(date).build());
    }
    Attempt retry = createAttempt("early", lastDate);
    Query.Builder lookup =
        Query.newBuilder().setOutcome(retry.getDecision()).setIsDateImplicit(true);
    assertThat(home.readAnswer(lookup).getOutcome().getDate()).isEqualTo(firstDate);

    home.rules = RulesVersion.V3;
    assertThat(findDecidedDate(retry)).isEqualTo(firstDate);
    assertThat(findDecidedDate(createAttempt("late", firstDate))).isEqualTo(lastDate - 1);
    cluster.commitAttempt(createAttempt("new", lastDate));
    assertThat(findDecidedDate(createAttempt("new", firstDate))).isEqualTo(lastDate);
  }

  @Test
  void findsAnImportedOutcome() {
    cluster.commitAttempt(createAttempt("kept", cluster.timeMs / 1000));
    long date = cluster.timeMs / 1000;
    cluster.commitAttempt(createAttempt("fee", date));
    new TestRestore(cluster, 0, 1).importEverything();

    assertThat(findDecidedDate(createAttempt("fee", date + 60))).isEqualTo(date);
  }

  private long findDecidedDate(Attempt attempt) {
    return cluster.commitAttempt(attempt).result().getVerdict().getRelease().getDecidedDate();
  }

  private Attempt createAttempt(String name, long date) {
    DecisionKey decision = cluster.createDecision().toBuilder().setName(name).setDate(date).build();
    return cluster
        .createAttempt(decision, List.of(List.of(postLine("T01/z0/account", 1))))
        .toBuilder()
        .setIsDateImplicit(true)
        .build();
  }
}
