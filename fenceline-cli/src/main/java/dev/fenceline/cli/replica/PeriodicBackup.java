package dev.fenceline.cli.replica;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.server.storage.backup.BackupSeries;
import dev.fenceline.server.storage.backup.LastBackup;
import dev.fenceline.transport.NettyNode;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The form of {@code backup} that a timer runs. */
final class PeriodicBackup {
  private static final Duration READINESS_TIMEOUT = Duration.ofSeconds(10);

  @Option(
      names = "--repository",
      required = true,
      paramLabel = "PATH",
      description =
          "Add an incremental backup of the first ready replica to PATH/replica-G-I, and delete the oldest ones there.")
  Path repository = Path.of("");

  @Option(
      names = "--keep",
      paramLabel = "N",
      description = "The number of backups that remain in the repository. Default: 8.")
  int keepCount = 8;

  void addBackup(
      ClusterDirectory directory,
      List<Principal> replicas,
      Duration commitTimeout,
      PrintWriter output)
      throws IOException, InterruptedException {
    Principal source = selectReadyReplica(directory.getConfig(), replicas);
    Path dataPath = directory.getDataDirectory(source);
    BackupSeries.Result result =
        new BackupSeries(repository, directory.getConfig().clusterId(), source)
            .addBackup(dataPath, commitTimeout, keepCount);
    LastBackup.recordBackup(dataPath, result.directory());
    output.println(BackupCommand.formatResult(source, result.directory(), result.manifest()));
    result.deleted().forEach(path -> output.println("Deleted " + path));
  }

  /** Copies of a stopped or isolated replica would look fresh, and replace the useful backups. */
  private static Principal selectReadyReplica(ClusterConfig config, List<Principal> replicas)
      throws IOException, InterruptedException {
    List<String> causes = new ArrayList<>();
    try (HttpClient client = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
      for (Principal replica : replicas) {
        try {
          checkReadiness(client, config.getMember(replica));
          return replica;
        } catch (IOException exception) {
          causes.add(replica + ": " + exception.getMessage());
        }
      }
    }
    throw new IOException(
        "no selected replica is ready, so the repository is unchanged; --output copies a stopped one. "
            + String.join("; ", causes));
  }

  private static void checkReadiness(HttpClient client, ClusterConfig.Member member)
      throws IOException, InterruptedException {
    if (member.metricsPort() == 0) {
      throw new IOException("it has no metrics_port");
    }
    InetAddress address =
        NettyNode.getListenAddress(member.host(), member.metricsPort()).getAddress();
    var local =
        new InetSocketAddress(
            address.isAnyLocalAddress() ? InetAddress.getLoopbackAddress() : address,
            member.metricsPort());
    URI uri = URI.create("http://" + NetUtil.toSocketAddressString(local) + "/readyz");
    HttpResponse<String> response;
    try {
      response =
          client.send(
              HttpRequest.newBuilder(uri).timeout(READINESS_TIMEOUT).build(),
              HttpResponse.BodyHandlers.ofString());
    } catch (IOException exception) {
      throw new IOException(uri + " does not answer", exception);
    }
    if (response.statusCode() != 200) {
      throw new IOException(response.body().strip());
    }
  }
}
