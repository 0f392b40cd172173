package dev.fenceline.testkit.simulation;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.retention.StoredHistory;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.LogRecord;
import dev.fenceline.server.storage.MemoryStateStore;
import dev.fenceline.server.storage.backup.DroppedBlocks;
import dev.fenceline.server.storage.backup.LogSummary;
import dev.fenceline.server.storage.backup.PreparedBlocks;
import dev.fenceline.server.storage.backup.RestartChoice;
import dev.fenceline.testkit.simulation.invariant.RestoreOracle;
import dev.fenceline.testkit.simulation.invariant.Violations;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** The backups of one group, and its restarts from them by the production {@link RestartChoice}. */
final class SimulatedBackups {
  private record Backup(
      List<ByteString> records,
      MemoryStateStore state,
      long checkpointSequence,
      List<BlockResults> chain) {}

  private final SimulatedCluster cluster;
  private final RandomSampler sampler;
  private final RestoreOracle oracle;
  private final int group;
  private final List<RestartChoice.Input<Backup>> backups = new ArrayList<>();
  private long keptSequence = Long.MAX_VALUE;

  SimulatedBackups(
      SimulatedCluster cluster, RandomSampler sampler, RestoreOracle oracle, int group) {
    this.cluster = cluster;
    this.sampler = sampler;
    this.oracle = oracle;
    this.group = group;
  }

  void createBackup() {
    sampler
        .selectItems(listIntactReplicas(), 1)
        .forEach(replica -> backups.add(copyReplica(replica, List.of())));
  }

  /** Restarts the group, and returns whether final backups have kept every commit. */
  boolean restartGroup() {
    List<RestartChoice.Input<Backup>> inputs = new ArrayList<>();
    inputs.add(
        cutDroppedBlocks(
            sampler.drawPercent(30) ? backups.getLast() : sampler.selectItem(backups)));
    if (keptSequence == Long.MAX_VALUE && sampler.drawPercent(20)) {
      for (ReplicaNode survivor :
          sampler.selectItems(listIntactReplicas(), sampler.selectOne(1, 3, 4))) {
        inputs.add(copyReplica(survivor, List.of(survivor.getPrincipal().index())));
      }
    }
    return restartGroup(inputs);
  }

  /** Restarts the group without a survivor's final backup. */
  void restartFromLastBackup() {
    restartGroup(List.of(cutDroppedBlocks(backups.getLast())));
  }

  private boolean restartGroup(List<RestartChoice.Input<Backup>> inputs) {
    RestartChoice<Backup> choice =
        RestartChoice.chooseBackup(inputs, cluster.getMembership().getConfig().log(), group);
    keptSequence = choice.getKeptSequence();
    long restartEpoch = cluster.getTrueTimeMillis();
    String description =
        "group=%d keeps sequence=%d of %d in restart_epoch=%d"
            .formatted(group, keptSequence, oracle.getChain(group).size(), restartEpoch);
    cluster.getTrace().recordEvent(() -> "RESTORE " + description);
    if (choice.keepsPreparedBlocks() && keptSequence < oracle.getChain(group).size()) {
      cluster.reportViolation(
          Violations.Invariant.AGREEMENT, "with 3 final backups, " + description);
    }
    Backup backup = choice.input().backup();
    oracle.observeRestore(group, restartEpoch, backup.chain(), keptSequence);
    cluster.getMonitor().startHistory(group);
    boolean isEmpty = backup.checkpointSequence() > keptSequence;
    List<LogRecord> records =
        backup.records().stream()
            .filter(_ -> !isEmpty)
            .flatMap(record -> DroppedBlocks.removeProofAbove(keptSequence, record).stream())
            .flatMap(
                record ->
                    choice.keepsPreparedBlocks()
                        ? Stream.of(record)
                        : PreparedBlocks.removeCertificate(choice.input().log(), record).stream())
            .map(LogSummary::parseRecord)
            .toList();
    cluster
        .listReplicas(group)
        .forEach(
            replica ->
                replica.restoreBackup(records, isEmpty ? null : backup.state(), restartEpoch));
    cluster.listReplicas(group).forEach(Node::start);
    return choice.keepsPreparedBlocks();
  }

  /** From now on, the running replicas belong to a history that an acceptance may have signed. */
  void startAcceptance() {
    keptSequence = Long.MAX_VALUE;
  }

  private RestartChoice.Input<Backup> cutDroppedBlocks(RestartChoice.Input<Backup> input) {
    OptionalLong restorePoint =
        DroppedBlocks.findRestorePoint(
            input.log(), cluster.getMembership().getConfig().log().listRestores(group));
    if (restorePoint.isEmpty()) {
      return input;
    }
    long sequence = restorePoint.getAsLong();
    Backup backup = input.backup();
    cluster
        .getTrace()
        .recordEvent(() -> "CUT BACKUP group=%d at sequence=%d".formatted(group, sequence));
    return DroppedBlocks.createCutInput(
        backup,
        summarizeLog(
            backup.records().stream()
                .flatMap(record -> DroppedBlocks.removeProofAbove(sequence, record).stream())
                .toList()),
        backup.checkpointSequence(),
        sequence);
  }

  private static LogSummary summarizeLog(List<ByteString> records) {
    LogSummary summary = LogSummary.EMPTY;
    for (ByteString record : records) {
      summary = summary.addRecord(record);
    }
    return summary;
  }

  private List<ReplicaNode> listIntactReplicas() {
    return cluster.listReplicas(group).stream()
        .filter(replica -> replica.isRunning() && !replica.isFaulty())
        .filter(replica -> StoredHistory.readBoundary(copyState(replica)) == StoredHistory.COMPLETE)
        .toList();
  }

  private static MemoryStateStore copyState(ReplicaNode replica) {
    return replica.getStore().copyDurableState(replica.getProcess());
  }

  private RestartChoice.Input<Backup> copyReplica(ReplicaNode replica, List<Integer> finalIndexes) {
    List<ByteString> records = new ArrayList<>();
    replica.getLog().replay((_, record) -> records.add(record));
    MemoryStateStore state = copyState(replica);
    return new RestartChoice.Input<>(
        new Backup(records, state, state.getDurableSequence(), List.copyOf(oracle.getChain(group))),
        summarizeLog(records),
        finalIndexes);
  }
}
