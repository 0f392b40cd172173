package dev.fenceline.gateway.status;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fenceline.client.BranchId;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.DecisionListener.Rerun;
import dev.fenceline.client.DecisionListener.RerunCause;
import dev.fenceline.client.Speculation;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class BranchLogTest {
  private static final DecisionId ID = new DecisionId("T01/quay", 0, "call");
  private static final BranchId BRANCH_ID = BranchId.parseHex("ab".repeat(32));

  private final BranchLog log = new BranchLog(new CommitMetrics(new PrometheusRegistry()));

  @Test
  void combinesARecordedRunWithTheCurrentState() {
    var speculation =
        new Speculation(
            BRANCH_ID, Map.of(2, 5L), Speculation.Feasibility.FEASIBLE, Optional.empty(), 0);
    log.onRerun(new Rerun(ID, RerunCause.EPOCH_CHANGED, 2, 4, 5, List.of(speculation)));

    assertThat(formatBranch(BRANCH_ID).at("/epochs/2").asLong()).isEqualTo(5);
    assertThat(formatBranch(BRANCH_ID).get("state").asText()).isEqualTo("PROVISIONAL");
    assertThat(formatBranch().get("state").asText()).isEqualTo("EXPIRED");
    log.addWithdrawal(ID, BRANCH_ID);
    assertThat(formatBranch().get("state").asText()).isEqualTo("WITHDRAWN");
  }

  @Test
  void dropsTheOldestDecisionAtTheLimitOfAllTexts() {
    var speculation =
        new Speculation(
            BRANCH_ID, Map.of(2, 5L), Speculation.Feasibility.FEASIBLE, Optional.empty(), 0);
    List<Speculation> speculations = Collections.nCopies(16, speculation);
    for (int date = 0; date <= 1_200; date++) {
      for (int runCount = 0; runCount < 20; runCount++) {
        log.onRerun(new Rerun(ID.withDate(date), RerunCause.EPOCH_CHANGED, 2, 4, 5, speculations));
      }
    }

    assertThat(log.formatRuns(ID, List.of()).size()).isZero();
    assertThat(log.formatRuns(ID.withDate(400), List.of()).size()).isEqualTo(16);
  }

  private JsonNode formatBranch(BranchId... liveIds) {
    return log.formatRuns(ID, List.of(liveIds)).at("/0/branches/0");
  }
}
