package dev.fenceline.cli.membership;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.admin.zone.ZoneSurvey;
import dev.fenceline.cli.DirectoryOption;
import dev.fenceline.protocol.json.Json;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "list",
    description = "Show each zone's group, commit rate and size. Needs the operator's key.")
final class ListZonesCommand implements Callable<Integer> {
  private static final int MAX_SECONDS = 3_600;
  private static final String ROW_FORMAT = "%-28s %5s %10s %10s %14s%n";

  @Spec CommandSpec spec;
  @Mixin DirectoryOption directoryOption;

  @Option(
      names = "--terminal",
      paramLabel = "NAME",
      description = "Only this terminal. Default: all.")
  @Nullable String terminal;

  @Option(
      names = "--seconds",
      paramLabel = "S",
      description = "How long to count commits. Default: ${DEFAULT-VALUE}.")
  int seconds = 3;

  @Option(
      names = "--timeout-ms",
      paramLabel = "MS",
      description = "For each request. Default: ${DEFAULT-VALUE}.")
  long timeoutMs = 20_000;

  @Option(names = "--json", description = "Print JSON.")
  boolean isJson;

  @Override
  public Integer call() {
    if (seconds < 1 || seconds > MAX_SECONDS) {
      throw new ParameterException(
          spec.commandLine(), "--seconds=%d; expected 1 to %d".formatted(seconds, MAX_SECONDS));
    }
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    ArrayNode rows = json.putArray("zones");
    for (ZoneSurvey.ZoneUsage usage :
        ZoneSurvey.measureZones(
            directoryOption.open(),
            terminal,
            Duration.ofSeconds(seconds),
            Duration.ofMillis(timeoutMs))) {
      rows.addObject()
          .put("zone", usage.zone())
          .put("group", usage.group())
          .put("commits_per_second", Math.round(10 * usage.commitsPerSecond()) / 10.0)
          .put("resource_count", toNullable(usage.resourceCount()))
          .put("disk_bytes", toNullable(usage.diskBytes()));
    }
    PrintWriter output = spec.commandLine().getOut();
    if (isJson) {
      output.println(Json.formatIndented(json));
    } else {
      output.printf(ROW_FORMAT, "ZONE", "GROUP", "COMMITS/S", "RESOURCES", "DISK BYTES");
      rows.forEach(
          row ->
              output.printf(
                  ROW_FORMAT,
                  row.valueStream().map(value -> value.isNull() ? "-" : value.asText()).toArray()));
    }
    return 0;
  }

  private static @Nullable Long toNullable(OptionalLong value) {
    return value.isPresent() ? Long.valueOf(value.getAsLong()) : null;
  }
}
