package dev.fenceline.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.ledger.LedgerDirectory;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.server.storage.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterInitializerTest {
  @Test
  void keepsANewDataDirectoryThroughAFailedMove(@TempDir Path root, @TempDir Path disk)
      throws IOException {
    Path dataRoot = disk.resolve("data");
    var generator = new ClusterGenerator(ClusterLayout.createLocal(1, 1, 1, 1, 7000), Map.of());
    ClusterDirectory directory =
        ClusterInitializer.writeLocalCluster(root, generator).withDataRoot(dataRoot);
    Principal replica = Principal.ofReplica(0, 0);
    List<Principal> members = List.of(replica, Principal.ofConsumer(0));
    Files.createFile(dataRoot);
    assertThatThrownBy(() -> ClusterInitializer.moveUnusedData(directory, members))
        .hasMessageContaining(dataRoot.toString());

    Files.delete(dataRoot);
    ClusterInitializer.moveUnusedData(directory, members);

    try (DataDirectory data =
        DataDirectory.open(
            directory.getDataDirectory(replica), directory.getConfig().clusterId(), replica)) {
      assertThat(data.isNew()).isTrue();
    }
    assertThat(new LedgerDirectory(directory, Principal.ofConsumer(0)).isUnused()).isTrue();
    assertThat(root.resolve("data")).isDirectoryNotContaining("glob:**/replica-0-0*");
  }
}
