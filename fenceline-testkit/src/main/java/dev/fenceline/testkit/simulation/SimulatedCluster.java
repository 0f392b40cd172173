package dev.fenceline.testkit.simulation;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.Evidence;
import dev.fenceline.protocol.wire.ReplicaState;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.testkit.byzantine.MessageArchive;
import dev.fenceline.testkit.fuzz.BlockRecorder;
import dev.fenceline.testkit.simulation.invariant.FrameLimitMonitor;
import dev.fenceline.testkit.simulation.invariant.Monitor;
import dev.fenceline.testkit.simulation.invariant.SignatureMonitor;
import dev.fenceline.testkit.simulation.invariant.Violations;
import dev.fenceline.testkit.simulation.world.EventQueue;
import dev.fenceline.testkit.simulation.world.SignatureRegistry;
import dev.fenceline.testkit.simulation.world.SimulatedNetwork;
import dev.fenceline.testkit.simulation.world.SimulatedProcess;
import dev.fenceline.testkit.simulation.world.Trace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The production replicas, clients and stream consumer in a simulated world, under a monitor. */
public final class SimulatedCluster {
  /** More events than this at one instant are a livelock. */
  private static final int MAX_EVENTS_PER_INSTANT = 1_000_000;

  private final ClusterPlan plan;
  private ClusterConfig config;
  private final Membership membership;
  private final SplittableRandom random;
  private final EventQueue queue = new EventQueue();
  private final Trace trace;
  private final SimulatedNetwork network;
  private final Monitor monitor;
  private final SignatureRegistry signatures;
  private final Map<Principal, ReplicaNode> replicas = new LinkedHashMap<>();
  private final List<ClientNode> coordinators = new ArrayList<>();
  private final Map<Integer, MessageArchive> archives = new HashMap<>();
  private final ClientNode operator;
  private final ConsumerNode consumer;
  private final BlockRecorder blockRecorder = new BlockRecorder();
  private final Map<Principal, Evidence> alarms = new LinkedHashMap<>();

  /** Starts every node. {@code traceOutput} receives a line for each event. */
  public SimulatedCluster(ClusterPlan plan, long seed, @Nullable Consumer<String> traceOutput) {
    this(plan, seed, traceOutput, 0);
  }

  /** Also registers {@code executorCount} consumers, whose nodes the caller creates. */
  SimulatedCluster(
      ClusterPlan plan, long seed, @Nullable Consumer<String> traceOutput, int executorCount) {
    this(plan, plan.createConfig(1 + executorCount), seed, traceOutput);
  }

  /** {@code initialConfig} has the members of {@code plan}, and may have other terminals. */
  SimulatedCluster(
      ClusterPlan plan,
      ClusterConfig initialConfig,
      long seed,
      @Nullable Consumer<String> traceOutput) {
    this.plan = plan;
    config = initialConfig;
    membership = new Membership(config);
    random = new SplittableRandom(seed);
    trace = new Trace(queue, traceOutput);
    network =
        new SimulatedNetwork(
            queue, config.members().keySet(), plan.network(), random.split(), trace);
    monitor =
        new Monitor(membership, plan.liars().keySet(), replica -> getReplica(replica).getLog());
    network.addFilter(monitor.getFrameObserver());
    network.addFilter(
        new FrameLimitMonitor(replica -> getReplica(replica).isLiar(), this::getSenderVersion));
    signatures = new SignatureRegistry(monitor::observeStatement);
    network.addFilter(
        new SignatureMonitor(
            membership, signatures, monitor, replica -> getReplica(replica).isLiar()));
    for (Principal principal : config.getPrincipals(Principal.Role.REPLICA)) {
      replicas.put(principal, new ReplicaNode(this, principal));
    }
    for (Principal principal : config.getPrincipals(Principal.Role.COORDINATOR)) {
      coordinators.add(new ClientNode(this, principal));
    }
    operator = new ClientNode(this, Principal.OPERATOR);
    consumer = new ConsumerNode(this, Principal.ofConsumer(0));
    queue.schedule(0, () -> listNodes().forEach(Node::start));
    runFor(Duration.ZERO);
  }

  /** Starts the replicas of the last group. */
  void startAddedGroup() {
    List<Principal> added =
        IntStream.range(0, Quorums.GROUP_SIZE)
            .mapToObj(index -> Principal.ofReplica(membership.getConfig().groupCount() - 1, index))
            .toList();
    network.addHosts(added);
    added.forEach(principal -> replicas.put(principal, new ReplicaNode(this, principal)));
    added.forEach(principal -> getReplica(principal).start());
  }

  /** Tests script other principals without a node, so those have the operator's version. */
  private ProtocolVersion getSenderVersion(Principal sender) {
    ReplicaNode replica = replicas.get(sender);
    return replica == null
        ? membership.getConfig().getProtocolVersion()
        : replica.getLearnedVersion();
  }

  public ClusterPlan getPlan() {
    return plan;
  }

  public ClusterConfig getConfig() {
    return config;
  }

  /** Replaces the cluster file for the processes that start from now on. */
  public void setConfig(ClusterConfig newConfig) {
    config = newConfig;
  }

  public EventQueue getQueue() {
    return queue;
  }

  /** Returns the Unix time of a clock without an offset. */
  long getTrueTimeMillis() {
    return SimulatedProcess.START_WALL_CLOCK_MS + queue.getNowNanos() / 1_000_000;
  }

  public Trace getTrace() {
    return trace;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public Monitor getMonitor() {
    return monitor;
  }

  BlockRecorder getBlockRecorder() {
    return blockRecorder;
  }

  SignatureRegistry getSignatures() {
    return signatures;
  }

  /** Returns any principal's keyring, for tests that script a faulty principal. */
  public Keyring createKeyring(Principal principal) {
    return createKeyring(principal, membership);
  }

  Keyring createKeyring(Principal principal, Membership known) {
    return signatures.createKeyring(
        principal,
        known.getConfig().getPublicKey(principal),
        (signer, key) -> key.equals(known.getConfig().getPublicKey(signer)));
  }

  /** Returns the operator's configuration, which has every change. */
  public Membership getMembership() {
    return membership;
  }

  /** Returns the archive that the group's liars share. */
  MessageArchive getArchive(int group) {
    return archives.computeIfAbsent(group, _ -> new MessageArchive());
  }

  SplittableRandom splitRandom() {
    return random.split();
  }

  public ReplicaNode getReplica(Principal principal) {
    return Objects.requireNonNull(replicas.get(principal));
  }

  public ReplicaNode getReplica(int group, int index) {
    return getReplica(Principal.ofReplica(group, index));
  }

  public List<ReplicaNode> listReplicas(int group) {
    return IntStream.range(0, Quorums.GROUP_SIZE)
        .mapToObj(index -> getReplica(group, index))
        .toList();
  }

  public List<ReplicaNode> listHonestReplicas(int group) {
    return listReplicas(group).stream().filter(replica -> !replica.isLiar()).toList();
  }

  boolean mayBecomeFaulty(ReplicaNode victim) {
    return listReplicas(victim.getPrincipal().group()).stream()
            .filter(member -> member.isFaulty() || member.equals(victim))
            .count()
        <= Quorums.MAX_FAULTY;
  }

  /** Returns the highest epoch of the group's running, honest replicas. */
  public long getEpoch(int group) {
    return listHonestReplicas(group).stream()
        .filter(Node::isRunning)
        .mapToLong(replica -> replica.getStatus().getEpoch())
        .max()
        .orElse(0);
  }

  public ReplicaNode getLeader(int group) {
    return getReplica(group, Quorums.getLeaderIndex(getEpoch(group)));
  }

  public ClientNode getCoordinator(int index) {
    return coordinators.get(index);
  }

  public ClientNode getOperator() {
    return operator;
  }

  public ConsumerNode getConsumer() {
    return consumer;
  }

  public List<Node> listNodes() {
    List<Node> nodes = new ArrayList<>(replicas.values());
    nodes.addAll(coordinators);
    nodes.add(operator);
    nodes.add(consumer);
    return nodes;
  }

  /** Returns the first evidence of a fork that each principal has reported. */
  public Map<Principal, Evidence> getAlarms() {
    return Collections.unmodifiableMap(alarms);
  }

  void recordAlarm(Principal principal, Evidence evidence) {
    alarms.putIfAbsent(principal, evidence);
    monitor.observeAlarm(principal);
  }

  /** Advances simulated time. Throws {@link ViolationException} at the first violation. */
  public void runFor(Duration duration) {
    long deadlineNanos = queue.getNowNanos() + duration.toNanos();
    long instantNanos = queue.getNowNanos();
    int instantEventCount = 0;
    while (runNextEvent(deadlineNanos)) {
      instantEventCount = queue.getNowNanos() == instantNanos ? instantEventCount + 1 : 0;
      instantNanos = queue.getNowNanos();
      if (instantEventCount > MAX_EVENTS_PER_INSTANT) {
        reportViolation(Violations.Invariant.PROGRESS, "events repeat without time passing");
      }
    }
  }

  /**
   * Runs until {@code findUnmetCondition} returns null; otherwise its last answer is a violation.
   */
  public void runUntilClear(Duration timeout, Supplier<@Nullable String> findUnmetCondition) {
    long startNanos = queue.getNowNanos();
    for (String unmetCondition = findUnmetCondition.get();
        unmetCondition != null;
        unmetCondition = findUnmetCondition.get()) {
      long elapsedNanos = queue.getNowNanos() - startNanos;
      if (elapsedNanos >= timeout.toNanos()) {
        reportViolation(
            Violations.Invariant.PROGRESS, "after timeout=" + timeout + ": " + unmetCondition);
      }
      runFor(Duration.ofNanos(Math.max(1_000_000, elapsedNanos / 8)));
    }
  }

  public void runUntil(Duration timeout, String description, BooleanSupplier condition) {
    runUntilClear(
        timeout, () -> condition.getAsBoolean() ? null : "still waiting until " + description);
  }

  private boolean runNextEvent(long deadlineNanos) {
    boolean hasRun;
    try {
      hasRun = queue.runNextEvent(deadlineNanos);
    } catch (RuntimeException | AssertionError | StackOverflowError failure) {
      monitor.getViolations().reportException(failure);
      hasRun = false;
    }
    monitor.getViolations().throwFirst();
    return hasRun;
  }

  void reportViolation(Violations.Invariant invariant, String message) {
    monitor.getViolations().report(invariant, message);
    monitor.getViolations().throwFirst();
  }

  /** Describes what keeps the honest replicas and the consumer from one settled state, or null. */
  public @Nullable String findUnsettledNode() {
    for (int group = 0; group < membership.getConfig().groupCount(); group++) {
      long headSequence = monitor.getState().getChain(group).size();
      String replica = findUnsettledReplica(group, headSequence);
      if (replica != null) {
        return replica;
      }
      if (consumer.getSequence(group) != headSequence) {
        return "the consumer of group=%d is at sequence=%d of %d"
            .formatted(group, consumer.getSequence(group), headSequence);
      }
    }
    return monitor.getState().findUnappliedEffect();
  }

  @Nullable String findUnsettledReplica(int group, long headSequence) {
    for (ReplicaNode replica : listHonestReplicas(group)) {
      ReplicaStatus status =
          replica.isRunning() ? replica.getStatus() : ReplicaStatus.getDefaultInstance();
      if (status.getState() != ReplicaState.ACTIVE
          || status.getCommittedSequence() != headSequence
          || status.getReservationCount() > 0) {
        return "%s is %s in epoch=%d at sequence=%d of %d with reservation_count=%d"
            .formatted(
                replica.getPrincipal(),
                status.getState(),
                status.getEpoch(),
                status.getCommittedSequence(),
                headSequence,
                status.getReservationCount());
      }
      if (status.getMissingHistoryBlockCount() > 0) {
        return "%s has missing_history_block_count=%d"
            .formatted(replica.getPrincipal(), status.getMissingHistoryBlockCount());
      }
    }
    return null;
  }
}
