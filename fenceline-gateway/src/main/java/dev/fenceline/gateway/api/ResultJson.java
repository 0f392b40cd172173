package dev.fenceline.gateway.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.client.BranchId;
import dev.fenceline.client.Compensation;
import dev.fenceline.client.DateRange;
import dev.fenceline.client.DecisionEffects;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.DecisionLookup;
import dev.fenceline.client.Explanation;
import dev.fenceline.client.FreeWindowPage;
import dev.fenceline.client.HistoryPage;
import dev.fenceline.client.Infeasibility;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.ReadSnapshot;
import dev.fenceline.client.ResourceState;
import dev.fenceline.client.Speculation;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.client.delivery.CommandId;
import dev.fenceline.protocol.InputRules;
import dev.fenceline.protocol.certificate.CertificateJson;
import dev.fenceline.protocol.json.EffectJson;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.protocol.wire.CommandAnswer;
import dev.fenceline.protocol.wire.CommandReport;
import dev.fenceline.protocol.wire.CommandState;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** The JSON forms of the client's results, for the gateway and the command line. */
public final class ResultJson {
  private ResultJson() {}

  /** Formats the result of a lookup, in which a decision with no outcome is {@code UNDECIDED}. */
  public static ObjectNode formatLookup(DecisionId decision, DecisionLookup lookup) {
    return lookup
        .outcome()
        .map(ResultJson::formatOutcome)
        .orElseGet(
            () -> addCoveredDates(startOutcome(decision, "UNDECIDED"), lookup.coveredDates()));
  }

  public static ObjectNode formatDecisionEffects(DecisionId decision, DecisionEffects effects) {
    return formatLookup(decision, effects.lookup())
        .put("is_compensated", effects.isCompensated())
        .set("effects", EffectJson.formatEffects(effects.effects()));
  }

  public static ObjectNode formatOutcome(Outcome outcome) {
    DecisionId decision = outcome.decision();
    ObjectNode json =
        switch (outcome) {
          case Outcome.Committed committed ->
              startOutcome(decision, "COMMITTED")
                  .put("branch_id", committed.branchId().toString())
                  .put("commit_timestamp", committed.commitTimestamp())
                  .put(
                      "branch_index",
                      committed.branchIndex().isPresent()
                          ? committed.branchIndex().getAsInt()
                          : null)
                  .put("epoch", committed.epoch());
          case Outcome.Conflict conflict ->
              formatOutcome(conflict.winner())
                  .put("code", "OTHER_BRANCH_COMMITTED")
                  .put("detail", conflict.formatMessage())
                  .put("retryable", false);
          case Outcome.Rejected rejected ->
              startOutcome(decision, "REJECTED")
                  .set("failures", formatList(rejected.failures(), ResultJson::formatFailure));
          case Outcome.Aborted _ -> startOutcome(decision, "ABORTED");
          case Outcome.Unknown unknown ->
              startOutcome(decision, "UNKNOWN").put("reason", unknown.reason());
        };
    if (outcome instanceof Outcome.Certified certified) {
      CertificateJson.findRecordingGroup(certified.certificate())
          .ifPresent(group -> json.put("recording_group", group));
      json.put("is_replay", certified.isReplay())
          .put("retained_until", certified.retainedUntil().getEpochSecond())
          .set("certificate", CertificateJson.formatCertificate(certified.certificate()));
    }
    return json;
  }

  public static ObjectNode formatSpeculations(DecisionId decision, List<Speculation> speculations) {
    ObjectNode json = createObject().set("decision", formatDecisionId(decision));
    return json.set("branches", formatList(speculations, ResultJson::formatSpeculation));
  }

  public static ObjectNode formatExplanation(Explanation explanation) {
    ObjectNode json =
        explanation.isUnknown()
            ? startOutcome(explanation.decision(), "UNKNOWN")
            : formatLookup(
                explanation.decision(),
                new DecisionLookup(explanation.outcome(), explanation.coveredDates()));
    explanation.reasons().forEach(json.putArray("reasons")::add);
    return json;
  }

  public static ObjectNode formatCompensation(Compensation compensation) {
    ObjectNode json = createObject().put("status", compensation.status().name());
    addCoveredDates(json, compensation.coveredDates());
    json.set("reversing_effects", EffectJson.formatEffects(compensation.reversingEffects()));
    json.set("skipped_effects", EffectJson.formatEffects(compensation.skippedEffects()));
    json.set(
        "irreversible_commands", EffectJson.formatEffects(compensation.irreversibleCommands()));
    json.set("failure", compensation.failure().map(ResultJson::formatFailure).orElse(null));
    return json.set(
        "compensation", compensation.outcome().map(ResultJson::formatOutcome).orElse(null));
  }

  public static ObjectNode formatResource(ResourceState state) {
    ObjectNode json =
        startResource(state.resource())
            .put("version", state.version())
            .put("balance", state.balance());
    json.set("leases", formatList(state.leases(), ResultJson::formatLease));
    json.set("blocked_windows", formatList(state.blockedWindows(), ResultJson::formatWindow));
    return json.put("has_more_leases", state.hasMoreLeases());
  }

  public static ObjectNode formatHistory(HistoryPage page) {
    ObjectNode json =
        startResource(page.resource())
            .put("is_pruned", page.isPruned())
            .put("pruned_version", page.isPruned() ? page.prunedVersion() : null);
    json.set(
        "entries",
        formatList(
            page.entries(),
            entry ->
                formatBranch(entry.decision(), entry.branchId(), entry.commitTimestamp())
                    .put("version", entry.version())
                    .set("effects", EffectJson.formatEffects(entry.effects()))));
    return json.put("has_more", page.hasMore())
        .put(
            "next_version",
            page.hasMore() && !page.entries().isEmpty()
                ? page.entries().getLast().version() + 1
                : null);
  }

  public static ObjectNode formatWindows(FreeWindowPage page) {
    return startResource(page.resource())
        .put("has_more", page.hasMore())
        .put("next_from", page.hasMore() ? page.nextStart().getAsLong() : null)
        .set("windows", formatList(page.windows(), ResultJson::formatWindow));
  }

  static ObjectNode formatFreeWindows(ReadSnapshot.FreeWindows gaps) {
    return startResource(gaps.resource())
        .put("version", gaps.version())
        .set("windows", formatList(gaps.windows(), ResultJson::formatWindow));
  }

  static ObjectNode formatHeldLease(ReadSnapshot.HeldLease lease) {
    return startResource(lease.resource())
        .put("start", lease.start())
        .put("end", lease.end())
        .put("holder", lease.holder());
  }

  private static ObjectNode formatWindow(TimeWindow window) {
    return createObject().put("start", window.start()).put("end", window.end());
  }

  /** Formats the answer for a resource of {@code group}. */
  public static ObjectNode formatCommandAnswer(CommandAnswer answer) {
    return createObject()
        .put("state", formatCommandState(answer.getState()))
        .put("source", answer.getReportsCount() > 0 ? "application" : "ledger")
        .<ObjectNode>set(
            "reports",
            formatList(answer.getReportsList(), report -> formatReport(answer.getGroup(), report)))
        .set(
            "refusals",
            formatList(
                answer.getRefusalsList(),
                refusal ->
                    createObject()
                        .put("command", refusal.getCommand())
                        .put("reason", refusal.getReason())));
  }

  /** Says what a lookup that has found no commit proves about the decision's commands. */
  public static String describeMissingCommit(DecisionLookup lookup) {
    if (lookup.outcome().isPresent()) {
      return "the decision is rejected or aborted, so none of its commands has run";
    }
    return "the decision has no outcome%s; it is undecided, or it has passed its retention and its commands may have run"
        .formatted(
            lookup
                .coveredDates()
                .map(dates -> " in covered_dates %d to %d".formatted(dates.first(), dates.last()))
                .orElse(""));
  }

  private static ObjectNode formatReport(int group, CommandReport report) {
    return createObject()
        .put("id", CommandId.fromReport(group, report).toString())
        .put("command", report.getCommand())
        .put("state", formatCommandState(report.getState()))
        .put("result", report.getResult())
        .put("consumer", report.hasConsumer() ? Integer.valueOf(report.getConsumer()) : null);
  }

  private static String formatCommandState(CommandState state) {
    return state.name().replace("COMMAND_", "");
  }

  /** Returns the fields that name a committed branch. */
  public static ObjectNode formatBranch(
      DecisionId decision, BranchId branchId, long commitTimestamp) {
    ObjectNode json = createObject().set("decision", formatDecisionId(decision));
    return json.put("branch_id", branchId.toString()).put("commit_timestamp", commitTimestamp);
  }

  static ObjectNode addCoveredDates(ObjectNode json, Optional<DateRange> coveredDates) {
    coveredDates.ifPresent(
        dates ->
            json.putObject("covered_dates").put("first", dates.first()).put("last", dates.last()));
    return json;
  }

  private static ObjectNode startResource(String resource) {
    return startWarning(InputRules.describeResource(resource)).put("resource", resource);
  }

  private static ObjectNode startWarning(Optional<String> warning) {
    ObjectNode json = createObject();
    warning.ifPresent(text -> json.put("warning", text));
    return json;
  }

  private static ObjectNode startOutcome(DecisionId decision, String outcome) {
    ObjectNode json =
        createObject().put("outcome", outcome).set("decision", formatDecisionId(decision));
    return json.putNull("branch_id").putNull("commit_timestamp").putNull("certificate");
  }

  private static ObjectNode formatSpeculation(Speculation speculation) {
    ObjectNode json = createObject().put("branch_id", speculation.branchId().toString());
    ObjectNode epochs = json.putObject("epochs");
    speculation.epochs().forEach((group, epoch) -> epochs.put(group.toString(), epoch));
    return json.put("feasible", speculation.isFeasible())
        .put("feasibility", speculation.feasibility().name())
        .put("rival_hold_count", speculation.rivalHoldCount())
        .set("failure", speculation.failure().map(ResultJson::formatFailure).orElse(null));
  }

  private static ObjectNode formatFailure(Infeasibility failure) {
    ObjectNode json =
        startWarning(failure.findWarning())
            .put("branch_id", failure.branchId().toString())
            .put("effect_index", failure.effectIndex())
            .put("resource", failure.effect().resource())
            .put("reason", failure.reason().name());
    failure
        .conflictingLease()
        .ifPresent(lease -> json.set("conflicting_lease", formatLease(lease)));
    failure.blockedWindow().ifPresent(window -> json.set("blocked_window", formatWindow(window)));
    return json;
  }

  private static ObjectNode formatLease(ResourceState.Lease lease) {
    return createObject()
        .put("start", lease.start())
        .put("end", lease.end())
        .put("holder", lease.holder());
  }

  private static ObjectNode formatDecisionId(DecisionId decision) {
    return createObject()
        .put("home", decision.home())
        .put("date", decision.date())
        .put("name", decision.name())
        .put("is_compensation", decision.isCompensation());
  }

  static <T> ArrayNode formatList(List<T> elements, Function<T, JsonNode> formatter) {
    ArrayNode array = Json.MAPPER.createArrayNode();
    elements.forEach(element -> array.add(formatter.apply(element)));
    return array;
  }

  private static ObjectNode createObject() {
    return Json.MAPPER.createObjectNode();
  }
}
