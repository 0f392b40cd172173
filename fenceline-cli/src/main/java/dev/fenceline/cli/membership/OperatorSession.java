package dev.fenceline.cli.membership;

import dev.fenceline.cli.cluster.GroupStatuses;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.internal.NettyClients;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterFileReader;
import dev.fenceline.protocol.config.MemberSecrets;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.transport.NettyNode;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Signs membership changes in the operator's directory, and passes them to the running cluster. */
final class OperatorSession implements AutoCloseable {
  private static final Duration SUCCESSOR_POLL_DELAY = Duration.ofSeconds(2);

  private final Duration timeout;
  private final FileChannel lockChannel;
  private ClusterDirectory directory;
  private NettyNode node;
  private FencelineClient client;
  private @Nullable Principal ignoredReplica;

  OperatorSession(ClusterDirectory directory, Principal principal, Duration timeout)
      throws IOException {
    this.directory = directory;
    this.timeout = timeout;
    lockChannel =
        FileChannel.open(
            directory.getRoot().resolve("membership.lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    try {
      if (lockChannel.tryLock() == null) {
        throw new IOException("another command is changing the members of " + directory.getRoot());
      }
      StagedKeys.installKeys(directory);
      node = new NettyNode(directory, principal);
      client = NettyClients.startClient(node, directory.getRoot(), ClientOptions.DEFAULTS);
    } catch (IOException | RuntimeException exception) {
      lockChannel.close();
      throw exception;
    }
  }

  ClusterDirectory getDirectory() {
    return directory;
  }

  ClusterConfig getConfig() {
    return directory.getConfig();
  }

  /**
   * Adopts the changes that a quorum of some group knows, so that no generation is signed twice.
   */
  void fetchChanges() throws IOException, InterruptedException {
    waitUntil(
        () ->
            IntStream.range(0, getConfig().groupCount())
                .boxed()
                .filter(group -> readStatuses(group).join().size() >= Quorums.QUORUM)
                .findFirst(),
        () -> "no group has 5 replicas that answer, so the cluster file may lack changes");
    directory = directory.withConfig(client.getConfig());
    directory.saveClusterFile();
  }

  /**
   * Signs a change, records it in the cluster file and sends it to the connected replicas.
   *
   * @param secrets the private keys that the change introduces, if any
   */
  void publishChange(MembershipChange.Builder change, @Nullable MemberSecrets secrets)
      throws IOException {
    ClusterConfig changed = checkChange(change);
    if (secrets != null) {
      StagedKeys.stageKeys(directory, secrets);
    }
    boolean hasNewOperatorKey =
        changed.log().isRetired(getConfig().getPublicKey(Principal.OPERATOR));
    directory = directory.withConfig(changed);
    directory.saveClusterFile();
    StagedKeys.installKeys(directory);
    if (hasNewOperatorKey) {
      client.close();
      node = new NettyNode(directory, Principal.OPERATOR);
      client = NettyClients.startClient(node, directory.getRoot(), ClientOptions.DEFAULTS);
    } else {
      Membership membership = node.getEnvironment().membership();
      node.execute(() -> membership.restoreChanges(changed.log().listChangesAfter(0)));
    }
  }

  /** Returns the configuration after {@code change}, or throws {@link ConfigException}. */
  ClusterConfig checkChange(MembershipChange.Builder change) throws IOException {
    Keyring keyring = node.getEnvironment().keyring();
    ClusterConfig changed =
        Membership.verifyChange(
            getConfig(), MembershipChanges.signChange(getConfig(), keyring, change), keyring);
    ClusterFileReader.checkConfig(Path.of("the changed cluster.json"), changed);
    return changed;
  }

  /** Waits until 5 replicas of every group have applied all changes. */
  void waitUntilApplied() throws IOException, InterruptedException {
    int generation = getConfig().getGeneration();
    long startNanos = System.nanoTime();
    Map<Integer, CompletableFuture<Map<Integer, ReplicaStatus>>> pendingGroups = new TreeMap<>();
    IntStream.range(0, getConfig().groupCount())
        .forEach(group -> pendingGroups.put(group, readStatuses(group)));
    waitUntil(
        () -> {
          pendingGroups
              .values()
              .removeIf(
                  statuses ->
                      GroupStatuses.countApplied(statuses.join(), generation) >= Quorums.QUORUM);
          if (System.nanoTime() - startNanos > SUCCESSOR_POLL_DELAY.toNanos()) {
            // The successor of ignoredReplica may be the fifth replica of its group.
            ignoredReplica = null;
          }
          pendingGroups.replaceAll((group, _) -> readStatuses(group));
          return Optional.of(pendingGroups).filter(Map::isEmpty);
        },
        () ->
            "generation=%d is signed, but the groups %s have not applied it. They do so once they have a quorum; `fenceline member sync` waits for that"
                .formatted(generation, pendingGroups.keySet()));
  }

  /** Completes with the status of each replica of {@code group} that answers, by index. */
  CompletableFuture<Map<Integer, ReplicaStatus>> readStatuses(int group) {
    return GroupStatuses.readStatuses(client, group, replica -> !replica.equals(ignoredReplica));
  }

  /**
   * Stops asking {@code replica} for its status, because it is down until its new key is installed.
   */
  void ignoreReplica(Principal replica) {
    ignoredReplica = replica;
  }

  <T> T waitUntil(Supplier<Optional<T>> findResult, Supplier<String> describeTimeout)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    Optional<T> result = findResult.get();
    while (result.isEmpty()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(describeTimeout.get());
      }
      Thread.sleep(GroupStatuses.POLL_INTERVAL);
      result = findResult.get();
    }
    return result.get();
  }

  @Override
  public void close() throws IOException {
    client.close();
    lockChannel.close();
  }
}
