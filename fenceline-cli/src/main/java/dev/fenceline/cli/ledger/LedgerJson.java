package dev.fenceline.cli.ledger;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.client.delivery.DeliveredEffect;
import dev.fenceline.client.delivery.FencingToken;
import dev.fenceline.client.stream.AppliedCursor;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.ledger.state.GroupState;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.json.EffectJson;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.CommandRefusal;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.LeaseRecord;
import dev.fenceline.protocol.wire.LedgerEntry;
import dev.fenceline.protocol.wire.LedgerRecovery;
import dev.fenceline.protocol.wire.LedgerRole;
import dev.fenceline.protocol.wire.LedgerStatus;
import dev.fenceline.protocol.wire.Outage;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.UnseenCommands;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The JSON that the {@code external} commands print. */
final class LedgerJson {
  private LedgerJson() {}

  static ObjectNode formatStatus(int group, LedgerStatus status) {
    ObjectNode json =
        Json.MAPPER
            .createObjectNode()
            .put("group", group)
            .put("sequence", status.getSequence())
            .put("effect_count", status.getEffectCount())
            .put("refused_command_count", status.getRefusedCommandCount())
            .put(
                "skipped_command_count",
                status.getRecoveriesList().stream()
                        .mapToLong(LedgerRecovery::getSkippedCommandCount)
                        .sum()
                    + status.getUnseenCommandsList().stream()
                        .mapToLong(UnseenCommands::getCommandCount)
                        .sum())
            .put("violation_count", status.getViolationCount())
            .put("is_forked", status.hasEvidence())
            .put("stream_error", status.getStreamError());
    if (status.hasRole()) {
      LedgerRole role = status.getRole();
      json.put("shard", Principal.ofConsumer(role.getConsumer()).toString())
          .put("is_active", role.getIsActive())
          .put(
              "fencing_token",
              new FencingToken(role.getRestartEpoch(), role.getConsumerEpoch()).toString());
    }
    status.getViolationsList().forEach(json.putArray("violations")::add);
    return addOutages(json, status.getOutagesList());
  }

  static ObjectNode addOutages(ObjectNode json, List<Outage> outages) {
    json.putArray("outages").addAll(outages.stream().map(LedgerJson::formatOutage).toList());
    return json;
  }

  static ObjectNode formatResource(ResourceAnswer answer) {
    ObjectNode json =
        Json.MAPPER
            .createObjectNode()
            .put("version", answer.getVersion())
            .put("balance", answer.getBalance());
    ArrayNode leases = json.putArray("leases");
    for (LeaseRecord lease : answer.getLeasesList()) {
      leases
          .addObject()
          .put("start", lease.getStart())
          .put("end", lease.getEnd())
          .put("holder", lease.getHolder());
    }
    ArrayNode windows = json.putArray("blocked_windows");
    answer
        .getBlockedWindowsList()
        .forEach(
            window ->
                windows.addObject().put("start", window.getStart()).put("end", window.getEnd()));
    return json.put("has_more", answer.getHasMoreLeases());
  }

  /**
   * Returns a line for each delivered branch, command that has not run, outage and recovery.
   *
   * @param replacedSkips collects the skipped commands of replaced blocks, which their reinstated
   *     deliveries then omit
   */
  static List<ObjectNode> formatEntry(
      LedgerEntry entry, long firstUnconfirmedSequence, Set<CommandRefusal> replacedSkips) {
    replacedSkips.addAll(entry.getSkippedCommandsList());
    boolean isUnconfirmed =
        firstUnconfirmedSequence > 0 && entry.getSequence() >= firstUnconfirmedSequence;
    List<ObjectNode> lines = new ArrayList<>();
    for (int index = 0; index < entry.getResultsCount(); index++) {
      lines.addAll(formatBranch(entry, index, isUnconfirmed, replacedSkips));
    }
    for (CommandRefusal refusal : entry.getRefusalsList()) {
      lines.add(formatCommand("refusal", entry, refusal).put("reason", refusal.getReason()));
    }
    for (CommandRefusal skipped : entry.getSkippedCommandsList()) {
      lines.add(formatCommand("skipped_command", entry, skipped));
    }
    if (entry.hasOutage()) {
      lines.add(startLine("outage", entry).setAll(formatOutage(entry.getOutage())));
    }
    if (entry.hasRecovery()) {
      lines.add(
          startLine("recovery", entry)
              .put("through_sequence", entry.getRecovery().getThroughSequence())
              .put("skips_commands", entry.getRecovery().getSkipsCommands()));
    }
    return lines;
  }

  private static List<ObjectNode> formatBranch(
      LedgerEntry entry, int index, boolean isUnconfirmed, Set<CommandRefusal> replacedSkips) {
    Applied applied = StreamBlock.parseResult(entry.getResults(index)).getApplied();
    boolean isReinstated = index < entry.getRepeatedBranchCount();
    ObjectNode delivery =
        startLine("delivery", entry, applied.getDecision(), applied.getCommitTimestamp())
            .put("branch_id", Digests.formatHex(applied.getBranchId()));
    if (isReinstated) {
      delivery.put("is_reinstated", true);
    }
    ArrayNode effects = delivery.putArray("effects");
    List<ObjectNode> lines = new ArrayList<>(List.of(delivery));
    boolean isSkipped = GroupState.isCommandSkipped(entry, applied);
    String commandType = isSkipped ? "skipped_command" : "unconfirmed_command";
    for (DeliveredEffect effect : AppliedCursor.decodeBranch(applied).effects()) {
      CommandRefusal command =
          effect.effect() instanceof Effect.ExternalCommand external
              ? CommandRefusal.newBuilder()
                  .setDecision(applied.getDecision())
                  .setCommitTimestamp(applied.getCommitTimestamp())
                  .setResource(external.resource())
                  .setCommand(external.command())
                  .build()
              : null;
      if (command != null && !isReinstated && (isSkipped || isUnconfirmed)) {
        lines.add(formatCommand(commandType, entry, command));
      } else if (command == null || !isReinstated || !replacedSkips.contains(command)) {
        effects.add(EffectJson.formatEffect(effect.effect()).put("version", effect.version()));
      }
    }
    return lines;
  }

  private static ObjectNode formatCommand(String type, LedgerEntry entry, CommandRefusal command) {
    return startLine(type, entry, command.getDecision(), command.getCommitTimestamp())
        .put("resource", command.getResource())
        .put("command", command.getCommand());
  }

  private static ObjectNode formatOutage(Outage outage) {
    return Json.MAPPER
        .createObjectNode()
        .put("resource", outage.getResource())
        .put("is_down", outage.getIsDown())
        .put("reason", outage.getReason());
  }

  private static ObjectNode startLine(String type, LedgerEntry entry) {
    return Json.MAPPER
        .createObjectNode()
        .put("type", type)
        .put("sequence", entry.getSequence())
        .put("time_us", entry.getDeliveredAtUs());
  }

  private static ObjectNode startLine(
      String type, LedgerEntry entry, DecisionKey decision, long commitTimestamp) {
    return startLine(type, entry)
        .put("home", decision.getHome())
        .put("date", decision.getDate())
        .put("name", decision.getName())
        .put("is_compensation", decision.getIsCompensation())
        .put("commit_timestamp", commitTimestamp);
  }
}
