package dev.fenceline.cli.cluster;

import static dev.fenceline.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.fenceline.cli.CommandResult;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterFileReader;
import dev.fenceline.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Replaces hosts under load. Each host is a loopback address and a copy of its bundle. */
class ReplaceHostIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final String LEDGER_HOST = "127.0.0.21";
  private static final String GATEWAY_HOST = "127.0.0.22";
  private static final String PLANNER_HOST = "127.0.0.23";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  private final Map<String, LocalCluster> hosts = new LinkedHashMap<>();

  @AfterEach
  void stopHosts() {
    hosts.values().forEach(LocalCluster::close);
  }

  @Test
  void replacesTheHostsOfALeaderAShardAndAGateway() throws Exception {
    startCluster();
    ClusterConfig original = readConfig();
    Principal leader = Principal.ofReplica(0, 0);
    String leaderHost = original.getMember(leader).host();
    Path history = root.resolve("history.jsonl");
    var load =
        CompletableFuture.supplyAsync(
            () ->
                runCommand(
                    "bench",
                    "--directory",
                    root.resolve(PLANNER_HOST),
                    "--coordinator=1",
                    "--profile=port",
                    "--rate=20",
                    "--seconds=25",
                    "--no-reference",
                    "--history",
                    history),
            Thread.ofPlatform()::start);
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                load.isDone()
                    || (Files.exists(history) && Files.readString(history).contains("COMMITTED")));
    var copy = new ProcessBuilder("cp", "-a", "operator", "outdated-operator");
    assertThat(copy.directory(root.toFile()).start().waitFor()).isZero();
    assertThat(replaceHost(leaderHost, "127.0.0.31").errors()).contains("is running");
    assertThat(replaceHost(LEDGER_HOST, "127.0.0.32").errors()).contains("is running");
    assertThat(replaceHost(GATEWAY_HOST, "127.0.0.33", "--no-wait").errors())
        .contains("is running");

    hosts.get(leaderHost).kill(hosts.get(leaderHost).listMembers());
    Path oldDisk = Files.move(root.resolve(leaderHost), root.resolve("old-disk"));
    String fullSite = original.getMember(leader).site().equals("s1") ? "s0" : "s1";
    assertThat(replaceHost(leaderHost, "127.0.0.31", "--site", fullSite).errors())
        .contains("its loss would stop that group");
    assertThat(readConfig()).isEqualTo(original);
    assertThat(replaceHost(leaderHost, "127.0.0.31", "--site=s9", "--wait-seconds=0").errors())
        .contains("not ready");
    ClusterConfig interrupted = readConfig();
    assertThat(replaceHost(leaderHost, "127.0.0.39").errors()).contains("an unfinished command");
    assertThat(completeReplacement(leaderHost, "127.0.0.31"))
        .contains("Continuing", "replica-0-0: ready", "replica-1-");
    assertThat(readConfig()).isEqualTo(interrupted);
    assertThat(interrupted.log().isRetired(original.getPublicKey(leader))).isTrue();

    destroyHost(LEDGER_HOST);
    assertThat(completeReplacement(LEDGER_HOST, "127.0.0.32")).contains("consumer-0: ready");
    destroyHost(GATEWAY_HOST);
    checkRevocationOfStolenTokens();
    assertThat(readConfig().log().isRetired(original.getPublicKey(Principal.ofCoordinator(0))))
        .isTrue();

    CommandResult revival =
        runCommand("cluster", "start", "--directory", oldDisk, "--only", leader);
    assertThat(revival.errors()).contains("retired");
    load.join().getOutput();
    runCommand("check", "--directory", root.resolve("operator"), "--history", history).getOutput();
    runCommand("cluster", "health", "--directory", root.resolve("operator"), "--timeout-seconds=60")
        .getOutput();
    ClusterDirectory peer =
        hosts.get(original.getMember(Principal.ofReplica(0, 1)).host()).getDirectory();
    assertThat(ClusterFileReader.readFile(peer.getClusterFile())).isEqualTo(original);
    assertThat(peer.reloadFiles().getConfig()).isEqualTo(readConfig());
    assertThat(readConfig().getMember(leader).site()).isEqualTo("s9");
    checkGroupAdditionRefusesReplacedHosts(leaderHost, LEDGER_HOST);
  }

  private void checkRevocationOfStolenTokens() throws IOException {
    String stolen = "\"stolen\": {\"access\": \"write\", \"token\": \"stolen-0123456789abcdef\"}";
    ClusterDirectory operator = ClusterDirectory.open(root.resolve("operator"));
    Path peerFile = operator.getNamedTokensFile(Principal.ofCoordinator(1));
    Files.writeString(operator.getNamedTokensFile(Principal.ofCoordinator(0)), "{" + stolen + "}");
    Files.writeString(peerFile, "{" + stolen + "," + stolen.replace("stolen", "own") + "}");

    ClusterDirectory peerBundle = ClusterDirectory.ofConfig(getBundle(PLANNER_HOST), readConfig());
    operator.copyKeys(peerBundle, List.of(Principal.ofCoordinator(1)));

    assertThat(completeReplacement(GATEWAY_HOST, GATEWAY_HOST, "--discard-data"))
        .contains("coordinator-0: ready", "coordinator-1 accepts the stolen tokens [stolen]")
        .doesNotContain("0123456789abcdef");
    Path installedFile =
        hosts.get(GATEWAY_HOST).getDirectory().getNamedTokensFile(Principal.ofCoordinator(0));
    assertThat(installedFile).hasContent("{}");
    assertThat(peerFile).content().contains("own-0123456789abcdef").doesNotContain("stolen");
    assertThat(peerBundle.getNamedTokensFile(Principal.ofCoordinator(1)))
        .hasSameTextualContentAs(peerFile);
  }

  private void checkGroupAdditionRefusesReplacedHosts(String... replacedHosts) throws IOException {
    ClusterConfig config = readConfig();
    for (String directory : List.of("operator", "outdated-operator")) {
      CommandResult addition =
          runCommand(
              "group",
              "add",
              "--directory=" + root.resolve(directory),
              "--hosts=" + root.resolve("hosts.txt"));
      assertThat(addition.exitCode()).isNotZero();
      assertThat(addition.errors()).contains("has retired the hosts").contains(replacedHosts);
      assertThat(ClusterDirectory.open(root.resolve(directory)).getConfig()).isEqualTo(config);
    }
  }

  private void startCluster() throws Exception {
    List<String> lines =
        new ArrayList<>(
            List.of(
                LEDGER_HOST + " ledger",
                GATEWAY_HOST + " coordinator",
                PLANNER_HOST + " coordinator"));
    IntStream.range(0, Quorums.GROUP_SIZE)
        .forEach(index -> lines.add("127.0.0.1%d site=s%d".formatted(index, index / 2)));
    runCommand(
            "cluster",
            "init",
            "--directory",
            root.resolve("operator"),
            "--groups=2",
            "--terminals=2",
            "--coordinators=2",
            "--hosts",
            Files.write(root.resolve("hosts.txt"), lines),
            "--base-port=" + FreePorts.findRange(4),
            "--set=min_free_disk_bytes=0")
        .getOutput();
    for (String host : ClusterInitializer.groupByHost(readConfig()).keySet()) {
      Files.move(getBundle(host), root.resolve(host));
      if (!host.equals(PLANNER_HOST)) {
        startHost(host);
      }
    }
    for (LocalCluster host : hosts.values()) {
      host.waitUntilReady(host.listMembers(), _ -> true, TIMEOUT);
    }
  }

  private void startHost(String host) throws IOException {
    var cluster = new LocalCluster(ClusterDirectory.open(root.resolve(host)));
    Optional.ofNullable(hosts.put(host, cluster)).ifPresent(LocalCluster::close);
    cluster.startProcesses(cluster.planProcesses(cluster.listMembers(), 2));
  }

  private void destroyHost(String host) throws Exception {
    hosts.get(host).kill(hosts.get(host).listMembers());
    DurableFiles.deleteRecursively(root.resolve(host));
  }

  /** Runs the command, and installs the bundle while it waits. */
  private String completeReplacement(String oldHost, String newHost, String... options)
      throws IOException {
    String[] allOptions =
        Stream.concat(Stream.of("--wait-seconds=" + TIMEOUT.toSeconds()), Stream.of(options))
            .toArray(String[]::new);
    var command =
        CompletableFuture.supplyAsync(
            () -> replaceHost(oldHost, newHost, allOptions), Thread.ofPlatform()::start);
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                command.isDone()
                    || Files.exists(ClusterDirectory.getClusterFile(getBundle(newHost))));
    assertThat(command).isNotDone();
    try (Stream<Path> files = Files.walk(getBundle(newHost))) {
      for (Path file : files.toList()) {
        Files.copy(
            file,
            root.resolve(newHost).resolve(getBundle(newHost).relativize(file)),
            StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
    startHost(newHost);
    String output = command.join().getOutput();
    System.out.print(output);
    return output;
  }

  private CommandResult replaceHost(String oldHost, String newHost, String... options) {
    return runCommand(
        Stream.concat(
                Stream.of(
                    "cluster",
                    "replace-host",
                    "--directory=" + root.resolve("operator"),
                    "--old",
                    oldHost,
                    "--new",
                    newHost),
                Stream.of(options))
            .toArray());
  }

  private Path getBundle(String host) {
    return ClusterDirectory.getBundleRoot(root.resolve("operator")).resolve(host);
  }

  private ClusterConfig readConfig() {
    return ClusterDirectory.open(root.resolve("operator")).getConfig();
  }
}
