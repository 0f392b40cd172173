package dev.fenceline.gateway.status;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.client.BranchId;
import dev.fenceline.client.CommitTrace;
import dev.fenceline.client.Decision;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.DecisionListener;
import dev.fenceline.client.Infeasibility;
import dev.fenceline.client.Speculation;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.json.Json;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** The epochs in which the branches of this gateway's recent launches ran. It is thread-safe. */
public final class BranchLog implements DecisionListener {
  private static final int MAX_DECISIONS = 8192;
  private static final int MAX_RUNS_PER_DECISION = 16;
  private static final int RECENT_DECISION_COUNT = 8;

  /** The limit on the texts of all runs. */
  private static final int MAX_CHARACTERS = 32 << 20;

  /** As text, the branches are one object for a collection to copy, instead of about 40. */
  private record Run(long timeMs, String cause, String branchesJson) {}

  /** The lists are immutable, so that a decision with one run and no withdrawal needs no array. */
  private record Entry(List<Run> runs, List<BranchId> withdrawnIds) {
    static final Entry EMPTY = new Entry(List.of(), List.of());
  }

  private final LinkedHashMap<DecisionId, Entry> entries = new LinkedHashMap<>();
  private final CommitMetrics metrics;
  private long characterCount;

  /** As the listener of all launches, it also passes their commits' traces to {@code metrics}. */
  public BranchLog(CommitMetrics metrics) {
    this.metrics = metrics;
  }

  /** Records the launch's first results once they arrive. */
  public void addLaunch(DecisionId id, CompletableFuture<List<Speculation>> firstResults) {
    var _ = firstResults.thenAccept(speculations -> addRun(id, "LAUNCHED", speculations));
  }

  /** Records the first result of a branch that was added to {@code launch}, once it arrives. */
  public void addBranch(Decision launch, BranchId branchId) {
    var _ =
        launch
            .awaitSpeculations()
            .thenApply(
                speculations ->
                    speculations.stream().filter(each -> each.branchId().equals(branchId)).toList())
            .thenAccept(added -> addRun(launch.getId(), "ADDED", added));
  }

  public synchronized void addWithdrawal(DecisionId id, BranchId branchId) {
    Entry entry = entries.get(id);
    if (entry != null) {
      List<BranchId> withdrawnIds = new ArrayList<>(entry.withdrawnIds());
      if (withdrawnIds.size() == Limits.MAX_BRANCHES + MAX_RUNS_PER_DECISION) {
        withdrawnIds.removeFirst();
      }
      withdrawnIds.add(branchId);
      entries.put(id, new Entry(entry.runs(), List.copyOf(withdrawnIds)));
    }
  }

  @Override
  public void onRerun(Rerun rerun) {
    addRun(rerun.decision(), rerun.cause().name(), rerun.speculations());
  }

  @Override
  public void onCommitTraced(CommitTrace trace) {
    metrics.recordTrace(trace);
  }

  synchronized List<ObjectNode> formatRecentDecisions() {
    return entries.sequencedKeySet().reversed().stream()
        .limit(RECENT_DECISION_COUNT)
        .map(
            id ->
                StatusJson.formatDecision(id.toKey()).put("is_date_implicit", id.isDateImplicit()))
        .toList();
  }

  /** {@code liveIds} are the branches that this gateway still runs. */
  synchronized ArrayNode formatRuns(DecisionId id, List<BranchId> liveIds) {
    Entry entry = entries.getOrDefault(id, Entry.EMPTY);
    ArrayNode json = Json.MAPPER.createArrayNode();
    for (Run run : entry.runs()) {
      JsonNode branches = Json.parseValue(run.branchesJson().getBytes(StandardCharsets.UTF_8));
      for (JsonNode branch : branches) {
        BranchId branchId = BranchId.parseHex(branch.get("branch_id").textValue());
        ((ObjectNode) branch).put("state", getState(branchId, entry, liveIds));
      }
      json.addObject()
          .put("time_ms", run.timeMs())
          .put("cause", run.cause())
          .set("branches", branches);
    }
    return json;
  }

  private static String formatBranches(List<Speculation> speculations) {
    ArrayNode branches = Json.MAPPER.createArrayNode();
    for (Speculation speculation : speculations) {
      ObjectNode epochs =
          branches
              .addObject()
              .put("branch_id", speculation.branchId().toString())
              .put("feasibility", speculation.feasibility().name())
              .put("failure", speculation.failure().map(Infeasibility::formatMessage).orElse(null))
              .putObject("epochs");
      speculation.epochs().forEach((group, epoch) -> epochs.put(group.toString(), epoch));
    }
    return Json.formatLine(branches);
  }

  private static String getState(BranchId branchId, Entry entry, List<BranchId> liveIds) {
    if (liveIds.contains(branchId)) {
      return "PROVISIONAL";
    }
    return entry.withdrawnIds().contains(branchId) ? "WITHDRAWN" : "EXPIRED";
  }

  private synchronized void addRun(DecisionId id, String cause, List<Speculation> speculations) {
    Entry entry = Objects.requireNonNullElse(entries.remove(id), Entry.EMPTY);
    List<Run> runs = new ArrayList<>(entry.runs());
    if (runs.size() == MAX_RUNS_PER_DECISION) {
      characterCount -= runs.remove(1).branchesJson().length();
    }
    runs.add(new Run(System.currentTimeMillis(), cause, formatBranches(speculations)));
    entries.putLast(id, new Entry(List.copyOf(runs), entry.withdrawnIds()));
    characterCount += runs.getLast().branchesJson().length();
    while (entries.size() > MAX_DECISIONS || characterCount > MAX_CHARACTERS) {
      for (Run run : entries.pollFirstEntry().getValue().runs()) {
        characterCount -= run.branchesJson().length();
      }
    }
  }
}
