package dev.fenceline.cli.bench;

import dev.fenceline.protocol.Names;
import dev.fenceline.testkit.bench.RunDescription;
import dev.fenceline.testkit.workload.ProfileOptions;
import dev.fenceline.testkit.workload.ProfileOptions.Component;
import dev.fenceline.testkit.workload.ProfileOptions.HotBerthRole;
import dev.fenceline.testkit.workload.ProfileOptions.MillisRange;
import dev.fenceline.testkit.workload.RateSchedule;
import dev.fenceline.testkit.workload.RateSchedule.Change;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options that choose a workload. */
final class WorkloadOptions {
  private static final String PROFILE_NAMES =
      "port, orphans, hot-berth, hot-account, exhausted-account, abandon, flood, fill, overload, preload, growth";

  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  @Option(
      names = "--trace",
      paramLabel = "FILE",
      description = "Replay a trace; see docs/trace-format.md.")
  @Nullable Path trace;

  @Option(
      names = "--profile",
      paramLabel = "NAME",
      description =
          "One of "
              + PROFILE_NAMES
              + ". Each is the port mix at --rate, with defaults for the options below.")
  @Nullable String profile;

  @Option(
      names = "--rate",
      paramLabel = "R",
      description = "Decisions per second of the port mix, over all coordinators.")
  @Nullable Double rate;

  @Option(
      names = "--seconds",
      paramLabel = "S",
      description = "How long decisions are launched, the warm-up included.")
  @Nullable Double seconds;

  @Option(
      names = "--warmup-seconds",
      paramLabel = "S",
      description = "Omit the decisions launched in the first S seconds from the figures.")
  double warmupSeconds;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "The seed of the profile. Default: derived from the run id.")
  @Nullable Long seed;

  @Option(
      names = "--think-ms",
      paramLabel = "MIN:MAX",
      description = "A uniform think time. orphans: 3000:7000.")
  @Nullable String thinkTime;

  @Option(
      names = "--burst",
      paramLabel = "START:SECONDS:FACTOR",
      description =
          "Multiply the rate for a period. overload: 10x for 10 s, after a third of the run.")
  @Nullable String burst;

  @Option(
      names = "--burst-share",
      paramLabel = "SHARE",
      description = "The share of the coordinators that send the burst's excess. Default: 1.")
  double burstShare = 1;

  @Option(
      names = "--ramp",
      paramLabel = "START:SECONDS:FACTOR",
      description =
          "Raise the rate linearly to FACTOR times --rate, and keep it there. Repeatable, in order of time.")
  List<String> ramps = new ArrayList<>();

  @Option(
      names = "--hot-berth-rate",
      paramLabel = "R",
      description = "Branches per second on one berth. hot-berth: 500.")
  @Nullable Double hotBerthRate;

  @Option(
      names = "--hot-berth-role",
      paramLabel = "ROLE",
      description =
          "Whether the berth's group is the bidders' home: home, remote or mixed (the default).")
  HotBerthRole hotBerthRole = HotBerthRole.MIXED;

  @Option(
      names = "--hot-account-rate",
      paramLabel = "R",
      description = "Debits per second on one account. hot-account: 750.")
  @Nullable Double hotAccountRate;

  @Option(
      names = "--exhausted-account-rate",
      paramLabel = "R",
      description = "Decisions per second on a nearly empty account. exhausted-account: 750.")
  @Nullable Double exhaustedAccountRate;

  @Option(
      names = "--abandon-rate",
      paramLabel = "R",
      description = "Decisions per second that the last coordinator abandons. abandon: 5000.")
  @Nullable Double abandonRate;

  @Option(
      names = "--flood-rate",
      paramLabel = "R",
      description = "Decisions per second that the last coordinator commits at once. flood: 20000.")
  @Nullable Double floodRate;

  @Option(
      names = "--fill-entries",
      paramLabel = "N",
      description =
          "Provisional entries that the last coordinator leaves, 337,500 a second. fill: 10000000.")
  @Nullable Long fillEntryCount;

  @Option(
      names = "--preload-rate",
      paramLabel = "R",
      description = "Additional new leases per second. preload: 100000.")
  @Nullable Double preloadRate;

  @Option(
      names = "--growth-rate",
      paramLabel = "R",
      description = "Decisions per second whose leases are released a minute later. growth: 600.")
  @Nullable Double growthRate;

  @Option(
      names = "--extra-start",
      paramLabel = "S",
      description =
          "When the hot, abandoned, flood, fill, preload and growth traffic begins. Default: 0.")
  double extraStartSeconds;

  @Mixin MixOptions mixOptions;

  /** Throws {@link ParameterException} if the options are inconsistent. */
  RunDescription createDescription(String runId) {
    try {
      if ((trace == null) == (profile == null)) {
        throw new IllegalArgumentException("specify either --trace or --profile");
      }
      if (trace == null) {
        return new RunDescription(runId, createProfile(runId), null, warmupSeconds);
      }
      checkNoProfileOption();
      return new RunDescription(runId, null, trace.toString(), warmupSeconds);
    } catch (IllegalArgumentException exception) {
      throw new ParameterException(command.commandLine(), exception.getMessage(), exception);
    }
  }

  /** Parses {@code count} numbers that colons separate. */
  static double[] parseNumbers(String option, String text, int count) {
    if (!text.matches("\\d+(\\.\\d+)?(:\\d+(\\.\\d+)?){" + (count - 1) + "}")) {
      throw new IllegalArgumentException(
          "%s needs %d numbers separated by colons; found %s"
              .formatted(option, count, Names.quote(text)));
    }
    return Arrays.stream(text.split(":", -1)).mapToDouble(Double::parseDouble).toArray();
  }

  private void checkNoProfileOption() {
    for (var option : CommandSpec.forAnnotatedObject(new WorkloadOptions()).options()) {
      String name = option.longestName();
      if (!List.of("--trace", "--warmup-seconds").contains(name)
          && command.commandLine().getParseResult().hasMatchedOption(name)) {
        throw new IllegalArgumentException(name + " applies to --profile, not to --trace");
      }
    }
  }

  private ProfileOptions createProfile(String runId) {
    if (!List.of(PROFILE_NAMES.split(", ", -1)).contains(profile)) {
      throw new IllegalArgumentException(
          "unknown profile "
              + Names.quote(String.valueOf(profile))
              + "; expected "
              + PROFILE_NAMES);
    }
    if (rate == null || seconds == null) {
      throw new IllegalArgumentException("--profile needs --rate and --seconds");
    }
    Map<Component, Double> extraRates = new EnumMap<>(Component.class);
    extraRates.put(Component.HOT_BERTH, selectValue(hotBerthRate, "hot-berth", 500.0, 0.0));
    extraRates.put(Component.HOT_ACCOUNT, selectValue(hotAccountRate, "hot-account", 750.0, 0.0));
    extraRates.put(
        Component.EXHAUSTED_ACCOUNT,
        selectValue(exhaustedAccountRate, "exhausted-account", 750.0, 0.0));
    extraRates.put(Component.ABANDON, selectValue(abandonRate, "abandon", 5_000.0, 0.0));
    extraRates.put(Component.FLOOD, selectValue(floodRate, "flood", 20_000.0, 0.0));
    extraRates.put(Component.PRELOAD, selectValue(preloadRate, "preload", 100_000.0, 0.0));
    extraRates.put(Component.GROWTH, selectValue(growthRate, "growth", 600.0, 0.0));
    String thinkRange = selectValue(thinkTime, "orphans", "3000:7000", "");
    double[] thinkMillis = thinkRange.isEmpty() ? null : parseNumbers("--think-ms", thinkRange, 2);
    String burstText = selectValue(burst, "overload", Math.round(seconds / 3) + ":10:10", "");
    return new ProfileOptions(
        rate,
        seconds,
        seed == null ? runId.hashCode() : seed,
        new RateSchedule(
            parseChange("--burst", burstText),
            burstShare,
            ramps.stream().map(ramp -> parseChange("--ramp", ramp)).toList()),
        thinkMillis == null ? null : new MillisRange(thinkMillis[0], thinkMillis[1]),
        extraRates,
        hotBerthRole,
        selectValue(fillEntryCount, "fill", 10_000_000L, 0L),
        extraStartSeconds,
        mixOptions.createMix());
  }

  private <T> T selectValue(
      @Nullable T given, String profileName, T profileDefault, T otherDefault) {
    return Objects.requireNonNullElse(
        given, profileName.equals(profile) ? profileDefault : otherDefault);
  }

  private static Change parseChange(String option, String text) {
    if (text.isEmpty()) {
      return Change.NONE;
    }
    double[] values = parseNumbers(option, text, 3);
    return new Change(values[0], values[1], values[2]);
  }
}
