package dev.fenceline.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.Principal;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The exit codes of a replica that has not finished its start. */
class ReplicaExitCodeIT {
  private static final Principal REPLICA = Principal.ofReplica(0, 0);

  @TempDir Path root;

  @Test
  void exitsWith0AfterSigtermAndWith1AfterAFailure() throws Exception {
    List<Process> processes = new ArrayList<>();
    try (LocalCluster cluster = LocalCluster.initialize(root, 1, 1, 1, Map.of())) {
      ProcessLauncher launcher = new ProcessLauncher(cluster.getDirectory(), false);
      // The start waits for this peer's membership changes.
      try (ServerSocket silentPeer = listenAs(cluster, Principal.ofReplica(0, 1))) {
        silentPeer.setSoTimeout(120_000);
        processes.add(launcher.startProcess(REPLICA, launcher.getArguments(REPLICA)));
        try (var _ = silentPeer.accept()) {
          processes.getLast().destroy();
          assertThat(waitForExitCode(processes.getLast())).isZero();
        }
      }
      try (var _ = listenAs(cluster, REPLICA)) {
        processes.add(launcher.startProcess(REPLICA, launcher.getArguments(REPLICA)));
        assertThat(waitForExitCode(processes.getLast())).isEqualTo(1);
      }
    } finally {
      processes.forEach(Process::destroyForcibly);
    }
  }

  private static ServerSocket listenAs(LocalCluster cluster, Principal member) throws IOException {
    var entry = cluster.getDirectory().getConfig().getMember(member);
    return new ServerSocket(entry.port(), 1, InetAddress.getByName(entry.host()));
  }

  private static int waitForExitCode(Process process) throws InterruptedException {
    assertThat(process.waitFor(2, TimeUnit.MINUTES)).isTrue();
    return process.exitValue();
  }
}
