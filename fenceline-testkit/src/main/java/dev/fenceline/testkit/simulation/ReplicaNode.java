package dev.fenceline.testkit.simulation;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.Evidence;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.server.replica.Replica;
import dev.fenceline.server.replica.ReplicaObserver;
import dev.fenceline.server.storage.MemoryStateStore;
import dev.fenceline.server.storage.StateStore;
import dev.fenceline.testkit.byzantine.FaultyBehavior;
import dev.fenceline.testkit.byzantine.FaultyReplica;
import dev.fenceline.testkit.simulation.invariant.MonitoredStateStore;
import dev.fenceline.testkit.simulation.world.SimulatedLog;
import dev.fenceline.testkit.simulation.world.Trace;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** A replica and its disk. */
public final class ReplicaNode extends Node {
  /** A copy of a replica's durable files. */
  public record DiskImage(SimulatedLog log, @Nullable MemoryStateStore store) {}

  /** Half of the processes execute blocks in the background, which takes up to this time. */
  private static final long MAX_EXECUTION_NANOS = 3_000_000;

  private final SplittableRandom random;
  private SimulatedLog log;
  private @Nullable MemoryStateStore store;
  private @Nullable Replica replica;
  private long extraSyncNanos;

  /** After a rollback of the disk, the epoch after which the replica has forgotten no vote. */
  private long rolledBackEpoch = -1;

  ReplicaNode(SimulatedCluster cluster, Principal principal) {
    super(cluster, principal);
    random = cluster.splitRandom();
    log = new SimulatedLog(this::drawSyncNanos);
  }

  private long drawSyncNanos() {
    return 1 + random.nextLong(cluster.getPlan().maxSyncNanos()) + extraSyncNanos;
  }

  @Override
  Endpoint createEndpoint(Environment environment) {
    log.open(environment.scheduler(), this::stopAfterWriteFailure);
    store =
        store == null
            ? new MemoryStateStore(environment.scheduler(), random)
            : store.copyDurableState(environment.scheduler());
    StateStore monitoredStore =
        new MonitoredStateStore(
            store,
            (sequence, rows, isSnapshot) ->
                cluster.getMonitor().observeState(getPrincipal(), sequence, rows, isSnapshot));
    FaultyBehavior behavior = cluster.getPlan().liars().get(getPrincipal());
    if (behavior == null) {
      replica = new Replica(environment, log, monitoredStore, new Observer());
      if (random.nextBoolean()) {
        replica.enableBackgroundExecution(
            task -> environment.scheduler().schedule(random.nextLong(MAX_EXECUTION_NANOS), task),
            1 + random.nextInt(2));
      }
      replica.start();
      return replica;
    }
    FaultyReplica faulty =
        new FaultyReplica(environment, log, monitoredStore, new Observer(), behavior);
    replica = faulty.getPrimary();
    faulty.start();
    return faulty;
  }

  private void stopAfterWriteFailure() {
    kill();
    log.loseUnsyncedRecords(random);
  }

  public boolean isLiar() {
    return cluster.getPlan().liars().containsKey(getPrincipal());
  }

  /** Returns whether the replica counts among its group's 2 faulty members. */
  public boolean isFaulty() {
    return isLiar() || log.mayHaveLostRecords() || log.isDamaged() || rolledBackEpoch >= 0;
  }

  public Replica getReplica() {
    return Objects.requireNonNull(replica);
  }

  public ReplicaStatus getStatus() {
    return getReplica().getStatus(false);
  }

  public SimulatedLog getLog() {
    return log;
  }

  public MemoryStateStore getStore() {
    return Objects.requireNonNull(store);
  }

  public void addSyncDelay(long nanos) {
    extraSyncNanos += nanos;
  }

  @Override
  public void cutPower() {
    super.cutPower();
    log.loseUnsyncedRecords(random);
  }

  public void corruptLog() {
    log.corruptRecord(random);
  }

  /** Stops the replica and gives it an empty, unformatted disk. */
  public void wipeDisk() {
    cutPower();
    log = new SimulatedLog(this::drawSyncNanos);
    log.setMayHaveLostRecords(true);
    store = null;
  }

  public DiskImage copyDisk() {
    return new DiskImage(log.copyDurableRecords(), getStore().copyDurableState(getProcess()));
  }

  /** Stops the replica and restores an older disk, with nothing that tells the replica so. */
  public void rollBackDisk(DiskImage image) {
    rolledBackEpoch = Math.max(rolledBackEpoch, getStatus().getEpoch());
    cutPower();
    log = image.log();
    store = image.store();
    cluster.getMonitor().getVotes().forgetVotes(getPrincipal());
  }

  private final class Observer implements ReplicaObserver {
    @Override
    public void onBlockCommitted(BlockResults block) {
      Receipt receipt = cluster.getMonitor().observeBlock(getPrincipal(), block);
      cluster.getTrace().addToFingerprint(receipt.getResultsRoot().hashCode());
      cluster
          .getTrace()
          .recordEvent(() -> getPrincipal() + " commits " + Trace.formatBlock(receipt, block));
      if (receipt.getEpoch() > rolledBackEpoch) {
        rolledBackEpoch = -1;
      }
    }

    @Override
    public void onEvidence(Evidence evidence) {
      cluster.recordAlarm(getPrincipal(), evidence);
    }
  }
}
