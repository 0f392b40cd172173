package dev.fenceline.admin.membership;

import dev.fenceline.admin.GroupStatuses;
import dev.fenceline.admin.audit.ReplicaProbe;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterFileReader;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.protocol.config.LockFile;
import dev.fenceline.protocol.config.MemberSecrets;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.protocol.wire.StatusRequest;
import dev.fenceline.transport.NettyNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Signs membership changes in the operator's directory, and passes them to the running cluster. */
public final class OperatorSession implements AutoCloseable {
  private static final Duration SUCCESSOR_POLL_DELAY = Duration.ofSeconds(2);

  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);
  private static final long MAX_LOCK_BACKOFF_MS = 1_000;

  private final Principal principal;
  private final Duration timeout;
  private final LockFile lock;
  private ClusterDirectory directory;
  private NettyNode node;
  private ReplicaProbe probe;
  private @Nullable Principal ignoredReplica;
  private List<Map<Integer, ReplicaStatus>> fetchedStatuses = List.of();

  public OperatorSession(ClusterDirectory openedDirectory, Principal principal, Duration timeout)
      throws IOException {
    this(openedDirectory, principal, timeout, Duration.ZERO);
  }

  /** {@code lockTimeout} limits the wait for another command in the same directory. */
  public OperatorSession(
      ClusterDirectory openedDirectory, Principal principal, Duration timeout, Duration lockTimeout)
      throws IOException {
    this.principal = principal;
    this.timeout = timeout;
    lock = openedDirectory.acquireMembershipLock(lockTimeout);
    try {
      directory = openedDirectory.reloadFiles();
      StagedKeys.installKeys(directory);
      node = createNode(directory, principal);
      probe = startProbe(node);
    } catch (IOException | RuntimeException exception) {
      lock.close();
      throw exception;
    }
  }

  private static NettyNode createNode(ClusterDirectory directory, Principal principal) {
    return principal.role() == Principal.Role.REPLICA
        ? NettyNode.createAuxiliary(directory, principal)
        : new NettyNode(directory, principal);
  }

  private static ReplicaProbe startProbe(NettyNode node) {
    return node.start(environment -> new ReplicaProbe(environment, STATUS_TIMEOUT));
  }

  private void startNode() {
    node = createNode(directory, principal);
    probe = startProbe(node);
  }

  public ClusterDirectory getDirectory() {
    return directory;
  }

  public ClusterConfig getConfig() {
    return directory.getConfig();
  }

  /**
   * Adopts the changes that the groups know, so that no generation is signed twice.
   *
   * @param isExclusive whether to acquire the replicas' lock. It keeps a command in a copy of this
   *     directory from signing until this session closes.
   */
  public void fetchChanges(boolean isExclusive) throws IOException, InterruptedException {
    var request =
        StatusRequest.newBuilder()
            .setAcquireMembershipLock(isExclusive)
            .setIncludeTerminals(isExclusive)
            .build();
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      List<Map<Integer, ReplicaStatus>> groups = waitForQuorumStatuses(request);
      groups.forEach(this::checkSameLog);
      directory = directory.withConfig(node.getEnvironment().config());
      if (!isExclusive || hasLock(groups)) {
        saveClusterFile();
        fetchedStatuses = groups;
        return;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(
            "too few replicas grant the membership lock, so a command in another directory may be changing the members of this cluster; nothing is signed");
      }
      // Two commands may each hold a part of the locks, which only closing releases.
      node.close();
      Thread.sleep(ThreadLocalRandom.current().nextLong(MAX_LOCK_BACKOFF_MS));
      startNode();
    }
  }

  /**
   * Like {@link #fetchChanges} with the lock. If no group has 5 replicas that answer, as before a
   * restore, it adopts the changes of the remaining ones, and the session signs without the lock.
   */
  public void fetchAvailableChanges() throws IOException, InterruptedException {
    if (readQuorumStatuses(StatusRequest.getDefaultInstance()).isEmpty()) {
      directory = directory.withConfig(node.getEnvironment().config());
      saveClusterFile();
    } else {
      fetchChanges(true);
    }
  }

  /** The membership log has only a member's new address, so the old host is recorded first. */
  private void saveClusterFile() throws IOException {
    for (var old : ClusterFileReader.readFile(directory.getClusterFile()).members().entrySet()) {
      ClusterConfig.Member member = getConfig().members().get(old.getKey());
      String oldHost = old.getValue().host();
      if (member != null && !oldHost.isEmpty() && !oldHost.equals(member.host())) {
        DurableFiles.createDirectories(directory.getReplacedHostsDirectory());
        DurableFiles.replaceFile(
            directory.getReplacedHostsDirectory().resolve(oldHost), new byte[0]);
      }
    }
    directory.saveClusterFile();
  }

  /** Returns once each replica that answers has received all changes. */
  public void flushChanges() {
    var _ = readQuorumStatuses(StatusRequest.getDefaultInstance());
  }

  private List<Map<Integer, ReplicaStatus>> waitForQuorumStatuses(StatusRequest request)
      throws IOException, InterruptedException {
    return waitUntil(
        () -> Optional.of(readQuorumStatuses(request)).filter(found -> !found.isEmpty()),
        () ->
            "no group has 5 replicas that answer, so the cluster file may lack changes. If their hosts are lost, `cluster replace-host --keep-keys` moves them for a restore");
  }

  /** Returns the statuses of each group in which 5 replicas answer. */
  private List<Map<Integer, ReplicaStatus>> readQuorumStatuses(StatusRequest request) {
    List<CompletableFuture<Map<Integer, ReplicaStatus>>> groups =
        IntStream.range(0, getConfig().groupCount())
            .mapToObj(group -> readStatuses(group, request))
            .toList();
    return groups.stream()
        .map(CompletableFuture::join)
        .filter(statuses -> statuses.size() >= Quorums.QUORUM)
        .toList();
  }

  /**
   * Only 3 refusals prove a rival command. A group with fewer, and without 5 grants, counts like
   * one that does not answer, which its faulty members could also cause by silence.
   */
  static boolean hasLock(List<Map<Integer, ReplicaStatus>> groups) {
    return groups.stream().anyMatch(group -> countGrants(group) >= Quorums.QUORUM)
        && groups.stream()
            .allMatch(group -> group.size() - countGrants(group) < Quorums.WEAK_QUORUM);
  }

  private static long countGrants(Map<Integer, ReplicaStatus> statuses) {
    return statuses.values().stream().filter(ReplicaStatus::getHasMembershipLock).count();
  }

  /** Throws if an honest replica of a group has applied a change that this session's log lacks. */
  private void checkSameLog(Map<Integer, ReplicaStatus> statuses) {
    if (statuses.values().stream().filter(status -> !hasSameLog(status)).count()
        >= Quorums.WEAK_QUORUM) {
      throw new ConfigException(
          ("the cluster has applied a change from another directory in place of one in %s. "
                  + "Copy cluster.json from that directory, delete %s, and repeat the change")
              .formatted(directory.getClusterFile(), directory.getLearnedFile()));
    }
  }

  /** A replica sends its changes before its status, so the node has the applied one. */
  private boolean hasSameLog(ReplicaStatus status) {
    MembershipLog log = node.getEnvironment().config().log();
    return status.getConfigGeneration() <= log.getGeneration()
        && log.computeDigestAt((int) status.getConfigGeneration()).equals(status.getConfigDigest());
  }

  private boolean isApplied(Map<Integer, ReplicaStatus> statuses, int generation) {
    checkSameLog(statuses);
    statuses.values().removeIf(status -> !hasSameLog(status));
    return GroupStatuses.countApplied(statuses, generation) >= Quorums.QUORUM;
  }

  /**
   * Signs a change, records it in the cluster file and sends it to the connected replicas.
   *
   * @param secrets the private keys that the change introduces, if any
   */
  public void publishChange(MembershipChange.Builder change, @Nullable MemberSecrets secrets)
      throws IOException {
    publishChangeWithKeys(change, secrets == null ? List.of() : List.of(secrets));
  }

  /** Like {@link #publishChange}, for a change that introduces the keys of several members. */
  public void publishChangeWithKeys(MembershipChange.Builder change, List<MemberSecrets> secrets)
      throws IOException {
    ClusterConfig changed = checkChange(change);
    for (MemberSecrets memberSecrets : secrets) {
      StagedKeys.stageKeys(directory, memberSecrets);
    }
    boolean hasNewOperatorKey =
        changed.log().isRetired(getConfig().getPublicKey(Principal.OPERATOR));
    directory = directory.withConfig(changed);
    saveClusterFile();
    Membership membership = node.getEnvironment().membership();
    try {
      node.call(
          Executors.callable(() -> membership.restoreChanges(changed.log().listChangesAfter(0))));
    } catch (ConfigException exception) {
      directory = directory.withConfig(membership.getConfig());
      saveClusterFile();
      throw new IOException(
          "another directory has signed generation=%d first, so this change is dropped; run the command again"
              .formatted(changed.getGeneration()),
          exception);
    } finally {
      StagedKeys.installKeys(directory);
    }
    if (hasNewOperatorKey) {
      node.close();
      startNode();
    }
  }

  /** Returns the configuration after {@code change}, or throws {@link ConfigException}. */
  public ClusterConfig checkChange(MembershipChange.Builder change) throws IOException {
    Keyring keyring = node.getEnvironment().keyring();
    ClusterConfig changed =
        Membership.verifyChange(
            getConfig(), MembershipChanges.signChange(getConfig(), keyring, change), keyring);
    ClusterFileReader.checkConfig(Path.of("the changed cluster.json"), changed);
    ReplicaTerminals.checkChange(change, directory, changed, fetchedStatuses);
    return changed;
  }

  /** Waits until 5 replicas of every group have applied all changes. */
  public void waitUntilApplied() throws IOException, InterruptedException {
    waitUntilApplied(_ -> true);
  }

  /** Like {@link #waitUntilApplied()}, for the groups that {@code isAwaited} selects. */
  public void waitUntilApplied(IntPredicate isAwaited) throws IOException, InterruptedException {
    int generation = getConfig().getGeneration();
    long startNanos = System.nanoTime();
    Map<Integer, CompletableFuture<Map<Integer, ReplicaStatus>>> pendingGroups = new TreeMap<>();
    IntStream.range(0, getConfig().groupCount())
        .filter(isAwaited)
        .forEach(group -> pendingGroups.put(group, readStatuses(group)));
    waitUntil(
        () -> {
          pendingGroups.values().removeIf(statuses -> isApplied(statuses.join(), generation));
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
  public CompletableFuture<Map<Integer, ReplicaStatus>> readStatuses(int group) {
    return readStatuses(group, StatusRequest.getDefaultInstance());
  }

  public CompletableFuture<Map<Integer, ReplicaStatus>> readStatuses(
      int group, StatusRequest request) {
    Map<Integer, ReplicaStatus> statuses = new ConcurrentHashMap<>();
    return CompletableFuture.allOf(
            IntStream.range(0, Quorums.GROUP_SIZE)
                .mapToObj(index -> Principal.ofReplica(group, index))
                .filter(replica -> !replica.equals(ignoredReplica))
                .map(
                    replica ->
                        probe
                            .readStatus(replica, request)
                            .thenAccept(
                                reply ->
                                    reply.ifPresent(
                                        status -> statuses.put(replica.index(), status))))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> statuses);
  }

  public boolean isAnswering(Principal replica) {
    return probe.readStatus(replica).join().isPresent();
  }

  public CertificateVerifier createVerifier() {
    return node.getEnvironment().createVerifier();
  }

  /**
   * Stops asking {@code replica} for its status, because it is down until its new key is installed.
   */
  public void ignoreReplica(Principal replica) {
    ignoredReplica = replica;
  }

  public <T> T waitUntil(Supplier<Optional<T>> findResult, Supplier<String> describeTimeout)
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
    node.close();
    lock.close();
  }
}
