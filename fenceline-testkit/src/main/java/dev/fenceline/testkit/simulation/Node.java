package dev.fenceline.testkit.simulation;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.SignedChange;
import dev.fenceline.testkit.simulation.world.Host;
import dev.fenceline.testkit.simulation.world.SimulatedProcess;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One principal of a simulated cluster, across the restarts of its process. */
public abstract class Node {
  final SimulatedCluster cluster;
  private final Principal principal;
  private List<SignedChange> learnedChanges = List.of();
  private @Nullable Membership lastMembership;

  Node(SimulatedCluster cluster, Principal principal) {
    this.cluster = cluster;
    this.principal = principal;
  }

  /** Creates the node's logic in a new process, and returns the receiver of its network events. */
  abstract Endpoint createEndpoint(Environment environment);

  public final Principal getPrincipal() {
    return principal;
  }

  public final Host getHost() {
    return cluster.getNetwork().getHost(principal);
  }

  public final boolean isRunning() {
    return getHost().getProcess() != null;
  }

  /** Throws {@link NullPointerException} if the node is not running. */
  public final SimulatedProcess getProcess() {
    return Objects.requireNonNull(getHost().getProcess(), () -> principal + " is not running");
  }

  /** Starts a process, unless one is running. */
  public final void start() {
    if (!isRunning()) {
      cluster.getTrace().recordEvent(() -> principal + " starts");
      SimulatedProcess process = cluster.getNetwork().startProcess(principal);
      Membership membership = loadMembership();
      lastMembership = membership;
      Keyring keyring = cluster.createKeyring(principal, membership);
      process.setMembership(membership, keyring);
      process.setEndpoint(
          createEndpoint(
              new Environment(membership, keyring, process, process, cluster.splitRandom())));
    }
  }

  /**
   * A node that was added, or whose key was replaced, gets the operator's file with its new key. No
   * other node does.
   */
  private Membership loadMembership() {
    var membership =
        new Membership(MembershipChanges.applyChanges(cluster.getConfig(), learnedChanges));
    membership.addListener(config -> learnedChanges = config.log().listChangesAfter(0));
    MembershipLog operatorLog = cluster.getMembership().getConfig().log();
    if (!membership.getConfig().members().containsKey(principal)
        || operatorLog.isRetired(membership.getConfig().getPublicKey(principal))) {
      membership.restoreChanges(operatorLog.listChangesAfter(0));
    }
    return membership;
  }

  /** Returns the protocol version that the node's last process has known. */
  public final ProtocolVersion getLearnedVersion() {
    return (lastMembership == null ? cluster.getConfig() : lastMembership.getConfig())
        .getProtocolVersion();
  }

  public final int getLearnedGeneration() {
    return learnedChanges.size();
  }

  /** Deletes the host's file of learned membership changes. */
  public final void forgetLearnedChanges() {
    learnedChanges = List.of();
  }

  /** Ends the process as SIGKILL does: its sockets close, and its writes reach the disk. */
  public final void kill() {
    if (isRunning()) {
      cluster.getTrace().recordEvent(() -> principal + " is killed");
      getProcess().crash(true);
    }
  }

  /** Ends the process without closing its sockets, and drops unsynced writes. */
  public void cutPower() {
    if (isRunning()) {
      cluster.getTrace().recordEvent(() -> principal + " loses power");
      getProcess().crash(false);
    }
  }
}
