package dev.fenceline.cli.cluster;

import static dev.fenceline.cli.CommandResult.runCommand;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fenceline.cli.CommandResult;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterCommandIT {
  @TempDir Path root;
  private final List<Path> startedDirectories = new ArrayList<>();

  @AfterEach
  void stopClusters() {
    startedDirectories.forEach(
        directory -> runClusterCommand("stop", directory, "--force").getOutput());
  }

  @Test
  void startsOnlyWhatIsNotRunning() throws Exception {
    initializeCluster("--base-port=0");
    assertThat(startCluster(root, "--dry-run").getOutput().lines())
        .hasSize(9)
        .contains("replica-0-6", "consumer-0", "coordinator-0");
    JsonNode started = startCluster(root, "--json").parseOutput();
    assertThat(started.get("replicas").findValuesAsText("state")).hasSize(7).containsOnly("ACTIVE");
    assertThat(started.findValuesAsText("pid")).hasSizeGreaterThan(7);
    for (String pid : started.findValuesAsText("pid")) {
      assertThat(Files.readString(Path.of("/proc", pid, "cmdline")))
          .contains("fenceline-protocol")
          .doesNotContain("testkit");
    }

    checkProbeBesideIdleConnections(Principal.ofReplica(0, 1), "/livez");
    checkProbeBesideIdleConnections(Principal.ofConsumer(0), "/metrics");
    checkConnectionBurst(started.at("/replicas/1"));
    checkConnectionBurst(started.at("/ledgers/0"));

    runClusterCommand("stop", root, "--force", "--only=replica-0-3").getOutput();
    JsonNode degraded = runClusterCommand("status", root, "--json").parseOutput();
    assertThat(degraded.at("/replicas/3/state").asText()).isEqualTo("DOWN");
    assertThat(List.of("pid", "epoch", "is_leader", "committed_sequence"))
        .allMatch(field -> degraded.at("/replicas/3/" + field).isNull());

    JsonNode restarted = startCluster(root, "--json").parseOutput();
    assertThat(restarted.at("/replicas/3/state").asText()).isEqualTo("ACTIVE");
    assertThat(restarted.at("/replicas/2/pid")).isEqualTo(started.at("/replicas/2/pid"));
    assertThat(runClusterCommand("stop", root).getOutput()).contains("Stopped 9 processes");
    assertThat(runClusterCommand("status", root, "--json").parseOutput().findValuesAsText("state"))
        .containsOnly("DOWN");
  }

  @Test
  void startsEachHostFromItsBundle() throws IOException {
    List<String> hosts =
        List.of(
            "127.0.0.11",
            "127.0.0.12",
            "127.0.0.13",
            "127.0.0.14",
            "127.0.0.15",
            "127.0.0.16",
            "127.0.0.17");
    initializeCluster(
        "--base-port=" + FreePorts.findRange(5),
        "--hosts=" + Files.write(root.resolve("hosts.txt"), hosts));
    assertThat(runClusterCommand("start", root).exitCode()).isEqualTo(2);

    for (String host : hosts) {
      assertThat(
              startCluster(root.resolve("hosts").resolve(host), "--json")
                  .parseOutput()
                  .get("replicas"))
          .hasSize(1);
    }
    for (Path bundle : List.copyOf(startedDirectories)) {
      runClusterCommand("start", bundle, "--wait-active").getOutput();
    }

    assertThat(runClusterCommand("status", root, "--json").parseOutput().findValuesAsText("state"))
        .hasSize(7)
        .containsOnly("ACTIVE");
    assertThat(
            runCommand(
                    "decision",
                    "abort",
                    "--directory",
                    root.resolve("hosts/localhost"),
                    "--home=T01/quay-1",
                    "--name=call")
                .getOutput())
        .contains("ABORTED");
  }

  @ParameterizedTest
  @ValueSource(strings = {"replica-0-1", "consumer-0", "coordinator-0"})
  void reportsAPortThatIsInUse(String name) throws IOException {
    initializeCluster("--base-port=0");
    int port = ClusterDirectory.open(root).getConfig().getMember(Principal.parseName(name)).port();
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      CommandResult result = startCluster(root, "--only=" + name);

      assertThat(result.exitCode()).isEqualTo(1);
      assertThat(result.errors()).contains(name + " is not running", "cannot listen on");
    }
  }

  @Test
  void neverSignalsARecycledPid() throws IOException {
    initializeCluster("--base-port=0");
    Process unrelated = new ProcessBuilder("cat").start();
    try {
      Files.writeString(root.resolve("data/replica-0-0.pid"), unrelated.pid() + "\n");

      assertThat(runClusterCommand("stop", root, "--force").getOutput())
          .contains("Stopped 0 processes");
      assertThat(unrelated.isAlive()).isTrue();
    } finally {
      unrelated.destroy();
    }
  }

  /** The idle connections must still be open after the probe, so it did not wait for a timeout. */
  private void checkProbeBesideIdleConnections(Principal member, String path) throws IOException {
    int port = ClusterDirectory.open(root).getConfig().getMember(member).metricsPort();
    try (Socket first = startRequest(port, path)) {
      assertThat(finishRequest(first)).startsWith("HTTP/1.1 200");
    }
    List<Socket> sockets = new ArrayList<>();
    for (int count = 0; count < 30; count++) {
      sockets.add(startRequest(port, path));
    }
    for (Socket socket : List.of(sockets.getLast(), sockets.getFirst())) {
      assertThat(finishRequest(socket)).startsWith("HTTP/1.1 200");
    }
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  /** While the process does not run, only the listen backlog can complete a connection. */
  private static void checkConnectionBurst(JsonNode member) throws Exception {
    var address =
        new InetSocketAddress(InetAddress.getLoopbackAddress(), member.get("metrics_port").asInt());
    sendSignal(member, "STOP");
    try {
      for (int count = 0; count < 30; count++) {
        try (var socket = new Socket()) {
          socket.connect(address, 10_000);
        }
      }
    } finally {
      sendSignal(member, "CONT");
    }
  }

  private static void sendSignal(JsonNode member, String signal) throws Exception {
    String command = "kill -" + signal + " " + member.get("pid");
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }

  private static Socket startRequest(int port, String path) throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.getOutputStream().write(("GET " + path + " HTTP/1.0\r\n").getBytes(US_ASCII));
    return socket;
  }

  private static String finishRequest(Socket socket) throws IOException {
    socket.getOutputStream().write("\r\n".getBytes(US_ASCII));
    return new String(socket.getInputStream().readAllBytes(), US_ASCII);
  }

  private void initializeCluster(String... options) {
    List<String> arguments =
        new ArrayList<>(List.of("--groups=1", "--terminals=1", "--coordinators=1"));
    arguments.addAll(List.of(options));
    runClusterCommand("init", root, arguments.toArray(String[]::new)).getOutput();
  }

  private CommandResult startCluster(Path directory, String option) {
    startedDirectories.add(directory);
    return runClusterCommand("start", directory, option);
  }

  private static CommandResult runClusterCommand(
      String command, Path directory, String... options) {
    List<Object> arguments = new ArrayList<>(List.of("cluster", command, "--directory", directory));
    arguments.addAll(List.of(options));
    return runCommand(arguments.toArray());
  }
}
