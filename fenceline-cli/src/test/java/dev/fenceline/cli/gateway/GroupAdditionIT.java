package dev.fenceline.cli.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fenceline.cli.CommandResult;
import dev.fenceline.cli.cluster.FreePorts;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.client.Branch;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Adds a group to a cluster of real processes, none of which restarts. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GroupAdditionIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  @Test
  void servesANewTerminalFromTheAddedGroupAndRestoresAnEarlierBackup() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.initialize(root, 1, 1, 2, Map.of(Setting.MIN_FREE_DISK_BYTES, 0L))) {
      cluster.start();
      GatewayCaller gateway =
          GatewayCaller.fromStatus(runCommand("cluster status --json").parseOutput());
      try (FencelineClient client = FencelineClient.open(root, 1);
          Stream<String> events = gateway.openStream("/v1/effects?prefix=T0")) {
        commitLines(client, "early", "T01/bank");
        runCommand("backup --group 0 --output " + root.resolve("backup")).getOutput();
        Iterator<String> lines = events.iterator();
        String earlyCursor = findLine(lines, "id: ").substring("id: ".length());
        JsonNode earlyPage = gateway.getJson("/v1/resources?limit=1");

        assertThat(runCommand("group add").getOutput()).contains("Added group 1.");
        runCommand("cluster start --wait-active").getOutput();
        runCommand("terminal add T02 --groups 1 --grant 0,1").getOutput();
        commitLines(client, "late", "T02/bank", "T01/bank");

        assertThat(findLine(lines, "T02/bank/account")).contains("late");
        try (Stream<String> resumed =
            gateway.openStream("/v1/effects?prefix=T0&cursor=" + earlyCursor)) {
          assertThat(findLine(resumed.iterator(), "T02/bank/account")).contains("late");
        }
        try (Stream<String> resumed =
            gateway.openStream("/v1/effects?cursor=" + earlyPage.get("cursor").asText())) {
          assertThat(findLine(resumed.iterator(), "T01/bank/account")).contains("late");
        }
        assertThat(gateway.getJson("/v1/resources").findValuesAsText("balance"))
            .containsExactly("2", "1");
        assertThat(runCommand("zone list --seconds 1").getOutput())
            .containsPattern("T01/bank +0 +0.0 +1 +[0-9]+\\RT02/bank +1 +0.0 +1 +[0-9]+");
        await().until(() -> runCommand("cluster health").exitCode() == 0);
        await().until(() -> gateway.getJson("/v1/status").get("groups").size() == 2);

        assertThat(commitLines(client, "added", "T02/bank").commitTimestamp() % 2).isOne();

        restoreFirstGroup(cluster);
        commitLines(client, "restored", "T01/bank", "T02/bank");
        assertThat(client.readResource("T01/bank/account").join().balance()).isEqualTo(3);
        // Any voter can issue the timestamp of a commit that spans groups.
        for (int index = 0; index < 8; index++) {
          assertThat(commitLines(client, "single-" + index, "T01/bank").commitTimestamp() % 2)
              .isZero();
          assertThat(commitLines(client, "single-" + index, "T02/bank").commitTimestamp() % 2)
              .isOne();
        }
      } finally {
        runCommand("cluster stop").getOutput();
      }
    }
  }

  @Test
  void writesABundleForEachHost() throws Exception {
    int basePort = FreePorts.findRange(6);
    runCommand(
            "cluster init --groups 1 --terminals 1 --coordinators 1 --set min_free_disk_bytes=0 --base-port %d --hosts %s"
                .formatted(basePort, writeHostList(2)))
        .getOutput();
    try {
      runOnHosts("start");
      runCommand("group add --hosts " + writeHostList(6)).getOutput();
      for (Path bundle : DurableFiles.listFiles(root.resolve("groups/1"))) {
        Path host = root.resolve("hosts").resolve(bundle.getFileName());
        assertThat(
                new ProcessBuilder("cp", "-aT", bundle.toString(), host.toString())
                    .start()
                    .waitFor())
            .isZero();
      }
      runOnHosts("start");
      runOnHosts("start --wait-active");
      runCommand("terminal add T02 --groups 1 --grant 0").getOutput();
      try (FencelineClient client = FencelineClient.open(root.resolve("hosts/localhost"), 0)) {
        commitLines(client, "late", "T02/bank", "T01/bank");
      }
      await().until(() -> runCommand("cluster health").exitCode() == 0);
    } finally {
      runOnHosts("stop");
    }
  }

  private Path writeHostList(int firstAddress) throws IOException {
    return Files.write(
        root.resolve("hosts.txt"),
        IntStream.range(firstAddress, firstAddress + Quorums.GROUP_SIZE)
            .mapToObj(index -> "127.0.0." + index)
            .toList());
  }

  private void runOnHosts(String action) throws IOException {
    DurableFiles.listFiles(root.resolve("hosts")).parallelStream()
        .forEach(
            host ->
                CommandResult.runCommand(
                        (Object[]) ("cluster " + action + " --directory " + host).split(" "))
                    .getOutput());
  }

  private void restoreFirstGroup(LocalCluster cluster) throws Exception {
    List<Principal> replicas =
        cluster.getDirectory().getConfig().getPrincipals(Principal.Role.REPLICA);
    cluster.kill(replicas);
    for (Principal replica : replicas) {
      DurableFiles.deleteRecursively(cluster.getDirectory().getDataDirectory(replica));
    }
    Path backup = root.resolve("backup");
    JsonNode manifest = Json.parseValue(Files.readAllBytes(backup.resolve("backup.json")));
    String loss = " --accept-loss-after " + manifest.get("certified_sequence");
    runCommand("restore --group 0 --restart-group --input " + backup + loss).getOutput();
    runCommand("cluster start").getOutput();
    runCommand("group accept-restore --group 0").getOutput();
  }

  private static Outcome.Committed commitLines(
      FencelineClient client, String name, String... zones) {
    Branch branch =
        new Branch(
            Arrays.stream(zones)
                .<Effect>map(zone -> new Effect.PostLedgerLine(zone + "/account", 1, 0, name))
                .toList());
    return (Outcome.Committed)
        client.commit(client.createDecisionId(zones[0], name), List.of(branch)).join();
  }

  private static String findLine(Iterator<String> lines, String text) {
    return Stream.generate(lines::next)
        .filter(line -> line.contains(text))
        .findFirst()
        .orElseThrow();
  }

  private CommandResult runCommand(String command) {
    return CommandResult.runCommand((Object[]) (command + " --directory " + root).split(" "));
  }
}
