package dev.fenceline.cli.ledger;

import static dev.fenceline.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.cli.CommandResult;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ShardStatusIT {
  @Test
  void reportsEachGroupThatRefusesTheRequest(@TempDir Path root) throws Exception {
    runCommand(
            "cluster",
            "init",
            "--directory",
            root,
            "--groups=2",
            "--terminals=8",
            "--coordinators=1",
            "--consumers=1",
            "--grant=0=T01",
            "--base-port=0")
        .getOutput();
    try (var cluster = new LocalCluster(ClusterDirectory.open(root))) {
      cluster.start(List.of(Principal.ofConsumer(0)));

      CommandResult result =
          runCommand("external", "status", "--directory", root, "--coordinator=0");

      assertThat(result.exitCode()).isOne();
      assertThat(result.errors()).contains("request in group=0", "request in group=1");
    }
  }

  @Test
  void reportsTheGroupsAfterAShardThatIsDown(@TempDir Path root) throws Exception {
    runCommand(
            "cluster",
            "init",
            "--directory",
            root,
            "--groups=2",
            "--terminals=1",
            "--coordinators=1",
            "--consumers=2",
            "--base-port=0")
        .getOutput();
    try (var cluster = new LocalCluster(ClusterDirectory.open(root))) {
      cluster.start(List.of(Principal.ofConsumer(1)));

      CommandResult result = runCommand("external", "status", "--directory", root);

      assertThat(result.exitCode()).isOne();
      assertThat(result.output()).startsWith("{\"group\":1,");
      assertThat(result.errors()).contains("group=0", "consumer-0 did not answer");
    }
  }
}
