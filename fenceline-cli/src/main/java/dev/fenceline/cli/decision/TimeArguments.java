package dev.fenceline.cli.decision;

import dev.fenceline.gateway.api.RequestJson;
import dev.fenceline.protocol.json.EffectJson;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.protocol.json.JsonFields;
import org.jspecify.annotations.Nullable;

/** Gives dates and times on the command line the spellings that they have in JSON. */
final class TimeArguments {
  private TimeArguments() {}

  static long parseDate(String text) {
    return RequestJson.parseDate(createFields("date", text));
  }

  static long parseTime(String name, @Nullable String text, long defaultValue) {
    return text == null ? defaultValue : EffectJson.parseIsoTime(createFields(name, text), name);
  }

  private static JsonFields createFields(String name, String text) {
    return new JsonFields(Json.MAPPER.createObjectNode().put(name, text));
  }
}
