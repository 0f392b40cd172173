package dev.fenceline.cli.cluster;

import static dev.fenceline.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpServer;
import dev.fenceline.cli.CommandResult;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the operator's commands conclude while no replica reports its status. */
class StoppedClusterTest {
  private static final Principal SHARD = Principal.ofConsumer(0);

  @TempDir Path root;

  @BeforeEach
  void initializeCluster() throws IOException {
    List<String> lines =
        Stream.concat(
                IntStream.range(0, 7).mapToObj(index -> "127.0.0.1" + index),
                Stream.of("127.0.0.21 ledger", "127.0.0.22 ledger", "127.0.0.23 coordinator"))
            .toList();
    runCommand(
            "cluster",
            "init",
            "--directory",
            root,
            "--groups=1",
            "--terminals=1",
            "--coordinators=1",
            "--hosts",
            Files.write(root.resolve("hosts.txt"), lines),
            "--base-port=" + FreePorts.findRange(4))
        .getOutput();
  }

  @Test
  void reportsNoUrlForAGatewayThatDoesNotRun() {
    assertThat(runCommand("cluster", "status", "--directory", root, "--json").output())
        .containsPattern("\"gateway_url\" ?: null")
        .contains("coordinator-0");
  }

  @Test
  void namesTheHostsForABackupInTheOperatorsDirectory() {
    CommandResult result =
        runCommand("backup", "--directory", root, "--group=0", "--output", root.resolve("backup"));

    assertThat(result.exitCode()).isOne();
    assertThat(result.errors())
        .contains("holds no data of group 0", "127.0.0.10")
        .doesNotContain("manifest");
  }

  @Test
  void refusesTheRestartOfAShardWhoseStandbyIsDown() {
    CommandResult result = runCommand("cluster", "prepare-restart", "--directory", root, SHARD);

    assertThat(result.exitCode()).isOne();
    assertThat(result.output()).contains("group 0 would have no healthy ledger shard");
  }

  @Test
  @ExpectedToFail(
      value = "--keep-keys also keeps keys that no restore needs",
      withExceptions = AssertionError.class)
  void retiresTheKeyOfAGatewayThatMovesWithoutAQuorum() {
    ByteString key =
        ClusterDirectory.open(root).getConfig().getPublicKey(Principal.ofCoordinator(0));

    CommandResult result =
        runCommand(
            "cluster",
            "replace-host",
            "--directory",
            root,
            "--keep-keys",
            "--old=127.0.0.23",
            "--new=127.0.0.24");

    if (result.exitCode() != 0) {
      throw new IllegalStateException(result.errors());
    }
    assertThat(ClusterDirectory.open(root).getConfig().log().isRetired(key)).isTrue();
  }

  /** Release 0.2.0 does not answer a request for {@code peer_versions} either. */
  @Test
  void asksAReplacedShardItselfUnderVersion3() throws Exception {
    ClusterDirectory directory = ClusterDirectory.open(root);
    ClusterConfig config = directory.getConfig().withInitialProtocolVersion(ProtocolVersion.V3);
    ClusterConfig.Member shard = config.getMember(SHARD);
    var server = HttpServer.create(new InetSocketAddress(shard.host(), shard.metricsPort()), 0);
    server.createContext("/readyz", exchange -> exchange.sendResponseHeaders(200, -1));
    server.start();
    var replacement =
        new HostReplacement(
            "old", shard.host(), "", false, 0, List.of(SHARD, Principal.ofCoordinator(0)));
    var output = new StringWriter();

    try (var monitor = new RebuildMonitor(directory.withConfig(config), replacement)) {
      monitor.waitUntilReady(new PrintWriter(output), Duration.ofSeconds(30));
    } finally {
      server.stop(0);
    }

    assertThat(output.toString()).contains("consumer-0: ready").doesNotContain("coordinator-0");
  }
}
