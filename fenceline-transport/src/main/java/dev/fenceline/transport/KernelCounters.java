package dev.fenceline.transport;

import dev.fenceline.protocol.runtime.CpuTimes;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the scheduler's counters from {@code /proc}. See proc_stat(5) and sched-stats.rst. */
final class KernelCounters {
  private KernelCounters() {}

  /** Returns the calling thread's counters, or null if they cannot be read. */
  static @Nullable CpuTimes readCpuTimes() {
    try (BufferedReader hostFile = Files.newBufferedReader(Path.of("/proc/stat"))) {
      return parseCpuTimes(
          Files.readString(Path.of("/proc/thread-self/schedstat")), hostFile.readLine());
    } catch (IOException exception) {
      return null;
    }
  }

  static CpuTimes parseCpuTimes(String threadLine, String hostLine) {
    // user, nice, system, idle, iowait, irq, softirq, steal
    long[] ticks =
        Arrays.stream(hostLine.split(" +", -1))
            .skip(1)
            .limit(8)
            .mapToLong(Long::parseLong)
            .toArray();
    long idleTicks = ticks[3] + ticks[4];
    return new CpuTimes(
        Long.parseLong(threadLine.split(" ", -1)[1]),
        idleTicks,
        Arrays.stream(ticks).sum() - idleTicks,
        ticks[7]);
  }
}
