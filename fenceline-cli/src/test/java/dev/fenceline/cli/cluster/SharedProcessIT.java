package dev.fenceline.cli.cluster;

import static dev.fenceline.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fenceline.cli.CommandResult;
import dev.fenceline.cli.ProcessFile;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two groups on seven hosts, so that each host's process has a replica of both. */
class SharedProcessIT {
  private static final List<String> HOSTS =
      IntStream.rangeClosed(11, 17).mapToObj(index -> "127.0.0." + index).toList();

  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path root;
  private final List<Process> unitProcesses = new ArrayList<>();
  private Path bundle;
  private ClusterDirectory directory;
  private Principal first;
  private Principal second;

  @BeforeEach
  void initializeCluster() throws IOException {
    List<String> lines = Stream.concat(HOSTS.stream(), Stream.of("127.0.0.18 ledger")).toList();
    runClusterCommand(
            "init",
            root,
            "--groups=2",
            "--terminals=1",
            "--coordinators=1",
            "--base-port=" + FreePorts.findRange(6),
            "--hosts=" + Files.write(root.resolve("hosts.txt"), lines))
        .getOutput();
    bundle = getBundle(HOSTS.getFirst());
    directory = ClusterDirectory.open(bundle);
    List<Principal> replicas =
        directory.getConfig().getPrincipals(Principal.Role.REPLICA).stream()
            .filter(directory::hasKeys)
            .toList();
    assertThat(replicas).hasSize(2);
    first = replicas.getFirst();
    second = replicas.getLast();
  }

  @AfterEach
  void stopHosts() {
    unitProcesses.forEach(Process::destroyForcibly);
    HOSTS.forEach(host -> runClusterCommand("stop", getBundle(host), "--force").getOutput());
  }

  @Test
  void stopsAndRestartsOneReplicaBesideItsNeighbor() throws Exception {
    startHosts();
    String pid = readReplica(first).get("pid").asText();
    assertThat(readReplica(second).get("pid").asText()).isEqualTo(pid);
    String commandLine = Files.readString(Path.of("/proc", pid, "cmdline"));
    // `cluster start` adds multicore.options on a large host. Either file's sizes are doubled.
    assertThat(commandLine)
        .contains(
            commandLine.contains("multicore.options")
                ? List.of("-Xms8g", "-Xmx8g", "-Xmn2g")
                : List.of("-Xms1280m", "-Xmx1536m", "-Xmn448m"));
    assertThat(directory.getLogFile(first))
        .content()
        .contains(first + " listens on")
        .doesNotContain(second + " listens on");

    assertThat(runClusterCommand("stop", bundle, "--only=" + first).getOutput())
        .contains("Stopped " + first + ". Still running in the shared process: " + second + ".");
    assertOnlySecondRuns(pid);

    runClusterCommand("start", bundle, "--wait-active").getOutput();
    assertThat(readReplica(first).get("pid").asText()).isNotEqualTo(pid);
    assertThat(readReplica(second).get("pid").asText()).isEqualTo(pid);
    assertThat(runClusterCommand("stop", bundle).getOutput()).contains("Stopped 2 processes");

    pid = runClusterCommand("start", bundle, "--json").parseOutput().at("/replicas/1/pid").asText();
    runClusterCommand("start", bundle, "--wait-active").getOutput();
    runClusterCommand("stop", bundle, "--force", "--only=" + first).getOutput();
    assertOnlySecondRuns(pid);
    runClusterCommand("start", bundle, "--wait-active").getOutput();
  }

  /** A JVM has one heap, and cannot tell which replica has filled it. */
  @Test
  void endsBothReplicasAtTheFirstOutOfMemoryError() throws Exception {
    runClusterCommand("start", bundle).getOutput();
    String pid = readReplica(first).get("pid").asText();
    assertThat(readReplica(second).get("pid").asText()).isEqualTo(pid);

    Process jcmd =
        new ProcessBuilder(System.getProperty("java.home") + "/bin/jcmd", pid, "VM.flags").start();

    assertThat(jcmd.inputReader().readAllAsString()).contains("-XX:+ExitOnOutOfMemoryError");
  }

  @Test
  void startsAReplicaWhoseNeighborCannotStart() throws Exception {
    var member = directory.getConfig().getMember(first);
    try (var _ = new ServerSocket(member.port(), 1, InetAddress.getByName(member.host()))) {
      CommandResult result = runClusterCommand("start", bundle);

      assertThat(result.exitCode()).isEqualTo(1);
      assertThat(result.errors()).contains(first + " is not running", "cannot listen on");
    }
    assertThat(runClusterCommand("start", bundle).errors()).contains("Started 1 process");
    assertThat(runClusterCommand("stop", bundle).getOutput()).contains("Stopped 2 processes");
  }

  @Test
  void retiresAndRestoresOneReplicaBesideItsNeighbor() throws Exception {
    startHosts();
    String pid = readReplica(first).get("pid").asText();
    Path backup = root.resolve("backup");
    runCommand("backup", "--directory", bundle, "--group", first.group(), "--output", backup)
        .getOutput();

    runCommand("member", "rotate", first, "--directory", root).getOutput();
    await().atMost(TIMEOUT).until(() -> ProcessFile.findProcess(directory, first).isEmpty());
    // The bundle has no current key of the first replica, which therefore is not this host's.
    assertThat(runClusterCommand("status", bundle, "--json").parseOutput().get("replicas"))
        .hasSize(1);
    assertThat(readReplica(second).get("state").asText()).isEqualTo("ACTIVE");
    assertThat(readReplica(second).get("pid").asText()).isEqualTo(pid);
    assertThat(directory.getLogFile(first)).content().contains(first + " is retired");
    assertThat(directory.getLogFile(second)).content().doesNotContain("stopping");

    runProgram("cp", "-a", root.resolve("members/" + first) + "/.", bundle.toString());
    Files.move(directory.getDataDirectory(first), root.resolve("former-data"));
    runCommand(
            "restore",
            "--directory=" + bundle,
            "--group=" + first.group(),
            "--index=" + first.index(),
            "--input=" + backup)
        .getOutput();
    runClusterCommand("start", bundle, "--wait-active").getOutput();
    assertThat(readReplica(second).get("pid").asText()).isEqualTo(pid);
  }

  @Test
  void containsAStorageFailureOfOneReplica() throws Exception {
    startHosts();
    String pid = readReplica(first).get("pid").asText();

    // The graceful stop flushes the state, which needs a new file in the missing directory.
    Path data = directory.getDataDirectory(first);
    Files.move(data, root.resolve("unmounted"));
    runClusterCommand("stop", bundle, "--only=" + first).getOutput();

    assertThat(directory.getLogFile(first)).content().contains("after a storage failure");
    assertOnlySecondRuns(pid);
    Files.move(root.resolve("unmounted"), data);
    runClusterCommand("start", bundle, "--wait-active").getOutput();
  }

  @Test
  void stopsAndRestartsAReplicaThroughTheCommandOfItsUnit() throws Exception {
    Path wants = Files.createDirectory(root.resolve("wants"));
    for (Principal replica : List.of(first, second)) {
      Files.createSymbolicLink(
          wants.resolve("fenceline-replica@" + getInstance(replica) + ".service"), root);
    }
    Path sharedLog = root.resolve("shared.log");
    assertThat(startUnit(sharedLog, "share", wants.toString()).waitFor()).isZero();
    waitForText(sharedLog, "(?m)^" + first + " .* listens on");
    waitForText(sharedLog, "(?m)^" + second + " .* listens on");
    long pid = readReplica(second).get("pid").asLong();
    Process firstUnit = startWaitingUnit(first);
    Process secondUnit = startWaitingUnit(second);

    firstUnit.destroy();
    assertThat(firstUnit.waitFor()).isZero();
    assertThat(readReplica(first).get("pid").isNull()).isTrue();
    assertThat(readReplica(second).get("pid").asLong()).isEqualTo(pid);

    ProcessHandle.of(pid).orElseThrow().destroyForcibly();
    await()
        .atMost(TIMEOUT)
        .until(() -> readReplica(second).get("pid").asLong() == secondUnit.pid());
  }

  @Test
  void endsTheCommandOfAUnitWhenItsReplicaIsStopped() throws Exception {
    runClusterCommand("start", bundle).getOutput();
    List<Process> units = List.of(startWaitingUnit(first), startWaitingUnit(second));

    assertThat(runClusterCommand("stop", bundle).getOutput()).contains("Stopped 1 process.");

    for (Process unit : units) {
      assertThat(unit.waitFor(TIMEOUT)).isTrue();
      assertThat(unit.exitValue()).isZero();
    }
  }

  @Test
  void startsSeparateProcessesOnRequest() {
    JsonNode status =
        runClusterCommand("start", bundle, "--replicas-per-process=1", "--json").parseOutput();

    assertThat(status.get("replicas").findValuesAsText("pid")).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void refusesTwoReplicasOfOneGroup() {
    CommandResult result =
        runCommand("replica", "--directory", root, "--members=replica-1-0,replica-1-4");

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.errors()).contains("two replicas of group 1");
  }

  private Process startWaitingUnit(Principal replica) throws IOException {
    Path log = root.resolve(replica + "-unit.log");
    Process unit = startUnit(log, "own", getInstance(replica));
    waitForText(log, "runs in a shared process");
    return unit;
  }

  private Process startUnit(Path log, String mode, String argument) throws IOException {
    var builder =
        new ProcessBuilder("../deploy/run-replicas", mode, bundle.toString(), argument)
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    builder.environment().put("FENCELINE_NO_BUILD", "1");
    unitProcesses.add(builder.start());
    return unitProcesses.getLast();
  }

  private static String getInstance(Principal replica) {
    return replica.group() + "-" + replica.index();
  }

  private static void waitForText(Path file, String pattern) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(file).content().containsPattern(pattern));
  }

  private static void runProgram(String... command) throws Exception {
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
  }

  private void startHosts() {
    HOSTS.parallelStream().forEach(host -> runClusterCommand("start", getBundle(host)).getOutput());
    HOSTS.forEach(host -> runClusterCommand("start", getBundle(host), "--wait-active").getOutput());
  }

  private void assertOnlySecondRuns(String pid) {
    assertThat(readReplica(first).get("state").asText()).isEqualTo("DOWN");
    assertThat(readReplica(first).get("pid").isNull()).isTrue();
    assertThat(readReplica(second).get("state").asText()).isEqualTo("ACTIVE");
    assertThat(readReplica(second).get("pid").asText()).isEqualTo(pid);
  }

  private JsonNode readReplica(Principal replica) {
    return runClusterCommand("status", bundle, "--json")
        .parseOutput()
        .get("replicas")
        .valueStream()
        .filter(entry -> entry.get("group").asInt() == replica.group())
        .findFirst()
        .orElseThrow();
  }

  private Path getBundle(String host) {
    return ClusterDirectory.getBundleRoot(root).resolve(host);
  }

  private static CommandResult runClusterCommand(String command, Path path, String... options) {
    List<Object> arguments = new ArrayList<>(List.of("cluster", command, "--directory", path));
    arguments.addAll(List.of(options));
    return runCommand(arguments.toArray());
  }
}
