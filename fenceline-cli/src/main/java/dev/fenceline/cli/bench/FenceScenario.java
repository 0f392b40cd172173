package dev.fenceline.cli.bench;

import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.client.Branch;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.Decision;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.ResourceState;
import dev.fenceline.client.Speculation;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.protocol.wire.Verdict;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;

/** The demo's leader failure. Every line that it prints reports an answer of the cluster. */
final class FenceScenario implements AutoCloseable {
  private static final String ZONE = "T01/quay-1";
  private static final String STALE_BERTH = ZONE + "/berth-north";
  private static final String RIVAL_BERTH = ZONE + "/berth-south";
  private static final String VESSEL_CALL = "call-88213";

  /** Generous, for 15 new JVMs on 2 cores. */
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final LocalCluster cluster;
  private final PrintWriter output;
  private final FencelineClient primary;
  private final FencelineClient standby;
  private final DecisionId decision;
  private final int group;
  private final Branch staleBranch = createBranch(STALE_BERTH);
  private long staleEpoch;

  FenceScenario(LocalCluster cluster, PrintWriter output) {
    this.cluster = cluster;
    this.output = output;
    Path root = cluster.getDirectory().getRoot();
    ClientOptions options = ClientOptions.DEFAULTS.withTimeout(TIMEOUT);
    primary = FencelineClient.open(root, Principal.ofCoordinator(0), options);
    standby = FencelineClient.open(root, Principal.ofCoordinator(1), options);
    decision = primary.createDecisionId(ZONE, VESSEL_CALL);
    group = primary.getConfig().getGroup(ZONE);
  }

  /** Runs a branch early, and stops its planner. */
  void launchStaleBranch() {
    Decision launched = primary.launch(decision, List.of(staleBranch));
    Speculation speculation = launched.awaitSpeculations().join().getFirst();
    launched.abandon();
    staleEpoch = Objects.requireNonNull(speculation.epochs().get(group));
    output.printf(
        "%nPlanner 0 runs branch A of %s (a lease on %s) early, in epoch %d: %s.%n",
        VESSEL_CALL, STALE_BERTH, staleEpoch, speculation.feasibility());
    printLeases(STALE_BERTH, 0);
  }

  /** Returns the killed leader, once another replica leads. */
  Principal killLeader() throws IOException, InterruptedException {
    Principal leader = waitForLeader();
    ReplicaStatus before = readStatus(leader);
    output.printf(
        "Killing the leader, %s, with SIGKILL. Its group holds %d provisional effects.%n",
        leader, before.getProvisionalEntryCount());
    cluster.killMember(leader);
    Principal successor = waitForLeader();
    ReplicaStatus after = readStatus(successor);
    output.printf(
        "  %s leads epoch %d, and has fenced %d stale effects. Live planners rerun theirs.%n",
        successor, after.getEpoch(), after.getFencedEntryCount());
    return leader;
  }

  /**
   * Shows that the stale branch cannot commit and that a rival can. Returns the rival's outcome.
   */
  Outcome.Committed commitRival() throws ExecutionException, InterruptedException, IOException {
    Verdict verdict =
        StaleCommit.sendCommit(
            cluster.getDirectory(), 0, decision.toKey(), staleBranch.effects(), staleEpoch);
    ReleaseReason reason = verdict.getRelease().getReason();
    checkStep(reason == ReleaseReason.STALE_EPOCH, "the stale commit returned " + verdict);
    output.printf(
        "Planner 0's late commit of A names epoch %d. Certified answer: %s.%n", staleEpoch, reason);

    Outcome outcome = standby.commit(decision, List.of(createBranch(RIVAL_BERTH))).join();
    checkStep(outcome instanceof Outcome.Committed, "the rival's commit returned " + outcome);
    var rival = (Outcome.Committed) outcome;
    output.printf(
        "Standby planner 1 submits rival branch B (%s): COMMITTED in epoch %d.%n",
        RIVAL_BERTH, rival.epoch());

    Outcome retry = primary.commit(decision, List.of(staleBranch)).join();
    checkStep(
        retry instanceof Outcome.Conflict(var winner) && winner.branchId().equals(rival.branchId()),
        "the retry returned " + retry);
    output.println("Planner 0 retries with A, and receives a conflict with B's certificate.");
    printLeases(STALE_BERTH, 0);
    printLeases(RIVAL_BERTH, 1);
    output.println();
    return rival;
  }

  @Override
  public void close() {
    primary.close();
    standby.close();
  }

  private void printLeases(String berth, int expectedCount) {
    List<ResourceState.Lease> leases = standby.readResource(berth).join().leases();
    checkStep(leases.size() == expectedCount, berth + " has the leases " + leases);
    output.printf(
        "  A read of %s shows %s.%n",
        berth, leases.isEmpty() ? "no lease" : "the lease of " + leases.getFirst().holder());
  }

  private ReplicaStatus readStatus(Principal replica) {
    return standby.getOperations().readStatus(group, replica.index(), false, TIMEOUT).join();
  }

  private Principal waitForLeader() throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      Optional<Principal> leader = cluster.findLeader(group);
      if (leader.isPresent()) {
        return leader.get();
      }
      Thread.sleep(50);
    }
    throw new IOException("group " + group + " has no leader after " + TIMEOUT.toSeconds() + " s");
  }

  private static Branch createBranch(String berth) {
    long start = Instant.now().getEpochSecond() + 7200;
    return Branch.of(
        new Effect.AcquireLease(berth, start, start + 8 * 3600, VESSEL_CALL),
        new Effect.PostLedgerLine(ZONE + "/carrier-demo", -125_000, -9_000_000, "berth fee"),
        new Effect.ExternalCommand(ZONE + "/crane-demo", "move to " + berth));
  }

  private static void checkStep(boolean isExpected, String observation) {
    if (!isExpected) {
      throw new IllegalStateException("unexpected result: " + observation);
    }
  }
}
