package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.client.Branch;
import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.ResourceState;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.RequestBatch;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.SignedBatch;
import dev.fenceline.protocol.wire.Submit;
import dev.fenceline.protocol.wire.SubmitReply;
import dev.fenceline.testkit.simulation.invariant.CommandOracle;
import dev.fenceline.testkit.simulation.world.SimulatedNetwork;
import dev.fenceline.testkit.simulation.world.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A simulated cluster with shortcuts for scripted tests. The monitor checks every event. */
final class Scenario {
  static final Duration TIMEOUT = Duration.ofSeconds(20);

  /** A frame that the network dropped. */
  record HeldFrame(Principal sender, Principal receiver, Frame frame) {}

  final SimulatedCluster cluster;
  private int commandCount;
  private Certificate lastCertificate;

  Scenario(ClusterPlan plan) {
    this(plan, 0);
  }

  Scenario(ClusterPlan plan, int executorCount) {
    cluster =
        new SimulatedCluster(
            plan, 1, Boolean.getBoolean("trace") ? System.out::println : null, executorCount);
    cluster.runFor(Duration.ofMillis(100));
  }

  static String getBerth(int group) {
    return ClusterPlan.getZone(group) + "/berth";
  }

  static DecisionId createId(String name) {
    return new DecisionId(
        ClusterPlan.getZone(0), SimulatedProcess.START_WALL_CLOCK_MS / 86_400_000 * 86_400, name);
  }

  /** Returns a branch that leases one fixed window of the berth in each of {@code groups}. */
  static Branch createLease(String holder, Integer... groups) {
    return new Branch(
        Arrays.stream(groups)
            .<Effect>map(group -> new Effect.AcquireLease(getBerth(group), 0, 10, holder))
            .toList());
  }

  static List<Request> listRequests(Frame frame) {
    try {
      return RequestBatch.parseFrom(frame.getSubmit().getBatch().getBody()).getRequestsList();
    } catch (InvalidProtocolBufferException exception) {
      throw new AssertionError(exception);
    }
  }

  CompletableFuture<Outcome> startCommit(int coordinator, String name, Branch... branches) {
    return cluster
        .getCoordinator(coordinator)
        .launch(createId(name), List.of(branches))
        .commit(Duration.ofMinutes(5));
  }

  /** Starts a commit of coordinator 0 whose home decides last, for a format 1 certificate. */
  CompletableFuture<Outcome> startHomeLastCommit(String name, Branch... branches) {
    return cluster
        .getCoordinator(0)
        .launch(createId(name), List.of(branches))
        .commit(Duration.ofMinutes(5), CertificateFormat.VERDICT);
  }

  /** Starts a commit of coordinator 0 whose groups vote in parallel. */
  CompletableFuture<Outcome> startParallelCommit(String name, Branch... branches) {
    return cluster
        .getCoordinator(0)
        .launch(createId(name), List.of(branches))
        .commit(Duration.ofMinutes(5), CertificateFormat.VOTES);
  }

  /** Starts a decision of group 0 that is always feasible. */
  CompletableFuture<Outcome> startCommand(int coordinator) {
    String name = "command-" + commandCount++;
    return startCommit(
        coordinator,
        name,
        Branch.of(new Effect.ExternalCommand(ClusterPlan.getZone(0) + "/crane", name)));
  }

  /** Commits commands one after another, with a pause after each. */
  void commitCommands(int coordinator, int count, Duration pause) {
    for (int index = 0; index < count; index++) {
      awaitCommit(startCommand(coordinator));
      cluster.runFor(pause);
    }
  }

  /** Returns the simulated time that one commit takes, from its launch. */
  Duration measureCommit(int coordinator) {
    long startNanos = cluster.getQueue().getNowNanos();
    awaitCommit(startCommand(coordinator));
    return Duration.ofNanos(cluster.getQueue().getNowNanos() - startNanos);
  }

  <T> T awaitResult(CompletableFuture<T> call) {
    cluster.runUntil(TIMEOUT, "the call completes", call::isDone);
    return call.join();
  }

  Outcome.Committed awaitCommit(CompletableFuture<Outcome> call) {
    Outcome outcome = awaitResult(call);
    assertThat(outcome).isInstanceOf(Outcome.Committed.class);
    return (Outcome.Committed) outcome;
  }

  /** Waits until an executor has finished the commands of group 0, and looks each one up. */
  List<String> readFinalCommandStates(Duration timeout) {
    List<BlockResults> chain = cluster.getMonitor().getState().getChain(0);
    cluster.runUntil(timeout, "the commands are finished", () -> CommandOracle.isFinished(chain));
    return CommandOracle.listCommands(0, chain).stream()
        .map(command -> ExecutorWorkload.readReport(cluster, command).getState())
        .map(state -> state.name().replace("COMMAND_", ""))
        .toList();
  }

  List<String> readHolders(int coordinator, int group) {
    return awaitResult(cluster.getCoordinator(coordinator).readResource(getBerth(group)))
        .leases()
        .stream()
        .map(ResourceState.Lease::holder)
        .toList();
  }

  /** Waits until every honest replica has the same state and no reservation. */
  void awaitSettlement() {
    cluster.runUntilClear(TIMEOUT, cluster::findUnsettledNode);
    cluster.getMonitor().checkFinalState();
  }

  void changeLeader(int group) {
    long epoch = cluster.getEpoch(group);
    cluster.getLeader(group).getReplica().startHandover();
    cluster.runUntil(TIMEOUT, "the epoch changes", () -> cluster.getEpoch(group) > epoch);
  }

  /** Drops the frames that match, until the returned action runs, and adds them to {@code held}. */
  Runnable holdFrames(List<HeldFrame> held, SimulatedNetwork.FrameFilter isHeld) {
    SimulatedNetwork.FrameFilter filter =
        (sender, receiver, frame) ->
            !(isHeld.acceptFrame(sender, receiver, frame)
                && held.add(new HeldFrame(sender, receiver, frame)));
    cluster.getNetwork().addFilter(filter);
    return () -> cluster.getNetwork().removeFilter(filter);
  }

  Runnable dropFrames(SimulatedNetwork.FrameFilter isDropped) {
    return holdFrames(new ArrayList<>(), isDropped);
  }

  /** Sends a frame from a node's process to each of {@code receivers}. */
  void sendFrame(Node sender, List<ReplicaNode> receivers, Frame frame) {
    for (ReplicaNode receiver : receivers) {
      Connection connection = sender.getProcess().getConnection(receiver.getPrincipal());
      cluster.runUntil(TIMEOUT, "the connection is up", connection::isConnected);
      assertThat(connection.send(frame)).isTrue();
    }
  }

  /** Orders a batch in a group, and returns the first result of the block that holds it. */
  Result submitBatch(Node sender, int group, Submit submit) {
    List<SubmitReply> replies = new ArrayList<>();
    ByteString digest = Digests.computeDigest(Digests.Domain.BATCH, submit.getBatch().getBody());
    Runnable stopObserving =
        dropFrames(
            (_, _, frame) ->
                frame.getSubmitReply().hasProof()
                    && frame.getSubmitReply().getBatchDigest().equals(digest)
                    && replies.add(frame.getSubmitReply()));
    sendFrame(sender, cluster.listReplicas(group), Frame.newBuilder().setSubmit(submit).build());
    cluster.runUntil(TIMEOUT, "the batch commits", () -> !replies.isEmpty());
    stopObserving.run();
    lastCertificate =
        CertificateVerifier.createCertificate(
            replies.getFirst().getResults(0), replies.getFirst().getProof());
    return StreamBlock.parseResult(replies.getFirst().getResults(0).getResult());
  }

  /** Returns the certificate of the result that {@link #submitBatch} returned last. */
  Certificate getLastCertificate() {
    return lastCertificate;
  }

  Result submitRequest(Node sender, int group, Request request) {
    SignedBatch batch =
        Batches.signBatch(cluster.createKeyring(sender.getPrincipal()), group, List.of(request))
            .batch();
    return submitBatch(sender, group, Submit.newBuilder().setBatch(batch).build());
  }

  List<Principal> listPrincipals(int group) {
    return cluster.listReplicas(group).stream().map(Node::getPrincipal).toList();
  }
}
