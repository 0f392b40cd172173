package dev.fenceline.cli.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.fenceline.cli.CommandResult;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.client.Branch;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class LateGrantIT {
  private static final String ACCOUNT = "T02/bank/account";

  @TempDir Path root;
  private int commitCount;

  @Test
  void continuesAStreamInAGrantedGroupThatHasPrunedBlocks() throws Exception {
    Map<Setting, Long> settings =
        Map.of(
            Setting.MIN_FREE_DISK_BYTES, 0L,
            Setting.RETENTION_SECONDS, 30L,
            Setting.DATE_GRANULARITY_SECONDS, 1L);
    try (LocalCluster cluster = LocalCluster.initialize(root, 1, 1, 2, settings)) {
      cluster.start();
      try {
        runCommand("member edit coordinator-0 --terminals T01");
        runCommand("group add");
        runCommand("cluster start");
        runCommand("terminal add T02 --groups 1 --grant 1");
        checkStream(
            GatewayCaller.fromStatus(
                CommandResult.runCommand("cluster", "status", "--json", "--directory", root)
                    .parseOutput()));
      } finally {
        runCommand("cluster stop");
      }
    }
  }

  private void checkStream(GatewayCaller gateway) throws Exception {
    try (FencelineClient client = FencelineClient.open(root, 1);
        Stream<String> events = gateway.openStream("/v1/effects?prefix=")) {
      await()
          .atMost(Duration.ofMinutes(4))
          .until(
              () -> {
                commitLine(client, "filler");
                return client.readHistory(ACCOUNT, 1, 1).join().isPruned();
              });

      runCommand("member edit coordinator-0 --terminals T01,T02");
      commitLine(client, "granted");

      assertThat(events.filter(line -> line.matches(".*(granted|\"code\").*")).findFirst())
          .hasValueSatisfying(line -> assertThat(line).contains(ACCOUNT));
    }
  }

  private void commitLine(FencelineClient client, String memo) {
    Branch branch = Branch.of(new Effect.PostLedgerLine(ACCOUNT, 1, 0, memo));
    client
        .commit(client.createDecisionId("T02/bank", "line-" + commitCount++), List.of(branch))
        .join();
  }

  private void runCommand(String command) {
    CommandResult.runCommand((Object[]) (command + " --directory " + root).split(" ")).getOutput();
  }
}
