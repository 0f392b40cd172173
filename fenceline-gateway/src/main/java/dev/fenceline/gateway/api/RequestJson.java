package dev.fenceline.gateway.api;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fenceline.client.Branch;
import dev.fenceline.client.BranchId;
import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.json.EffectJson;
import dev.fenceline.protocol.json.JsonFields;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Parses the fields of requests. Each method throws {@link IllegalArgumentException}. */
public final class RequestJson {
  /** The date of {@link FencelineClient#createDecisionId}. */
  public static final String IMPLICIT_DATE = "today";

  private static final List<String> DECISION_FIELDS = List.of("home", "date", "name");
  private static final long MAX_TIMEOUT_MS = 600_000;

  private RequestJson() {}

  /**
   * Parses the decision's fields, and rejects any other field that is not in {@code otherNames}.
   */
  public static DecisionId parseDecisionId(
      FencelineClient client, JsonFields fields, String... otherNames) {
    List<String> names = new ArrayList<>(DECISION_FIELDS);
    Collections.addAll(names, otherNames);
    fields.checkNames(names);
    String home = fields.getText("home");
    String name = fields.getText("name");
    return !fields.hasField("date") || IMPLICIT_DATE.equals(fields.getValue("date").textValue())
        ? client.createDecisionId(home, name)
        : new DecisionId(home, parseDate(fields), name);
  }

  /** Parses a UTC day ({@code 2030-01-31}), Unix seconds or an ISO 8601 time. */
  public static long parseDate(JsonFields fields) {
    JsonNode date = fields.getValue("date");
    if (!date.isTextual() || date.textValue().matches("(?s)-?[0-9]+|.*:.*")) {
      return EffectJson.parseIsoTime(fields, "date");
    }
    try {
      return LocalDate.parse(date.textValue()).atStartOfDay(ZoneOffset.UTC).toEpochSecond();
    } catch (DateTimeParseException exception) {
      throw new IllegalArgumentException(
          "field date must be a day such as 2030-01-31, or Unix seconds; found "
              + Names.quote(date.textValue()),
          exception);
    }
  }

  public static List<Branch> parseBranches(JsonFields fields) {
    return fields.getList("branches", RequestJson::parseBranch);
  }

  public static Branch parseBranch(JsonNode value) {
    return new Branch(EffectJson.parseBranch(value, EffectJson::parseEffectWithIsoTimes));
  }

  public static BranchId parseBranchId(JsonNode value) {
    try {
      return BranchId.parseHex(value.isTextual() ? value.textValue() : "");
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "a branch id must be a string of " + 2 * Digests.SIZE + " hexadecimal digits", exception);
    }
  }

  public static Duration parseTimeout(JsonFields fields) {
    return Duration.ofMillis(
        parseBoundedLong(
            fields, "timeout_ms", ClientOptions.DEFAULTS.timeout().toMillis(), 1, MAX_TIMEOUT_MS));
  }

  public static CertificateFormat parseCertificateFormat(JsonFields fields, int protocolVersion) {
    CertificateFormat defaultFormat = CertificateFormat.getDefault(protocolVersion);
    return CertificateFormat.fromVersion(
        parseBoundedLong(fields, "certificate_format", defaultFormat.getVersion(), 1, 2));
  }

  /** Parses {@code from} and {@code to}. An absent bound is unlimited. */
  public static TimeWindow parseWindow(JsonFields fields) {
    return new TimeWindow(
        fields.hasField("from") ? EffectJson.parseIsoTime(fields, "from") : Long.MIN_VALUE,
        fields.hasField("to") ? EffectJson.parseIsoTime(fields, "to") : Long.MAX_VALUE);
  }

  static TimeWindow parseBoundedWindow(JsonFields fields) {
    return new TimeWindow(
        EffectJson.parseIsoTime(fields, "from"), EffectJson.parseIsoTime(fields, "to"));
  }

  static Duration parseMinimumLength(JsonFields fields) {
    return Duration.ofSeconds(parseBoundedLong(fields, "min_seconds", 1, 1, Long.MAX_VALUE));
  }

  public static long parseBoundedLong(
      JsonFields fields, String name, long defaultValue, long minimum, long maximum) {
    long value = fields.getLong(name, defaultValue);
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          "%s=%d is outside the range %d to %d".formatted(name, value, minimum, maximum));
    }
    return value;
  }
}
