package dev.fenceline.cli.replica;

import static dev.fenceline.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.cli.CommandResult;
import dev.fenceline.cli.cluster.FreePorts;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.wire.ReplicaStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Unpacks a stored cluster of 2 groups onto free ports. */
abstract class ReleasedDataTestBase {
  private static final Pattern PORT = Pattern.compile("(?<=port\":)[0-9]+");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  ClusterDirectory directory;

  void unpackDataSet(String archiveName) throws IOException, InterruptedException {
    Process tar =
        new ProcessBuilder("tar", "-xf", "src/test/releases/" + archiveName, "-C", root.toString())
            .start();
    assertThat(tar.waitFor()).isZero();
    Path clusterRoot = root.resolve("cluster");
    int portOffset =
        FreePorts.findRange(new ClusterLayout.Size(2, 1, 2, 1).getLocalPortCount())
            - ClusterDirectory.open(clusterRoot)
                .getConfig()
                .getMember(Principal.ofReplica(0, 0))
                .port();
    Path file = ClusterDirectory.getClusterFile(clusterRoot);
    Files.writeString(
        file,
        PORT.matcher(Files.readString(file))
            .replaceAll(port -> Integer.toString(Integer.parseInt(port.group()) + portOffset)));
    directory = ClusterDirectory.open(clusterRoot);
  }

  void finalizeUpgrade() {
    assertThat(runOnCluster("cluster", "finalize-upgrade", "--version=5").getOutput())
        .contains("switch to protocol version 5");
    try (FencelineClient client = openClient()) {
      assertThat(client.getProtocolVersion()).isEqualTo(5);
    }
  }

  FencelineClient openClient() {
    return FencelineClient.open(
        directory.getRoot(),
        Principal.ofCoordinator(0),
        ClientOptions.DEFAULTS.withTimeout(CommitLoad.TIMEOUT));
  }

  CommandResult runOnCluster(Object... arguments) {
    return runCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--directory", directory.getRoot()))
            .toArray());
  }

  static int countReservations(LocalCluster cluster) {
    return cluster.getStatus().stream()
        .flatMap(report -> report.status().stream())
        .mapToInt(ReplicaStatus::getReservationCount)
        .sum();
  }
}
