package dev.fenceline.cli.train;

import dev.fenceline.cli.Main;
import dev.fenceline.cli.ProcessFile;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * The training run of the JVM's AOT caches, which bin/fenceline records and installs. Replicas, a
 * ledger shard and clients run in this JVM. The gateway runs in its own, because ZGC needs another
 * cache. See journal/aot-cache.md.
 */
@Command(
    name = "train",
    description = "Create the AOT caches that shorten start-up and warm-up with this JDK.")
public final class TrainCommand implements Callable<Integer> {
  private static final int GROUP_COUNT = 2;
  private static final Principal GATEWAY = Principal.ofCoordinator(0);
  private static final Principal CLIENT = Principal.ofCoordinator(1);

  /** Small caches and short intervals, so that 14 replicas fit one heap and periodic work runs. */
  private static final Map<Setting, Long> SETTINGS =
      Map.of(
          Setting.ENGINE_CACHE_BYTES, 8L << 20,
          Setting.ROCKSDB_CACHE_BYTES, 4L << 20,
          Setting.MIN_FREE_DISK_BYTES, 0L,
          Setting.RESOURCE_FLUSH_INTERVAL_MS, 3_000L,
          Setting.STATE_FLUSH_INTERVAL_MS, 5_000L,
          Setting.PROVISIONAL_TTL_MS, 5_000L,
          Setting.RELAY_THRESHOLD_DECISIONS, 30L);

  @Spec CommandSpec spec;

  @Option(names = "--directory", required = true, hidden = true)
  Path root = Path.of("");

  /** Halts the JVM, since the replicas' shutdown hooks would replace the exit code. */
  @Override
  public Integer call() {
    int exitCode = ExitCode.SOFTWARE;
    try (LocalCluster cluster = LocalCluster.initialize(root, GROUP_COUNT, 1, 2, SETTINGS)) {
      startServers(cluster);
      runClients();
      runGateway(cluster);
      Path file = Files.write(root.resolve("branches.json"), HttpWorkload.createBranchesJson());
      runClientCommand("decision", "commit", "--home=T01/zone", "--name=last", file.toString());
      runClientCommand("resource", "read", "T01/zone/berth");
      runClientCommand("cluster", "status");
      exitCode = ExitCode.OK;
    } catch (IOException | InterruptedException | RuntimeException exception) {
      exception.printStackTrace(spec.commandLine().getErr());
    }
    Runtime.getRuntime().halt(exitCode);
    return exitCode;
  }

  private void startServers(LocalCluster cluster) throws IOException, InterruptedException {
    List<Principal> servers =
        cluster.listMembers().stream().filter(member -> !member.equals(GATEWAY)).toList();
    for (Principal server : servers) {
      ProcessFile.acquire(cluster.getDirectory(), server);
      Thread.ofPlatform().daemon().start(() -> runCommand(cluster.getArguments(server).stream()));
    }
    cluster.waitUntilReady(servers, _ -> true, LocalCluster.DEFAULT_START_TIMEOUT);
  }

  /** Each handover happens under load, so that the profiles cover both roles and the reruns. */
  private void runClients() throws InterruptedException {
    try (var operator = FencelineClient.open(root, Principal.OPERATOR, ClientOptions.DEFAULTS)) {
      for (var format : CertificateFormat.values()) {
        ClientOptions options = ClientOptions.DEFAULTS.withCertificateFormat(format);
        try (var client = FencelineClient.open(root, CLIENT, options)) {
          client.connect(List.of("T01")).join();
          new ClientWorkload(client, format.name())
              .runDecisions(index -> operator.getOperations().requestHandover(index % GROUP_COUNT));
        }
      }
    }
  }

  private void runGateway(LocalCluster cluster) throws IOException, InterruptedException {
    // On a host with one CPU, bin/fenceline would select the serial collector.
    cluster.addJvmOption("-XX:-UseSerialGC");
    cluster.addJvmOption("-XX:+UseZGC");
    cluster.addJvmOption("-XX:AOTCacheOutput=" + root.resolve("zgc.aot"));
    cluster.start(List.of(GATEWAY));
    new HttpWorkload(cluster.getDirectory(), GATEWAY).runDecisions();
    // It writes its cache as it exits, which can take longer than LocalCluster.stop waits.
    ProcessHandle gateway = cluster.getProcess(GATEWAY).orElseThrow();
    gateway.destroy();
    gateway.onExit().join();
  }

  private void runClientCommand(String... arguments) {
    runCommand(Stream.concat(Stream.of(arguments), Stream.of("--directory=" + root)));
  }

  private static void runCommand(Stream<String> words) {
    String[] arguments = words.toArray(String[]::new);
    Main.createCommandLine(arguments).execute(arguments);
  }
}
