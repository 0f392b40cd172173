package dev.fenceline.testkit.bench;

import dev.fenceline.testkit.history.Call;
import dev.fenceline.testkit.history.HistoryWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the coordinators of one process share. {@code history} is null if none is recorded. */
record RunContext(
    Clock clock,
    Measurements measurements,
    DispositionRecorder dispositions,
    DeliveryLog deliveries,
    @Nullable HistoryWriter history) {

  /** The monotonic and the wall-clock time of the start of the run. */
  record Clock(long originNanos, long originUnixMicros) {
    static Clock startAt(Instant start) {
      long delayNanos = Duration.between(Instant.now(), start).toNanos();
      return new Clock(
          System.nanoTime() + delayNanos, ChronoUnit.MICROS.between(Instant.EPOCH, start));
    }

    long getNanos() {
      return System.nanoTime() - originNanos;
    }

    long convertToUnixMicros(long nanos) {
      return originUnixMicros + nanos / 1000;
    }
  }

  void writeCall(Supplier<Call> call) {
    if (history != null) {
      history.writeCall(call.get());
    }
  }
}
