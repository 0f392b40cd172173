package dev.fenceline.testkit.simulation;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.protocol.config.GroupAdditions;
import dev.fenceline.protocol.config.KeyReplacement;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.config.ReplacementSteps;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.protocol.wire.SignedChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * Signs membership changes as the operator's commands do, and hands them to one replica of each
 * group.
 */
public final class MembershipOperator {
  private static final long POLL_INTERVAL_NANOS = 20_000_000;

  /** How long an operator waits for the pin before starting the successor without it. */
  private static final long PIN_TIMEOUT_NANOS = 5_000_000_000L;

  private final SimulatedCluster cluster;
  private final Membership membership;
  private final SplittableRandom random;
  private final List<BooleanSupplier> pendingSteps = new ArrayList<>();
  private boolean isStopped;

  public MembershipOperator(SimulatedCluster cluster) {
    this.cluster = cluster;
    membership = cluster.getMembership();
    random = cluster.splitRandom();
    pollCluster();
  }

  public void submitChange(MembershipChange.Builder change) {
    Keyring keyring = cluster.createKeyring(Principal.OPERATOR);
    SignedChange signed = MembershipChanges.signChange(membership.getConfig(), keyring, change);
    cluster.getTrace().recordEvent(() -> "CHANGE " + MembershipChanges.describeChange(signed));
    membership.learnChange(signed, keyring);
  }

  /** Adds a group that every consumer streams, starts it, and completes after its activation. */
  public CompletableFuture<Void> addGroup() {
    ClusterConfig config = membership.getConfig();
    Map<Principal, ClusterConfig.Member> members = new HashMap<>();
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      ClusterPlan.addMember(
          members, Principal.ofReplica(config.groupCount(), index), Set.of(), List.of());
    }
    List<Integer> consumers =
        config.getPrincipals(Principal.Role.CONSUMER).stream().map(Principal::index).toList();
    submitChange(GroupAdditions.createAddition(config, members, consumers));
    cluster.startAddedGroup();
    return repeatStep(
        () -> {
          Optional<MembershipChange.Builder> activation =
              GroupAdditions.createActivation(membership.getConfig(), this::readStatuses);
          activation.ifPresent(this::submitChange);
          return activation.isPresent();
        });
  }

  /** Returns the entry of {@code principal} with a new key. */
  public ClusterConfig.Member createRotatedMember(Principal principal) {
    ClusterConfig config = membership.getConfig();
    return config
        .getMember(principal)
        .withPublicKey(ByteString.copyFromUtf8(principal + "/" + config.getGeneration()));
  }

  /**
   * Replaces the key of {@code replica} once its group can spare it, and restarts it.
   *
   * @param replacesHost asked before the restart: whether the successor has an empty disk
   */
  public CompletableFuture<Void> replaceKey(ReplicaNode replica, BooleanSupplier replacesHost) {
    return replaceKey(replica, /* changesAddress= */ false, replacesHost);
  }

  /** Like {@link #replaceKey}, with a new address and site that only the membership log names. */
  public CompletableFuture<Void> moveReplica(ReplicaNode replica, BooleanSupplier replacesHost) {
    return replaceKey(replica, /* changesAddress= */ true, replacesHost);
  }

  private CompletableFuture<Void> replaceKey(
      ReplicaNode replica, boolean changesAddress, BooleanSupplier replacesHost) {
    Principal principal = replica.getPrincipal();
    CompletableFuture<Void> pinTimeout = new CompletableFuture<>();
    CompletableFuture<Void> pin =
        repeatStep(() -> retireKey(principal, changesAddress))
            .thenCompose(
                _ -> {
                  cluster.getQueue().schedule(PIN_TIMEOUT_NANOS, () -> pinTimeout.complete(null));
                  return repeatStep(() -> pinReceipt(principal.group()));
                });
    return pin.runAfterEither(
            pinTimeout,
            () -> {
              if (replacesHost.getAsBoolean()) {
                replica.replaceHost();
              }
              replica.kill();
              cluster.getQueue().schedule(0, replica::start);
            })
        .thenCompose(_ -> pin);
  }

  /**
   * Replaces random keys of {@code group}, one after another, while {@code isEnabled} holds. The 4
   * replicas with an even index also move.
   */
  void replaceKeysRepeatedly(int group, BooleanSupplier isEnabled) {
    if (isEnabled.getAsBoolean()) {
      ReplicaNode replica = cluster.getReplica(group, random.nextInt(Quorums.GROUP_SIZE));
      var _ =
          replaceKey(
                  replica,
                  replica.getPrincipal().index() % 2 == 0,
                  () -> random.nextInt(3) == 0 && cluster.mayBecomeFaulty(replica))
              .thenRun(() -> replaceKeysRepeatedly(group, isEnabled));
    }
  }

  private boolean retireKey(Principal replica, boolean changesAddress) {
    ClusterConfig config = membership.getConfig();
    ClusterConfig.Member member = createRotatedMember(replica);
    if (changesAddress) {
      member = member.withAddress("host-" + config.getGeneration(), 0, 0);
      if (config.getProtocolVersion().recordsSites()) {
        member = member.withSite("site-" + config.getGeneration());
      }
    }
    MembershipChange.Builder change;
    try {
      change =
          ReplacementSteps.createReplacement(
              config, replica, member, readStatuses(replica.group()), cluster.getTrueTimeMillis());
    } catch (ConfigException _) {
      return false;
    }
    submitChange(change);
    return true;
  }

  private boolean pinReceipt(int group) {
    KeyReplacement replacement =
        Objects.requireNonNull(membership.getConfig().log().findLastReplacement(group));
    Optional<MembershipChange.Builder> pin =
        ReplacementSteps.createPin(replacement, readStatuses(group));
    pin.ifPresent(this::submitChange);
    return pin.isPresent();
  }

  Map<Integer, ReplicaStatus> readStatuses(int group) {
    return cluster.listReplicas(group).stream()
        .filter(replica -> replica.isRunning() && !replica.getProcess().isPaused())
        .collect(
            Collectors.toMap(replica -> replica.getPrincipal().index(), ReplicaNode::getStatus));
  }

  private CompletableFuture<Void> repeatStep(BooleanSupplier step) {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    pendingSteps.add(() -> step.getAsBoolean() && completion.complete(null));
    return completion;
  }

  /** From now on, changes spread only between the nodes. */
  public void stopPolling() {
    isStopped = true;
  }

  private void pollCluster() {
    if (isStopped) {
      return;
    }
    cluster.getQueue().schedule(POLL_INTERVAL_NANOS, this::pollCluster);
    pendingSteps.removeAll(
        List.copyOf(pendingSteps).stream().filter(BooleanSupplier::getAsBoolean).toList());
    List<SignedChange> changes = membership.getConfig().log().listChangesAfter(0);
    for (int group = 0; group < membership.getConfig().groupCount(); group++) {
      ReplicaNode replica = cluster.getReplica(group, random.nextInt(Quorums.GROUP_SIZE));
      if (replica.isRunning() && replica.getLearnedGeneration() < changes.size()) {
        replica.getProcess().receiveChanges(changes);
      }
    }
  }
}
