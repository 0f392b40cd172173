package dev.fenceline.server.process;

import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.HostLoad;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Samples the host's CPU counters from {@code /proc/stat}, on the scheduler's thread. */
final class HostLoadMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(HostLoadMonitor.class);
  private static final Duration INTERVAL = Duration.ofSeconds(10);

  /** Clock ticks since the boot, over all CPUs. {@code busy} includes {@code stolen}. */
  record Counters(long total, long busy, long stolen) {
    /** Parses "cpu user nice system idle iowait irq softirq steal ...". */
    static Counters parseLine(String line) {
      long[] ticks =
          Arrays.stream(line.split(" +")).skip(1).limit(8).mapToLong(Long::parseLong).toArray();
      if (ticks.length < 8) {
        throw new IllegalArgumentException("line=" + line + " has fewer than 8 counters");
      }
      long total = Arrays.stream(ticks).sum();
      return new Counters(total, total - ticks[3] - ticks[4], ticks[7]);
    }

    HostLoad computeLoadSince(Counters earlier) {
      return HostLoad.newBuilder()
          .setBusyPercent(computePercent(busy - earlier.busy, total - earlier.total))
          .setStealPercent(computePercent(stolen - earlier.stolen, busy - earlier.busy))
          .build();
    }

    private static int computePercent(long part, long whole) {
      return Math.clamp(100 * part / Math.max(1, whole), 0, 100);
    }
  }

  private final Scheduler scheduler;
  private final Consumer<HostLoad> listener;
  private @Nullable Counters previous;

  HostLoadMonitor(Scheduler scheduler, Consumer<HostLoad> listener) {
    this.scheduler = scheduler;
    this.listener = listener;
  }

  /** Takes a sample and schedules the next. Sampling ends if the counters are unreadable. */
  void takeSample() {
    Counters current;
    try (BufferedReader reader = Files.newBufferedReader(Path.of("/proc/stat"))) {
      current = Counters.parseLine(Objects.requireNonNullElse(reader.readLine(), ""));
    } catch (IOException | IllegalArgumentException exception) {
      LOGGER.info("The host's load is unknown: cannot read /proc/stat: {}", exception.toString());
      return;
    }
    if (previous != null) {
      listener.accept(current.computeLoadSince(previous));
    }
    previous = current;
    scheduler.schedule(INTERVAL.toNanos(), this::takeSample);
  }
}
