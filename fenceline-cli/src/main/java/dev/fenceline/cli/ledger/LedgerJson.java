package dev.fenceline.cli.ledger;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.json.EffectJson;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.CommandRefusal;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.LeaseRecord;
import dev.fenceline.protocol.wire.LedgerEntry;
import dev.fenceline.protocol.wire.LedgerStatus;
import dev.fenceline.protocol.wire.Outage;
import dev.fenceline.protocol.wire.ResourceAnswer;
import java.util.ArrayList;
import java.util.List;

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
            .put("violation_count", status.getViolationCount())
            .put("is_forked", status.hasEvidence())
            .put("stream_error", status.getStreamError());
    status.getViolationsList().forEach(json.putArray("violations")::add);
    json.putArray("outages")
        .addAll(status.getOutagesList().stream().map(LedgerJson::formatOutage).toList());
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
    return json.put("has_more", answer.getHasMoreLeases());
  }

  /** Returns a line for each delivered branch, refused command and outage change of an entry. */
  static List<ObjectNode> formatEntry(LedgerEntry entry) {
    List<ObjectNode> lines = new ArrayList<>();
    for (ByteString result : entry.getResultsList()) {
      Applied applied = StreamBlock.parseResult(result).getApplied();
      lines.add(
          startLine("delivery", entry, applied.getDecision(), applied.getCommitTimestamp())
              .put("branch_id", Digests.formatHex(applied.getBranchId()))
              .set("effects", formatEffects(applied)));
    }
    for (CommandRefusal refusal : entry.getRefusalsList()) {
      lines.add(
          startLine("refusal", entry, refusal.getDecision(), refusal.getCommitTimestamp())
              .put("resource", refusal.getResource())
              .put("command", refusal.getCommand())
              .put("reason", refusal.getReason()));
    }
    if (entry.hasOutage()) {
      lines.add(startLine("outage", entry).setAll(formatOutage(entry.getOutage())));
    }
    return lines;
  }

  private static ArrayNode formatEffects(Applied applied) {
    JsonNode effects =
        EffectJson.formatEffects(PartCodec.decodePart(applied.getPart().toByteArray()));
    ArrayNode delivered = Json.MAPPER.createArrayNode();
    for (int index = 0; index < effects.size(); index++) {
      if (applied.getVersions(index) != 0) {
        delivered.add(((ObjectNode) effects.get(index)).put("version", applied.getVersions(index)));
      }
    }
    return delivered;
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
