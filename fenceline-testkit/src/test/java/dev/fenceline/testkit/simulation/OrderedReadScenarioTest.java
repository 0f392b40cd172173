package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Submit;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class OrderedReadScenarioTest {
  private static final int RECORD_COUNT = 1_000;
  private static final int READ_COUNT = 100;

  /**
   * Outside the log, such a page counts as 2 ms, and slow reads get a fifth of the time, so these
   * would take at least 1 s.
   */
  @Test
  void doesNotPaceHistoryReadsThatACoordinatorOrders() {
    Scenario scenario = new Scenario(ClusterPlan.createDefault(1));
    String account = ClusterPlan.getZone(0) + "/account";
    Effect line = new Effect.PostLedgerLine(account, 1, 0, "");
    for (int index = 0; index < RECORD_COUNT; index++) {
      scenario.awaitCommit(scenario.startCommit(0, "line-" + index, Branch.of(line)));
    }
    ClientNode reader = scenario.cluster.getCoordinator(1);
    Request.Builder read = Request.newBuilder();
    long startNanos = scenario.cluster.getQueue().getNowNanos();

    for (int index = 0; index < READ_COUNT; index++) {
      read.getReadBuilder()
          .getQueryBuilder()
          .getHistoryBuilder()
          .setResource(account)
          .setFromVersion(1)
          .setLimit(RECORD_COUNT);
      Submit submit =
          Submit.newBuilder()
              .setBatch(
                  Batches.signBatch(
                          scenario.cluster.createKeyring(reader.getPrincipal()),
                          0,
                          List.of(read.build()),
                          index)
                      .batch())
              .build();
      Result result = scenario.submitBatch(reader, 0, submit);
      assertThat(result.getRead().getAnswer().getHistory().getRecordsCount())
          .isEqualTo(RECORD_COUNT);
    }

    assertThat(Duration.ofNanos(scenario.cluster.getQueue().getNowNanos() - startNanos))
        .isLessThan(Duration.ofMillis(700));
  }
}
