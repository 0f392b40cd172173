package dev.fenceline.testkit.workload;

import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a generated workload. A rate is per second, over the whole cluster.
 *
 * @param rate decisions of the port mix
 * @param thinkTime a uniform think time in place of the log-normal one
 * @param extraRates the other components; an absent one has rate 0
 * @param fillEntryCount the provisional entries that the last coordinator launches and abandons
 * @param extraStartSeconds when the other components and the fill begin
 */
public record ProfileOptions(
    double rate,
    double seconds,
    long seed,
    RateSchedule schedule,
    @Nullable MillisRange thinkTime,
    Map<Component, Double> extraRates,
    HotBerthRole hotBerthRole,
    long fillEntryCount,
    double extraStartSeconds,
    PortMix mix) {

  /** Traffic that runs beside the port mix. */
  public enum Component {
    /** Branches that compete for one berth. */
    HOT_BERTH,
    /** Decisions that debit one account with ample funds. */
    HOT_ACCOUNT,
    /** Decisions on one account whose credits cover most of the debits. */
    EXHAUSTED_ACCOUNT,
    /** Decisions that the last coordinator launches and abandons. */
    ABANDON,
    /** Decisions that the last coordinator commits without think time. */
    FLOOD,
    /** New leases without conflicts, which enlarge the committed state. */
    PRELOAD,
    /** Decisions whose leases are all released a minute later. */
    GROWTH
  }

  /** The part that the hot berth's group plays in its bidders' decisions. */
  public enum HotBerthRole {
    HOME,
    REMOTE,
    MIXED
  }

  /** A closed range of milliseconds. */
  public record MillisRange(double minimum, double maximum) {
    public MillisRange {
      if (!(minimum >= 0 && minimum <= maximum && maximum <= 3_600_000)) {
        throw new IllegalArgumentException(
            "expected 0 <= minimum <= maximum <= 3600000; found " + minimum + ":" + maximum);
      }
    }

    long sampleNanos(SplittableRandom random) {
      return (long) ((minimum + random.nextDouble() * (maximum - minimum)) * 1e6);
    }
  }

  public ProfileOptions {
    checkRange("rate", rate, 0, 1e7);
    extraRates.forEach((component, value) -> checkRange(component + " rate", value, 0, 1e7));
    checkRange("fill entries", (double) fillEntryCount, 0, 1e10);
    if (!(seconds > 0 && seconds <= 30 * 86_400)) {
      throw new IllegalArgumentException("seconds=" + seconds + " is outside (0, 30 days]");
    }
    checkRange("extra start", extraStartSeconds, 0, seconds);
    // A report that 0.1.0 wrote has no mix.
    mix = Objects.requireNonNullElse(mix, PortMix.DEFAULTS);
    if (mix.burstTerminalCount() > 0
        && (schedule.burst().factor() == 1 || schedule.burstShare() < 1)) {
      throw new IllegalArgumentException(
          "burst terminals=" + mix.burstTerminalCount() + " needs a burst, and no burst share");
    }
    if (rate == 0 && fillEntryCount == 0 && extraRates.values().stream().noneMatch(r -> r > 0)) {
      throw new IllegalArgumentException("every rate is 0, so the workload is empty");
    }
  }

  /** Returns the plain {@code port} profile. */
  public static ProfileOptions createPort(double rate, double seconds, long seed) {
    return new ProfileOptions(
        rate,
        seconds,
        seed,
        RateSchedule.STEADY,
        null,
        Map.of(),
        HotBerthRole.MIXED,
        0,
        0,
        PortMix.DEFAULTS);
  }

  public ProfileOptions withExtraRate(Component component, double extraRate) {
    Map<Component, Double> rates = new TreeMap<>(extraRates);
    rates.put(component, extraRate);
    return new ProfileOptions(
        rate,
        seconds,
        seed,
        schedule,
        thinkTime,
        rates,
        hotBerthRole,
        fillEntryCount,
        extraStartSeconds,
        mix);
  }

  double getExtraRate(Component component) {
    return extraRates.getOrDefault(component, 0.0);
  }

  static void checkRange(String name, double value, double minimum, double maximum) {
    if (!(value >= minimum && value <= maximum)) {
      var format = new DecimalFormat("0.######", DecimalFormatSymbols.getInstance(Locale.ROOT));
      throw new IllegalArgumentException(
          "%s=%s is outside the range %s to %s"
              .formatted(
                  name, format.format(value), format.format(minimum), format.format(maximum)));
    }
  }
}
