package dev.fenceline.cli.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.cli.cluster.ReplicaReport;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Principal.Role;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.testkit.bench.BenchRun;
import dev.fenceline.testkit.bench.Figures;
import dev.fenceline.testkit.bench.Measurements;
import dev.fenceline.testkit.bench.Report;
import dev.fenceline.testkit.bench.Summary;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Samples the CPU time and memory of a local cluster's processes, and its status, each second. */
final class UsageSampler {
  /** Stands for this JVM, which runs every coordinator. */
  private static final Principal COORDINATORS = Principal.ofCoordinator(0);

  private static final double MEBIBYTE = 1 << 20;

  private final LocalCluster cluster;
  private final ObjectNode timeline = Json.MAPPER.createObjectNode();
  private final Map<Long, Long> lastCpuNanosByPid = new HashMap<>();
  private final Map<Principal, Long> cpuNanos = new HashMap<>();
  private final Map<Role, Long> peakKibibytes = new EnumMap<>(Role.class);
  private final Map<Integer, Long> epochsByGroup = new HashMap<>();
  private final long replicaProcessCount;
  private long leaderChangeCount;
  private int measuredFromSecond;
  private int measuredToSecond;

  UsageSampler(LocalCluster cluster) {
    this.cluster = cluster;
    List<ReplicaReport> reports = cluster.getStatus();
    replicaProcessCount = reports.stream().map(ReplicaReport::pid).distinct().count();
    countLeaderChanges(reports);
  }

  /** Adds up CPU time from {@code fromSecond} to {@code toSecond} of the run. */
  void sampleProcesses(BenchRun run, int fromSecond, int toSecond) throws InterruptedException {
    measuredFromSecond = fromSecond;
    measuredToSecond = toSecond;
    for (int second = 0; second <= toSecond; second++) {
      FaultInjector.sleepUntil(run, second);
      boolean isMeasured = second > fromSecond;
      sampleProcess(COORDINATORS, ProcessHandle.current(), isMeasured);
      long largestKibibytes = 0;
      Set<Long> sampledPids = new HashSet<>();
      for (Principal member : cluster.listMembers()) {
        ProcessHandle process =
            member.role() == Role.COORDINATOR ? null : cluster.getProcess(member).orElse(null);
        long kibibytes =
            process == null || !sampledPids.add(process.pid())
                ? 0
                : sampleProcess(member, process, isMeasured);
        largestKibibytes =
            Math.max(largestKibibytes, member.role() == Role.REPLICA ? kibibytes : 0);
      }
      addSample("replica_resident_mib", largestKibibytes / 1024);
    }
  }

  /** Runs on a thread of its own, since a paused replica delays the status. */
  void sampleStatus(BenchRun run, int toSecond) throws InterruptedException {
    List<ReplicaReport> reports = List.of();
    for (int second = 0; second <= toSecond; second++) {
      if (run.getElapsedSeconds() < second + 1) {
        FaultInjector.sleepUntil(run, second);
        reports = cluster.getStatus();
        countLeaderChanges(reports);
      }
      addSample(
          "provisional_entries", findMaximum(reports, ReplicaStatus::getProvisionalEntryCount));
      addSample(
          "provisional_mib", findMaximum(reports, ReplicaStatus::getProvisionalByteCount) >> 20);
    }
  }

  ObjectNode createFigures(Measurements measurements) throws IOException {
    double seconds = measuredToSecond - measuredFromSecond;
    double commitCount =
        (double)
            measurements
                .sumTimeline(measuredFromSecond, measuredToSecond)
                .getCount(Figures.Counter.COMPLETED_COMMITS);
    ObjectNode figures = Json.MAPPER.createObjectNode();
    for (Role role : List.of(Role.REPLICA, Role.COORDINATOR, Role.CONSUMER)) {
      long[] nanos =
          cpuNanos.entrySet().stream()
              .filter(entry -> entry.getKey().role() == role)
              .mapToLong(Map.Entry::getValue)
              .sorted()
              .toArray();
      if (nanos.length > 0) {
        figures
            .putObject(role == Role.CONSUMER ? "ledger" : role.name().toLowerCase(Locale.ROOT))
            .put(
                "cpu_us_per_commit",
                Report.roundValue((double) Arrays.stream(nanos).sum() / 1e3 / commitCount))
            .put(
                "median_cores", Report.roundValue((double) nanos[nanos.length / 2] / 1e9 / seconds))
            .put("max_cores", Report.roundValue((double) nanos[nanos.length - 1] / 1e9 / seconds))
            .put("peak_resident_mib", peakKibibytes.getOrDefault(role, 0L) / 1024);
      }
    }
    List<ReplicaReport> reports = cluster.getStatus();
    countLeaderChanges(reports);
    return figures
        .put("replicas", reports.size())
        .put("replica_processes", replicaProcessCount)
        .put("leader_changes", leaderChangeCount)
        .put(
            "inactive_replicas",
            reports.stream().filter(r -> r.getState() != ReplicaReport.State.ACTIVE).count())
        .put("fenced_entries", findMaximum(reports, ReplicaStatus::getFencedEntryCount))
        .put("replica_disk_mib", Math.round((double) measureDiskBytes() / MEBIBYTE))
        .set("timeline", timeline);
  }

  static String formatFigures(JsonNode figures) {
    StringBuilder text = new StringBuilder();
    for (String role : List.of("replica", "coordinator", "ledger")) {
      JsonNode usage = figures.path(role);
      text.append(
          Summary.formatText(
              "%s CPU %.1f us/commit; per process %.2f cores (max %.2f), peak %d MiB\n",
              role,
              usage.path("cpu_us_per_commit").asDouble(Double.NaN),
              usage.path("median_cores").asDouble(),
              usage.path("max_cores").asDouble(),
              usage.path("peak_resident_mib").asLong()));
    }
    return text
        + Summary.formatText(
            "%d replicas in %d processes; leader changes %d, inactive replicas %d, disk %d MiB a replica",
            figures.path("replicas").asLong(),
            figures.path("replica_processes").asLong(),
            figures.path("leader_changes").asLong(),
            figures.path("inactive_replicas").asLong(),
            figures.path("replica_disk_mib").asLong());
  }

  private synchronized void addSample(String column, long value) {
    timeline.withArrayProperty(column).add(value);
  }

  /** Returns the resident size in KiB, or 0 if the process has exited. */
  private long sampleProcess(Principal member, ProcessHandle process, boolean isMeasured) {
    List<String> status;
    try {
      status = Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "status"));
    } catch (IOException processHasExited) {
      return 0;
    }
    peakKibibytes.merge(member.role(), parseKibibytes(status, "VmHWM:"), Math::max);
    process
        .info()
        .totalCpuDuration()
        .ifPresent(
            total -> {
              Long previous = lastCpuNanosByPid.put(process.pid(), total.toNanos());
              if (isMeasured) {
                cpuNanos.merge(
                    member, total.toNanos() - (previous == null ? 0 : previous), Long::sum);
              }
            });
    return parseKibibytes(status, "VmRSS:");
  }

  private long measureDiskBytes() throws IOException {
    try (Stream<Path> files =
        Files.walk(cluster.getDirectory().getDataDirectory(Principal.ofReplica(0, 0)))) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    } catch (UncheckedIOException fileWasDeleted) {
      return measureDiskBytes();
    }
  }

  private static long parseKibibytes(List<String> status, String key) {
    return status.stream()
        .filter(line -> line.startsWith(key))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }

  private static long findMaximum(
      List<ReplicaReport> reports, ToLongFunction<ReplicaStatus> field) {
    return reports.stream().flatMap(r -> r.status().stream()).mapToLong(field).max().orElse(0);
  }

  /** Epochs can be skipped, so a group counts once if its epoch has risen since the last call. */
  private void countLeaderChanges(List<ReplicaReport> reports) {
    Map<Integer, Long> epochs = new HashMap<>();
    for (ReplicaReport report : reports) {
      report
          .status()
          .ifPresent(s -> epochs.merge(report.replica().group(), s.getEpoch(), Math::max));
    }
    epochs.forEach(
        (group, epoch) -> {
          leaderChangeCount += epoch > epochsByGroup.getOrDefault(group, epoch) ? 1 : 0;
          epochsByGroup.merge(group, epoch, Math::max);
        });
  }
}
