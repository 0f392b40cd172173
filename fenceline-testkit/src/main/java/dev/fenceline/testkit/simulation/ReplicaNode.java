package dev.fenceline.testkit.simulation;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.Evidence;
import dev.fenceline.protocol.wire.LogRecord;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ReplicaState;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.server.replica.Replica;
import dev.fenceline.server.replica.ReplicaObserver;
import dev.fenceline.server.storage.MemoryStateStore;
import dev.fenceline.server.storage.StateStore;
import dev.fenceline.server.storage.backup.Backups;
import dev.fenceline.testkit.byzantine.Behavior;
import dev.fenceline.testkit.byzantine.FaultyBehavior;
import dev.fenceline.testkit.byzantine.FaultyReplica;
import dev.fenceline.testkit.simulation.invariant.MonitoredStateStore;
import dev.fenceline.testkit.simulation.world.SimulatedLog;
import dev.fenceline.testkit.simulation.world.SimulatedThread;
import dev.fenceline.testkit.simulation.world.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** A replica and its disk. */
public final class ReplicaNode extends Node {
  /** A copy of a replica's durable files. */
  public record DiskImage(SimulatedLog log, @Nullable MemoryStateStore store) {}

  /** Half of the processes have a worker and an execution thread, as on a multicore host. */
  private static final long MAX_EXECUTION_NANOS = 4_000_000;

  private final SplittableRandom random;
  private SimulatedLog log;
  private final List<String> epochCauses = new ArrayList<>();
  private @Nullable MemoryStateStore store;
  private @Nullable Replica replica;
  private @Nullable FaultyBehavior behavior;
  private long extraSyncNanos;
  private long highestEpoch;
  private long restartEpoch;

  /** While a rollback of the disk counts as a fault, the highest epoch before it; otherwise -1. */
  private long rolledBackEpoch = -1;

  ReplicaNode(SimulatedCluster cluster, Principal principal) {
    super(cluster, principal);
    random = cluster.splitRandom();
    behavior = cluster.getPlan().liars().get(principal);
    log = new SimulatedLog(this::drawSyncNanos);
  }

  private long drawSyncNanos() {
    return 1 + random.nextLong(cluster.getPlan().maxSyncNanos()) + extraSyncNanos;
  }

  @Override
  Endpoint createEndpoint(Environment environment) {
    ByteString ownKey = environment.config().getPublicKey(getPrincipal());
    environment
        .membership()
        .addListener(
            config -> {
              if (config.log().isRetired(ownKey)) {
                environment.scheduler().execute(this::kill);
              }
            });
    log.open(environment.scheduler(), this::stopAfterWriteFailure);
    log.setAppendListener(cluster.getBlockRecorder()::addRecord);
    store =
        store == null
            ? new MemoryStateStore(environment.scheduler(), random)
            : store.copyDurableState(environment.scheduler());
    StateStore monitoredStore =
        new MonitoredStateStore(
            store,
            (sequence, rows, isSnapshot) ->
                cluster.getMonitor().observeState(getPrincipal(), sequence, rows, isSnapshot));
    if (behavior == null) {
      replica = new Replica(environment, log, monitoredStore, new Observer());
      Endpoint endpoint = random.nextBoolean() ? enableThreads(replica) : replica;
      replica.setKeyMemory(
          cluster.getMonitor().getVotes().allocateKeyMemory(getPrincipal(), false));
      replica.setRestartEpoch(restartEpoch);
      replica.start();
      return endpoint;
    }
    FaultyReplica faulty =
        new FaultyReplica(
            environment,
            log,
            monitoredStore,
            new Observer(),
            behavior,
            cluster.getArchive(getPrincipal().group()));
    replica = faulty.getPrimary();
    replica.setKeyMemory(cluster.getMonitor().getVotes().allocateKeyMemory(getPrincipal(), true));
    faulty.setRestartEpoch(restartEpoch);
    faulty.start();
    return faulty;
  }

  private Endpoint enableThreads(Replica honestReplica) {
    honestReplica.enableBackgroundExecution(
        new SimulatedThread(getProcess(), random, MAX_EXECUTION_NANOS), 1 + random.nextInt(2));
    return new WorkerEndpoint(honestReplica, getProcess(), random);
  }

  private void stopAfterWriteFailure() {
    kill();
    log.loseUnsyncedRecords(random);
  }

  /** Restarts the replica on its disk, as a liar or, with null, as an honest replica. */
  public void restartWithBehavior(@Nullable FaultyBehavior newBehavior) {
    kill();
    behavior = newBehavior;
    if (newBehavior != null && newBehavior.behaviors().stream().anyMatch(Behavior::isIrrevocable)) {
      cluster.getMonitor().getVotes().addLiar(getPrincipal());
    }
    start();
  }

  /** Stops a replica whose key is retired. Its successor is honest, and has an empty disk. */
  public void replaceHost() {
    wipeDisk();
    behavior = null;
    cluster.getMonitor().getVotes().evictLiar(getPrincipal());
  }

  public boolean isLiar() {
    return behavior != null;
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

  /** Lists each epoch that this replica has entered, with its cause. */
  List<String> listEpochCauses() {
    return List.copyOf(epochCauses);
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
    restartEpoch = 0;
  }

  /** Stops the replica and fills its disk as {@code restore --restart-group} does. */
  void restoreBackup(
      List<LogRecord> records, @Nullable MemoryStateStore state, long newRestartEpoch) {
    cutPower();
    log = new SimulatedLog(this::drawSyncNanos);
    records.forEach(log::append);
    log.append(Backups.createRestartRecord(newRestartEpoch));
    store = state;
    restartEpoch = newRestartEpoch;
  }

  /** Stops the replica and deletes its database. It keeps its log. */
  public void deleteState() {
    kill();
    store = null;
  }

  public DiskImage copyDisk() {
    return new DiskImage(log.copyDurableRecords(), getStore().copyDurableState(getProcess()));
  }

  /** Stops the replica and restores an older disk, with nothing that tells the replica so. */
  public void rollBackDisk(DiskImage image) {
    rolledBackEpoch = highestEpoch;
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
      if (rolledBackEpoch >= 0) {
        getProcess().execute(() -> endRollbackFault(receipt));
      }
    }

    private void endRollbackFault(Receipt committed) {
      if (committed.getEpoch() >= rolledBackEpoch
          && getStatus().getState() == ReplicaState.ACTIVE
          && cluster.getMonitor().getVotes().isRollbackSuperseded(getPrincipal(), committed)) {
        rolledBackEpoch = -1;
      }
    }

    @Override
    public void onEnteringEpoch(long epoch, String cause) {
      highestEpoch = Math.max(highestEpoch, epoch);
      epochCauses.add("epoch=" + epoch + ": " + cause);
      cluster
          .getTrace()
          .recordEvent(() -> getPrincipal() + " enters epoch=" + epoch + ": " + cause);
    }

    @Override
    public void onEvidence(Evidence evidence) {
      cluster.recordAlarm(getPrincipal(), evidence);
    }
  }
}
