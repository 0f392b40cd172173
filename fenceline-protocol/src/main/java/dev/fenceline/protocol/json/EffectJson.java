package dev.fenceline.protocol.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.effect.Effect;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * The JSON form of effects in traces, histories, the gateway and the CLI. Parsing throws an {@link
 * IllegalArgumentException} that names the cause.
 */
public final class EffectJson {
  private interface WindowConstructor {
    Effect createEffect(String resource, long start, long end);
  }

  private static final List<String> LEASE_FIELDS =
      List.of("op", "resource", "start", "end", "holder");
  private static final List<String> LEDGER_FIELDS =
      List.of("op", "resource", "amount", "min_balance", "memo");
  private static final List<String> COMMAND_FIELDS = List.of("op", "resource", "command");
  private static final List<String> VERSION_FIELDS = List.of("op", "resource", "version");
  private static final List<String> WINDOW_FIELDS = List.of("op", "resource", "start", "end");
  private static final List<String> BRANCH_FIELDS = List.of("effects");

  /**
   * Digits such as {@code 20300131} or {@code 203001310800}, which are unlikely to mean seconds.
   */
  private static final Pattern COMPACT_DATE =
      Pattern.compile("20[0-9]{2}(0[1-9]|1[0-2])[0-3][0-9]([0-9]{4})?");

  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
          .appendPattern("[XXXXX][X]")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private EffectJson() {}

  /** Parses an effect whose lease times are integer seconds. */
  public static Effect parseEffect(JsonNode value) {
    return parseEffect(new JsonFields(value), false);
  }

  /** Parses an effect whose lease times are Unix seconds or ISO 8601 with an offset. */
  public static Effect parseEffectWithIsoTimes(JsonNode value) {
    return parseEffect(new JsonFields(value), true);
  }

  /** Parses {@code {"effects": [...]}} with one of the effect parsers, and checks the count. */
  public static List<Effect> parseBranch(JsonNode value, Function<JsonNode, Effect> effectParser) {
    List<Effect> effects =
        new JsonFields(value).checkNames(BRANCH_FIELDS).getList("effects", effectParser);
    if (effects.isEmpty() || effects.size() > Limits.MAX_EFFECTS_PER_BRANCH) {
      throw new IllegalArgumentException(
          "effect count=%d; expected 1 to %d"
              .formatted(effects.size(), Limits.MAX_EFFECTS_PER_BRANCH));
    }
    return effects;
  }

  /** Returns the array that {@link #writeEffects} writes. */
  public static JsonNode formatEffects(List<? extends Effect> effects) {
    try (TokenBuffer buffer = new TokenBuffer(Json.MAPPER, false)) {
      writeEffects(buffer, effects);
      return Json.MAPPER.readTree(buffer.asParser());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  public static ObjectNode formatEffect(Effect effect) {
    return (ObjectNode) formatEffects(List.of(effect)).get(0);
  }

  public static void writeEffects(JsonGenerator output, List<? extends Effect> effects)
      throws IOException {
    output.writeStartArray();
    for (Effect effect : effects) {
      writeEffect(output, effect);
    }
    output.writeEndArray();
  }

  public static void writeEffect(JsonGenerator output, Effect effect) throws IOException {
    if (effect instanceof Effect.AcquireLease lease) {
      startEffect(output, "acquire_lease", effect);
      output.writeNumberField("start", lease.start());
      output.writeNumberField("end", lease.end());
      output.writeStringField("holder", lease.holder());
    } else if (effect instanceof Effect.ReleaseLease lease) {
      startEffect(output, "release_lease", effect);
      output.writeNumberField("start", lease.start());
      if (lease.end().isPresent()) {
        output.writeNumberField("end", lease.end().getAsLong());
      }
      output.writeStringField("holder", lease.holder());
    } else if (effect instanceof Effect.PostLedgerLine line) {
      startEffect(output, "post_ledger_line", effect);
      output.writeNumberField("amount", line.amount());
      if (line.minBalance() != Effect.PostLedgerLine.NO_MINIMUM) {
        output.writeNumberField("min_balance", line.minBalance());
      }
      if (!line.memo().isEmpty()) {
        output.writeStringField("memo", line.memo());
      }
    } else if (effect instanceof Effect.ExternalCommand command) {
      startEffect(output, "external_command", effect);
      output.writeStringField("command", command.command());
    } else if (effect instanceof Effect.WindowEffect window) {
      startEffect(output, getOperationName(window), effect);
      output.writeNumberField("start", window.start());
      output.writeNumberField("end", window.end());
    } else {
      startEffect(output, "expect_version", effect);
      output.writeNumberField("version", ((Effect.ExpectVersion) effect).version());
    }
    output.writeEndObject();
  }

  /** Returns the value of the field {@code op}. */
  public static String getOperationName(Effect.WindowEffect effect) {
    if (effect instanceof Effect.VoidWindow) {
      return "void_window";
    }
    return effect instanceof Effect.BlockResource ? "block_resource" : "unblock_resource";
  }

  /** Parses a time in Unix seconds or in ISO 8601 with an offset. */
  public static long parseIsoTime(JsonFields fields, String name) {
    JsonNode value = fields.getValue(name);
    if (!value.isTextual()
        || (JsonFields.isLongString(value) && !COMPACT_DATE.matcher(value.textValue()).matches())) {
      return fields.getLong(name);
    }
    String text = fields.getText(name);
    String expectation =
        " must be Unix seconds, or ISO 8601 in whole seconds with an offset, such as"
            + " 2030-01-31T08:00:00Z; found ";
    try {
      // RFC 3339 allows a space between the date and the time.
      OffsetDateTime time = OffsetDateTime.parse(text.replace(' ', 'T'), TIME_FORMAT);
      if (time.getNano() != 0) {
        throw new IllegalArgumentException("field " + name + expectation + Names.quote(text));
      }
      return time.toEpochSecond();
    } catch (DateTimeParseException exception) {
      throw new IllegalArgumentException(
          "field " + name + expectation + Names.quote(text), exception);
    }
  }

  private static void startEffect(JsonGenerator output, String operation, Effect effect)
      throws IOException {
    output.writeStartObject();
    output.writeStringField("op", operation);
    output.writeStringField("resource", effect.resource());
  }

  private static Effect parseEffect(JsonFields fields, boolean allowsIsoTimes) {
    String operation = fields.getText("op");
    return switch (operation) {
      case "acquire_lease" ->
          new Effect.AcquireLease(
              fields.checkNames(LEASE_FIELDS).getText("resource"),
              parseTime(fields, "start", allowsIsoTimes),
              parseTime(fields, "end", allowsIsoTimes),
              fields.getText("holder"));
      case "release_lease" ->
          new Effect.ReleaseLease(
              fields.checkNames(LEASE_FIELDS).getText("resource"),
              parseTime(fields, "start", allowsIsoTimes),
              fields.hasField("end")
                  ? OptionalLong.of(parseTime(fields, "end", allowsIsoTimes))
                  : OptionalLong.empty(),
              fields.getText("holder"));
      case "post_ledger_line" ->
          new Effect.PostLedgerLine(
              fields.checkNames(LEDGER_FIELDS).getText("resource"),
              fields.getLong("amount"),
              fields.getLong("min_balance", Effect.PostLedgerLine.NO_MINIMUM),
              fields.getText("memo", ""));
      case "external_command" ->
          new Effect.ExternalCommand(
              fields.checkNames(COMMAND_FIELDS).getText("resource"), fields.getText("command"));
      case "expect_version" ->
          new Effect.ExpectVersion(
              fields.checkNames(VERSION_FIELDS).getText("resource"), fields.getLong("version"));
      case "block_resource" -> parseWindow(fields, allowsIsoTimes, Effect.BlockResource::new);
      case "unblock_resource" -> parseWindow(fields, allowsIsoTimes, Effect.UnblockResource::new);
      case "void_window" -> parseWindow(fields, allowsIsoTimes, Effect.VoidWindow::new);
      default ->
          throw new IllegalArgumentException(
              "unknown op "
                  + Names.quote(operation)
                  + "; expected acquire_lease, release_lease, post_ledger_line, external_command,"
                  + " expect_version, block_resource or unblock_resource");
    };
  }

  private static Effect parseWindow(
      JsonFields fields, boolean allowsIsoTimes, WindowConstructor constructor) {
    return constructor.createEffect(
        fields.checkNames(WINDOW_FIELDS).getText("resource"),
        parseTime(fields, "start", allowsIsoTimes),
        parseTime(fields, "end", allowsIsoTimes));
  }

  private static long parseTime(JsonFields fields, String name, boolean allowsIsoTimes) {
    return allowsIsoTimes ? parseIsoTime(fields, name) : fields.getLong(name);
  }
}
