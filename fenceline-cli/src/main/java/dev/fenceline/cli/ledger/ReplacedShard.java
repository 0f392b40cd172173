package dev.fenceline.cli.ledger;

import dev.fenceline.admin.audit.ReplicaProbe;
import dev.fenceline.ledger.LedgerDirectory;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.transport.NettyNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;

/**
 * Recovers a ledger shard at its first start on a replacement host. Only a marker of {@code cluster
 * replace-host} allows that, so an unmounted volume is never taken for a lost one.
 */
public final class ReplacedShard {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration QUORUM_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplacedShard.class);

  private ReplacedShard() {}

  public static void writeMarker(ClusterDirectory bundle, Principal shard) throws IOException {
    DurableFiles.createDirectories(bundle.getDataRoot());
    DurableFiles.replaceFile(getMarker(bundle, shard), new byte[0]);
  }

  /**
   * Recovers each group without a journal, and deletes the marker. A failed call can be repeated.
   */
  static void recoverIfMarked(ClusterDirectory directory, Principal shard)
      throws IOException, InterruptedException {
    Path marker = getMarker(directory, shard);
    if (!Files.exists(marker)) {
      return;
    }
    var ledgerDirectory = new LedgerDirectory(directory, shard);
    for (int group : directory.getConfig().getMember(shard).consumedGroups()) {
      if (ledgerDirectory.hasJournal(group)) {
        continue;
      }
      List<String> arguments =
          new ArrayList<>(
              List.of(
                  "--directory=" + directory.getRoot(),
                  "--data-root=" + directory.getDataRoot(),
                  "--index=" + shard.index(),
                  "--group=" + group));
      if (isPruned(directory, shard, group)) {
        var copy =
            CommandLine.populateCommand(new CopyStateCommand(), arguments.toArray(String[]::new));
        copy.options.isUnattended = true;
        copy.call();
      } else {
        arguments.add("--commands=skip");
        var recovery =
            CommandLine.populateCommand(new RecoverCommand(), arguments.toArray(String[]::new));
        recovery.options.isUnattended = true;
        recovery.call();
      }
    }
    Files.delete(marker);
    DurableFiles.syncFile(Objects.requireNonNull(marker.getParent()));
  }

  /** Waits until enough replicas agree, since hosts start in any order. */
  private static boolean isPruned(ClusterDirectory directory, Principal shard, int group)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + QUORUM_TIMEOUT.toNanos();
    try (var node = new NettyNode(directory, shard)) {
      ReplicaProbe probe = node.start(environment -> new ReplicaProbe(environment, PROBE_TIMEOUT));
      while (true) {
        List<CompletableFuture<Optional<Boolean>>> replies =
            IntStream.range(0, Quorums.GROUP_SIZE)
                .mapToObj(index -> probe.readIsPruned(Principal.ofReplica(group, index)))
                .toList();
        List<Boolean> answers = replies.stream().flatMap(reply -> reply.join().stream()).toList();
        if (Collections.frequency(answers, true) >= Quorums.WEAK_QUORUM) {
          return true;
        }
        if (Collections.frequency(answers, false) >= Quorums.QUORUM) {
          // The replicas have sent their membership changes before their answers.
          return Restores.mayHaveImportedState(
              node.getEnvironment().membership().getConfig().log().listRestores(group));
        }
        String problem =
            "only %d replicas of group=%d have told whether its first block is pruned"
                .formatted(answers.size(), group);
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IOException(problem + "; start the shard again once the group has a quorum");
        }
        LOGGER.warn("Waiting: {}", problem);
        Thread.sleep(RETRY_INTERVAL);
      }
    }
  }

  /** {@code install-host} moves the marker to the data volume, and links the bundle to it. */
  private static Path getMarker(ClusterDirectory directory, Principal shard) {
    return ClusterDirectory.ofConfig(directory.getRoot(), directory.getConfig())
        .getDataRoot()
        .resolve(shard + ".replaced");
  }
}
