package dev.fenceline.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.Setting;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Scans on an event loop whose clock advances with the work of its tasks. */
class ScanQueueTest {
  private static final long STEP_NANOS = 10_000;
  private static final long SECOND_NANOS = 1_000_000_000;

  private final BusyLoop loop = new BusyLoop();
  private final ScanQueue queue =
      new ScanQueue(loop, Runnable::run, Setting.SCAN_CPU_PERCENT.getDefaultValue());
  private final long[] busyNanosByReader = new long[40];

  @Test
  void keepsCommitLatencyUnderScanFlood() {
    addEndlessScans(0, 500);
    List<Long> voteDelays = new ArrayList<>();
    for (long dueNanos = 0; dueNanos < 100 * SECOND_NANOS; dueNanos += 7_777_777) {
      long arrivalNanos = dueNanos;
      loop.schedule(arrivalNanos, () -> voteDelays.add(loop.nowNanos - arrivalNanos));
    }

    loop.runFor(100 * SECOND_NANOS);

    assertThat(Collections.max(voteDelays)).isLessThanOrEqualTo(ScanQueue.SLICE_MICROS * 1000L);
    assertThat(voteDelays.stream().filter(delay -> delay > 0).count())
        .isLessThan(voteDelays.size() * 7L / 100);
    long shareNanos = (100 + ScanQueue.BURST_SECONDS) * SECOND_NANOS * 5 / 100;
    assertThat(busyNanosByReader[0]).isBetween(shareNanos * 99 / 100, shareNanos * 101 / 100);
  }

  @Test
  void givesAReaderWithOneScanAsMuchTimeAsOneWithMany() {
    addEndlessScans(0, 500);
    addEndlessScans(1, 1);

    loop.runFor(10 * SECOND_NANOS);

    assertThat(busyNanosByReader[1]).isPositive();
    assertThat(Math.abs(busyNanosByReader[0] - busyNanosByReader[1]))
        .isLessThanOrEqualTo(ScanQueue.SLICE_MICROS * 1000L);
  }

  @Test
  void runsAtFullSpeedOnAnIdleReplica() {
    addEndlessScans(0, 1);

    loop.runFor(SECOND_NANOS * 3 / 10);

    assertThat(busyNanosByReader[0]).isEqualTo(loop.nowNanos);
  }

  @Test
  void continuesAfterAPauseOfTheProcess() {
    queue.runCharged(() -> loop.nowNanos += SECOND_NANOS);
    addEndlessScans(0, 1);

    loop.runFor(SECOND_NANOS / 10);

    assertThat(busyNanosByReader[0]).isGreaterThanOrEqualTo(SECOND_NANOS / 10);
  }

  @Test
  void finishesGrowingScansWithinTheLimitAndOneScan() {
    long scanBytes = 4 << 20;
    List<Scan> scans =
        IntStream.range(0, 40)
            .mapToObj(reader -> addScan(reader, 1_024, scanBytes / 1_024))
            .toList();

    while (scans.stream().anyMatch(scan -> scan.remainingStepCount > 0)) {
      loop.runFor(1);
      assertThat(
              scans.stream()
                  .filter(scan -> scan.remainingStepCount > 0)
                  .mapToLong(Scan::getByteCount)
                  .sum())
          .isLessThanOrEqualTo(ScanQueue.MAX_STARTED_BYTES + scanBytes);
    }
  }

  private final class Scan implements ScanQueue.Job {
    final int reader;
    final long bytesPerStep;
    long remainingStepCount;
    long byteCount;

    Scan(int reader, long stepCount, long bytesPerStep) {
      this.reader = reader;
      this.remainingStepCount = stepCount;
      this.bytesPerStep = bytesPerStep;
    }

    @Override
    public boolean runStep() {
      loop.nowNanos += STEP_NANOS;
      busyNanosByReader[reader] += STEP_NANOS;
      byteCount += bytesPerStep;
      return --remainingStepCount == 0;
    }

    @Override
    public long getByteCount() {
      return byteCount;
    }
  }

  private Scan addScan(int reader, long stepCount, long bytesPerStep) {
    var scan = new Scan(reader, stepCount, bytesPerStep);
    queue.addJob(Principal.ofCoordinator(reader), scan);
    return scan;
  }

  private void addEndlessScans(int reader, int count) {
    for (int index = 0; index < count; index++) {
      addScan(reader, Long.MAX_VALUE, 0);
    }
  }
}
