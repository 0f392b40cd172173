package dev.fenceline.gateway.status;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.client.Decision;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.DecisionListener;
import dev.fenceline.client.Infeasibility;
import dev.fenceline.client.Speculation;
import dev.fenceline.protocol.json.Json;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/** The epochs in which the branches of this gateway's recent launches ran. It is thread-safe. */
public final class BranchLog implements DecisionListener {
  private static final int MAX_DECISIONS = 8192;
  private static final int MAX_RUNS_PER_DECISION = 16;
  private static final int RECENT_DECISION_COUNT = 8;

  private record Run(long timeMs, String cause, List<Speculation> speculations) {}

  private final LinkedHashMap<DecisionId, List<Run>> runs = new LinkedHashMap<>();

  /** Records the launch's first results once they arrive. */
  public void addLaunch(Decision launch) {
    var _ =
        launch
            .awaitSpeculations()
            .thenAccept(speculations -> addRun(launch.getId(), "LAUNCHED", speculations));
  }

  @Override
  public void onRerun(Rerun rerun) {
    addRun(rerun.decision(), rerun.cause().name(), rerun.speculations());
  }

  synchronized List<ObjectNode> formatRecentDecisions() {
    return runs.sequencedKeySet().reversed().stream()
        .limit(RECENT_DECISION_COUNT)
        .map(id -> StatusJson.formatDecision(id.toKey()))
        .toList();
  }

  synchronized ArrayNode formatRuns(DecisionId id) {
    ArrayNode json = Json.MAPPER.createArrayNode();
    for (Run run : runs.getOrDefault(id, List.of())) {
      ArrayNode branches =
          json.addObject()
              .put("time_ms", run.timeMs())
              .put("cause", run.cause())
              .putArray("branches");
      for (Speculation speculation : run.speculations()) {
        ObjectNode epochs =
            branches
                .addObject()
                .put("branch_id", speculation.branchId().toString())
                .put("feasibility", speculation.feasibility().name())
                .put(
                    "failure", speculation.failure().map(Infeasibility::formatMessage).orElse(null))
                .putObject("epochs");
        new TreeMap<>(speculation.epochs())
            .forEach((group, epoch) -> epochs.put(group.toString(), epoch));
      }
    }
    return json;
  }

  private synchronized void addRun(DecisionId id, String cause, List<Speculation> speculations) {
    List<Run> decisionRuns = Objects.requireNonNullElseGet(runs.get(id), () -> new ArrayList<>(1));
    if (decisionRuns.size() == MAX_RUNS_PER_DECISION) {
      decisionRuns.remove(1);
    }
    decisionRuns.add(new Run(System.currentTimeMillis(), cause, speculations));
    runs.putLast(id, decisionRuns);
    if (runs.size() > MAX_DECISIONS) {
      runs.pollFirstEntry();
    }
  }
}
