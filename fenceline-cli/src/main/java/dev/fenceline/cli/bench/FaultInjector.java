package dev.fenceline.cli.bench;

import com.fasterxml.jackson.databind.node.ArrayNode;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.cli.cluster.ProcessLayout;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.testkit.bench.BenchRun;
import dev.fenceline.testkit.bench.Report;
import dev.fenceline.testkit.bench.Summary;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The fault options of a benchmark, and their execution. Faults take the groups in turn. */
final class FaultInjector {
  private static final Duration HANDOVER_INTERVAL = Duration.ofSeconds(3);

  enum Fault {
    KILL,
    PAUSE,
    HANDOVER,
    ROLLING_RESTART,
    KILL_ALL,
    KILL_LEDGER
  }

  @Option(
      names = "--fault",
      paramLabel = "KIND",
      description =
          "kill, pause or handover of a leader; rolling_restart of the next index in every group; kill_all replicas; or kill_ledger.")
  @Nullable Fault fault;

  @Option(
      names = "--fault-at",
      paramLabel = "S",
      description = "The time of the first fault. Default: halfway through the measured period.")
  @Nullable Double firstSeconds;

  @Option(
      names = "--fault-every",
      paramLabel = "S",
      description = "Repeat the fault at this interval, once the last one is repaired.")
  double intervalSeconds = Double.POSITIVE_INFINITY;

  @Option(
      names = "--repair-after",
      paramLabel = "S",
      description = "Restart or resume after this time. Default: ${DEFAULT-VALUE}.")
  double repairSeconds = 5;

  /** What a fault acts on. */
  record Target(LocalCluster cluster, CpuOptions cpus, BenchRun run, PrintWriter progress) {}

  /** Returns the faults that it injected, after the last repair. */
  ArrayNode injectFaults(Target target, double warmupSeconds, double endSeconds)
      throws IOException, InterruptedException {
    ArrayNode events = Json.MAPPER.createArrayNode();
    ClusterDirectory directory = target.cluster().getDirectory();
    if (fault == null) {
      return events;
    }
    double seconds = firstSeconds == null ? (warmupSeconds + endSeconds) / 2 : firstSeconds;
    try (FencelineClient operator =
        FencelineClient.open(directory.getRoot(), Principal.OPERATOR, ClientOptions.DEFAULTS)) {
      while (seconds < endSeconds) {
        sleepUntil(target.run(), seconds);
        List<Principal> victims = selectVictims(target.cluster(), fault, events.size());
        String description =
            fault.name().toLowerCase(Locale.ROOT)
                + (victims.size() == 1 || fault == Fault.KILL || fault == Fault.PAUSE
                    ? " " + ProcessLayout.joinNames(victims)
                    : "");
        double startSeconds = target.run().getElapsedSeconds();
        events
            .addObject()
            .put("seconds", Report.roundValue(startSeconds))
            .put("fault", description);
        target
            .progress()
            .println(Summary.formatText("Fault at %.1f s: %s", startSeconds, description));
        applyFault(
            target, fault, victims, operator, Math.min(startSeconds + repairSeconds, endSeconds));
        seconds = Math.max(seconds + intervalSeconds, target.run().getElapsedSeconds());
      }
    }
    return events;
  }

  static void sleepUntil(BenchRun run, double seconds) throws InterruptedException {
    Thread.sleep((long) Math.max(0, 1000 * (seconds - run.getElapsedSeconds())));
  }

  private static List<Principal> selectVictims(LocalCluster cluster, Fault fault, int faultIndex)
      throws IOException {
    ClusterConfig config = cluster.getDirectory().getConfig();
    int group = faultIndex % config.groupCount();
    return switch (fault) {
      case ROLLING_RESTART ->
          config.getPrincipals(Principal.Role.REPLICA).stream()
              .filter(replica -> replica.index() == Math.floorMod(-faultIndex, Quorums.GROUP_SIZE))
              .toList();
      case KILL_ALL -> config.getPrincipals(Principal.Role.REPLICA);
      case KILL_LEDGER -> config.listLedgerShards();
      case HANDOVER -> List.of(findLeader(cluster, group));
      case KILL, PAUSE -> {
        // A signal reaches every replica of the leader's process.
        List<Principal> leader = List.of(findLeader(cluster, group));
        yield Stream.concat(leader.stream(), cluster.listNeighbors(leader).stream()).toList();
      }
    };
  }

  private static Principal findLeader(LocalCluster cluster, int group) throws IOException {
    return cluster
        .findLeader(group)
        .orElseThrow(() -> new IOException("group " + group + " has no active leader"));
  }

  /** Pauses after each leader, as the documented procedure does. */
  private static void stopInTurn(LocalCluster cluster, List<Principal> replicas)
      throws InterruptedException {
    for (Principal replica : replicas) {
      boolean isLeader = cluster.findLeader(replica.group()).filter(replica::equals).isPresent();
      cluster.stopMember(replica);
      Thread.sleep(isLeader ? HANDOVER_INTERVAL : Duration.ZERO);
    }
  }

  private static void applyFault(
      Target target,
      Fault fault,
      List<Principal> victims,
      FencelineClient operator,
      double repairAtSeconds)
      throws IOException, InterruptedException {
    switch (fault) {
      case HANDOVER -> operator.getOperations().requestHandover(victims.getFirst().group()).join();
      case PAUSE -> {
        ProcessHandle leader = target.cluster().getProcess(victims.getFirst()).orElseThrow();
        Subprocesses.sendSignal(leader, "STOP");
        sleepUntil(target.run(), repairAtSeconds);
        Subprocesses.sendSignal(leader, "CONT");
      }
      case KILL, KILL_ALL, KILL_LEDGER, ROLLING_RESTART -> {
        if (fault == Fault.ROLLING_RESTART) {
          stopInTurn(target.cluster(), victims);
        } else {
          target.cluster().kill(victims);
        }
        sleepUntil(target.run(), repairAtSeconds);
        double startSeconds = target.run().getElapsedSeconds();
        target.cpus().startMembers(target.cluster(), victims);
        double restartSeconds = target.run().getElapsedSeconds() - startSeconds;
        target
            .progress()
            .println(Summary.formatText("Ready %.1f s after the restart.", restartSeconds));
      }
    }
  }
}
