package dev.fenceline.testkit.simulation.invariant;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.engine.retention.StoredHistory;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.testkit.simulation.invariant.Violations.Invariant;
import dev.fenceline.testkit.simulation.world.SignatureRegistry;
import dev.fenceline.testkit.simulation.world.SimulatedLog;
import dev.fenceline.testkit.simulation.world.SimulatedNetwork;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The invariants of one run. The simulated cluster reports every relevant event here. */
public final class Monitor {
  private record CheckpointId(int group, long sequence) {}

  private final Violations violations = new Violations();
  private final RequestMonitor requests;
  private final CommittedState state;
  private final ClientMonitor clients;
  private final SnapshotMonitor readSnapshots;
  private final VoteMonitor votes;
  private final ReasonMonitor reasons;
  private final Map<CheckpointId, List<byte[]>> checkpointRows = new HashMap<>();
  private @Nullable RestoreOracle restoreOracle;
  private int snapshotCount;
  private int prunedCheckpointCount;
  private long replicaReadCount;

  public Monitor(
      Membership membership, Set<Principal> liars, Function<Principal, SimulatedLog> logs) {
    ClusterConfig config = membership.getConfig();
    requests = new RequestMonitor(config);
    state = new CommittedState(membership, violations, requests);
    clients = new ClientMonitor(state, violations, requests);
    readSnapshots = new SnapshotMonitor(state, violations, clients);
    votes = new VoteMonitor(violations, liars, logs);
    reasons = new ReasonMonitor(violations, config.groupCount(), config.getProtocolVersion());
    membership.addListener(
        changed -> reasons.addGroups(changed.groupCount(), changed.getProtocolVersion()));
    membership.addListener(requests::setConfig);
  }

  public Violations getViolations() {
    return violations;
  }

  /** Replaces the checks of results, which assume that no committed block is lost. */
  public void setRestoreOracle(RestoreOracle oracle) {
    restoreOracle = oracle;
  }

  public Optional<RestoreOracle> findRestoreOracle() {
    return Optional.ofNullable(restoreOracle);
  }

  /** A restored group uses its sequences again. */
  public void startHistory(int group) {
    votes.startHistory(group);
    checkpointRows.keySet().removeIf(checkpoint -> checkpoint.group() == group);
  }

  public CommittedState getState() {
    return state;
  }

  public ClientMonitor getClients() {
    return clients;
  }

  public SnapshotMonitor getReadSnapshots() {
    return readSnapshots;
  }

  public VoteMonitor getVotes() {
    return votes;
  }

  public SimulatedNetwork.FrameFilter getFrameObserver() {
    return (sender, receiver, frame) -> {
      if (frame.hasConsensus() && sender.isReplicaOf(receiver.group())) {
        votes.observeMessage(sender, frame.getConsensus());
      }
      return requests.acceptFrame(sender, receiver, frame);
    };
  }

  public int getSnapshotCount() {
    return snapshotCount;
  }

  /** Returns how many stored checkpoints lacked the results of the first block. */
  public int getPrunedCheckpointCount() {
    return prunedCheckpointCount;
  }

  public long getReplicaReadCount() {
    return replicaReadCount;
  }

  /**
   * Returns the check of the version that one replica answers to a read that arrives now. The
   * answer must include each block whose certificate can contain an earlier commit vote of that
   * replica.
   */
  public LongConsumer startReplicaRead(Principal replica, String resource) {
    LongSupplier certifiedSequence = votes.trackCommitVotes(replica);
    return version -> {
      replicaReadCount++;
      long sequence = certifiedSequence.getAsLong();
      long minimumVersion = state.getVersionAt(resource, replica.group(), sequence);
      violations.check(
          version >= minimumVersion,
          Invariant.REAL_TIME_ORDER,
          "%s answered version=%d of %s after its commit vote for sequence=%d, which has"
              + " version=%d",
          replica,
          version,
          resource,
          sequence,
          minimumVersion);
      violations.check(
          version <= state.getLatestVersion(resource),
          Invariant.VISIBILITY,
          "%s answered the uncommitted version=%d of %s",
          replica,
          version,
          resource);
    };
  }

  public void observeStatement(SignatureRegistry.Statement statement) {
    try {
      votes.observeStatement(statement);
    } catch (InvalidProtocolBufferException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Checks a committed block, and returns its receipt. */
  public Receipt observeBlock(Principal replica, BlockResults block) {
    try {
      Receipt receipt = Receipt.parseFrom(block.getReceipt());
      if (restoreOracle != null) {
        restoreOracle.observeBlock(replica, receipt, block);
      } else {
        state.observeBlock(replica, receipt, block);
        reasons.observeBlock(receipt, block);
      }
      votes.observeCertifiableReceipt(replica.group(), receipt.getSequence(), block.getReceipt());
      return receipt;
    } catch (InvalidProtocolBufferException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Checks that every replica has the same rows at one checkpoint. */
  public void observeState(
      Principal replica, long sequence, StateReader reader, boolean isSnapshot) {
    snapshotCount += isSnapshot ? 1 : 0;
    reasons.observeRules(replica.group(), sequence, StoredHistory.readRulesVersion(reader));
    if (restoreOracle != null) {
      restoreOracle.raiseRetainedDate(
          KeySpace.loadEngineRow(reader).getRetention().getPrunedBeforeDate());
    }
    long retainedSequence = StoredHistory.readFirstRetainedSequence(reader);
    if (retainedSequence > 1) {
      prunedCheckpointCount++;
    }
    List<byte[]> rows = new ArrayList<>();
    StateReader.RowVisitor addRow = (key, value) -> rows.add(key) && rows.add(value);
    // A memory store allows one scan across key spaces.
    reader.scan(new byte[0], new byte[] {StateReader.OUTBOX_SPACE}, addRow);
    // The committed chain stands in for the results that the replica declares missing.
    List<BlockResults> chain =
        restoreOracle == null
            ? state.getChain(replica.group())
            : restoreOracle.getChain(replica.group());
    long boundary = StoredHistory.readBoundary(reader);
    for (long missing = retainedSequence; missing < boundary; missing++) {
      addRow.visitRow(
          StateReader.createSequenceKey(StateReader.OUTBOX_SPACE, missing),
          chain.get((int) missing - 1).toByteArray());
    }
    reader.scan(
        StateReader.createSequenceKey(StateReader.OUTBOX_SPACE, boundary),
        new byte[] {StateReader.PROOF_SPACE},
        addRow);
    List<byte[]> expected =
        checkpointRows.putIfAbsent(new CheckpointId(replica.group(), sequence), rows);
    violations.check(
        expected == null || Arrays.deepEquals(expected.toArray(), rows.toArray()),
        Invariant.AGREEMENT,
        "the state of %s at sequence=%d differs from a peer's",
        replica,
        sequence);
  }

  /** Checks that a consumer receives the committed block that follows {@code position}. */
  public void observeDelivery(Principal consumer, long position, StreamBlock block) {
    Receipt receipt = block.receipt();
    List<BlockResults> chain = state.getChain(receipt.getGroup());
    violations.check(
        receipt.getSequence() == position + 1
            && position < chain.size()
            && chain.get((int) position).getResultsList().equals(block.results()),
        Invariant.VISIBILITY,
        "after sequence=%d of group=%d, %s received sequence=%d, which is not the next committed"
            + " block",
        position,
        receipt.getGroup(),
        consumer,
        receipt.getSequence());
  }

  public void observeAlarm(Principal principal) {
    violations.check(false, Invariant.FALSE_ALARM, "%s reported a fork", principal);
  }

  /** Runs the checks that need every committed effect to be applied. */
  public void checkFinalState() {
    state.checkReadOnlyExpectations();
    clients.checkChoices();
    readSnapshots.checkFinalState();
    violations.throwFirst();
  }
}
