package dev.fenceline.testkit.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.json.EffectJson;
import dev.fenceline.protocol.json.JsonFields;
import dev.fenceline.protocol.wire.BlockedWindow;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.HistoryAnswer;
import dev.fenceline.protocol.wire.HistoryQuery;
import dev.fenceline.protocol.wire.HistoryRecord;
import dev.fenceline.protocol.wire.LeaseRecord;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceQuery;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;

/** Parses history lines. It ignores unknown fields, so that the format can grow. */
public final class CallParser {
  private CallParser() {}

  public static HistoryHeader parseHeader(JsonFields fields) {
    if (!fields.getText("type").equals("header")) {
      throw new IllegalArgumentException("a history must start with a line of type header");
    }
    if (fields.getInt("format_version") != HistoryHeader.FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "unsupported format_version=" + fields.getInt("format_version"));
    }
    return new HistoryHeader(
        fields.getText("run_id"),
        fields.getLong("origin_unix_us"),
        fields.getLong("clock_tolerance_ms"),
        fields.getBoolean("is_compact"));
  }

  public static Call parseCall(JsonFields fields) {
    if (fields.getText("type").equals("footer")) {
      throw new IllegalArgumentException("a line follows the footer");
    }
    Call.Span span =
        new Call.Span(
            fields.getInt("coordinator"), fields.getLong("start_ns"), fields.getLong("end_ns"));
    String type = fields.getText("type");
    return switch (type) {
      case "launch" ->
          new Call.Launch(
              span,
              parseDecision(fields),
              fields.getList("branches", CallParser::parseBranch),
              fields.getText("error", ""));
      case "commit" ->
          new Call.Commit(
              span,
              parseDecision(fields),
              fields.getLong("launch_start_ns"),
              fields.getList("branches", CallParser::parseBranch),
              parseOutcome(fields));
      case "abort" -> new Call.Abort(span, parseDecision(fields), parseOutcome(fields));
      case "read_outcome" ->
          new Call.ReadOutcome(span, parseDecision(fields), parseOutcome(fields));
      case "read_resource" -> parseResourceRead(span, fields);
      case "read_history" -> parseHistoryRead(span, fields);
      default -> throw new IllegalArgumentException("unknown type " + Names.quote(type));
    };
  }

  private static Call parseResourceRead(Call.Span span, JsonFields fields) {
    ResourceQuery query =
        ResourceQuery.newBuilder()
            .setResource(fields.getText("resource"))
            .setFrom(fields.getLong("from"))
            .setTo(fields.getLong("to"))
            .setLeaseLimit(fields.getInt("lease_limit"))
            .build();
    if (fields.hasField("error")) {
      return new Call.ReadResource(span, query, null, fields.getText("error"));
    }
    ResourceAnswer answer =
        ResourceAnswer.newBuilder()
            .setVersion(fields.getLong("version"))
            .setBalance(fields.getLong("balance"))
            .addAllLeases(fields.getList("leases", CallParser::parseLease))
            .addAllBlockedWindows(
                fields.hasField("blocked_windows")
                    ? fields.getList("blocked_windows", CallParser::parseWindow)
                    : List.of())
            .setHasMoreLeases(fields.getBoolean("has_more"))
            .build();
    return new Call.ReadResource(span, query, answer, "");
  }

  private static Call parseHistoryRead(Call.Span span, JsonFields fields) {
    HistoryQuery query =
        HistoryQuery.newBuilder()
            .setResource(fields.getText("resource"))
            .setFromVersion(fields.getLong("from_version"))
            .setLimit(fields.getInt("limit"))
            .build();
    if (fields.hasField("error")) {
      return new Call.ReadHistory(span, query, null, fields.getText("error"));
    }
    HistoryAnswer answer =
        HistoryAnswer.newBuilder()
            .addAllRecords(fields.getList("records", CallParser::parseHistoryRecord))
            .setHasMore(fields.getBoolean("has_more"))
            .build();
    return new Call.ReadHistory(span, query, answer, "");
  }

  private static BlockedWindow parseWindow(JsonNode value) {
    JsonFields fields = new JsonFields(value);
    return BlockedWindow.newBuilder()
        .setStart(fields.getLong("start"))
        .setEnd(fields.getLong("end"))
        .build();
  }

  private static LeaseRecord parseLease(JsonNode value) {
    JsonFields fields = new JsonFields(value);
    return LeaseRecord.newBuilder()
        .setStart(fields.getLong("start"))
        .setEnd(fields.getLong("end"))
        .setHolder(fields.getText("holder"))
        .build();
  }

  private static HistoryRecord parseHistoryRecord(JsonNode value) {
    JsonFields fields = new JsonFields(value);
    byte[] effects = PartCodec.encodePart(fields.getList("effects", EffectJson::parseEffect));
    return HistoryRecord.newBuilder()
        .setVersion(fields.getLong("version"))
        .setDecision(parseDecision(fields))
        .setBranchId(parseHex(fields.getText("branch_id")))
        .setCommitTimestamp(fields.getLong("commit_timestamp"))
        .setEffects(UnsafeByteOperations.unsafeWrap(effects))
        .build();
  }

  private static DecisionKey parseDecision(JsonFields fields) {
    return DecisionKey.newBuilder()
        .setHome(fields.getText("home"))
        .setDate(fields.getLong("date"))
        .setName(fields.getText("name"))
        .setIsCompensation(
            fields.hasField("is_compensation") && fields.getBoolean("is_compensation"))
        .build();
  }

  private static Call.Branch parseBranch(JsonNode value) {
    JsonFields fields = new JsonFields(value);
    return new Call.Branch(
        parseHex(fields.getText("id")),
        fields.hasField("effects")
            ? fields.getList("effects", EffectJson::parseEffect)
            : List.of());
  }

  private static Call.Outcome parseOutcome(JsonFields fields) {
    return new Call.Outcome(
        Call.Status.valueOf(fields.getText("outcome")),
        parseHex(fields.getText("branch_id", "")),
        fields.getLong("commit_timestamp", 0),
        fields.hasField("certificate") ? parseCertificate(fields.getText("certificate")) : null,
        fields.getText("error", ""));
  }

  private static Certificate parseCertificate(String base64) {
    try {
      return Certificate.parseFrom(Base64.getDecoder().decode(base64));
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalArgumentException(
          "malformed certificate: " + exception.getMessage(), exception);
    }
  }

  private static ByteString parseHex(String text) {
    return UnsafeByteOperations.unsafeWrap(HexFormat.of().parseHex(text));
  }
}
