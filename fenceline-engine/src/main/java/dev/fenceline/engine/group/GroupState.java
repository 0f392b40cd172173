package dev.fenceline.engine.group;

import dev.fenceline.engine.access.Authorizer;
import dev.fenceline.engine.access.BlockBudget;
import dev.fenceline.engine.access.RestoreState;
import dev.fenceline.engine.access.ZoneMoveRows;
import dev.fenceline.engine.access.ZoneOwnership;
import dev.fenceline.engine.admission.Admission;
import dev.fenceline.engine.admission.Claims;
import dev.fenceline.engine.block.BlockInput;
import dev.fenceline.engine.calendar.OccupancyCache;
import dev.fenceline.engine.commit.CommitOrder;
import dev.fenceline.engine.decision.DecisionIndex;
import dev.fenceline.engine.export.ZoneExport;
import dev.fenceline.engine.reservation.Blockers;
import dev.fenceline.engine.reservation.Reservations;
import dev.fenceline.engine.resource.Quotas;
import dev.fenceline.engine.resource.ReservedAttempt;
import dev.fenceline.engine.resource.ResourceBacklog;
import dev.fenceline.engine.retention.DiskUsage;
import dev.fenceline.engine.retention.Retention;
import dev.fenceline.engine.rules.ExecutionRules;
import dev.fenceline.engine.rules.GroupClock;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.DecisionIds;
import dev.fenceline.engine.state.ExpiringRecords;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.Outbox;
import dev.fenceline.engine.state.RowCache;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.engine.state.WriteBuffer;
import dev.fenceline.engine.table.CommitBacklog;
import dev.fenceline.engine.table.ResourceRedoLog;
import dev.fenceline.engine.table.ResourceTable;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.GroupConfigs;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.config.RetentionPolicy;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.EngineRow;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.GroupConfig;
import dev.fenceline.protocol.wire.GroupFence;
import dev.fenceline.protocol.wire.MemberChange;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ReceiptPin;
import dev.fenceline.protocol.wire.SignedChange;
import dev.fenceline.protocol.wire.ZoneMoveRowOrBuilder;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The components of one group's replicated state, restored from the store's last checkpoint. */
public final class GroupState {
  public final ClusterConfig config;
  public final int group;

  /** Identifies this instance without keeping it in the heap. */
  public final Object instanceToken = new Object();

  public final ExecutionRules rules;
  public final RestoreState restores;
  public final StoredPlans recoveryPlans;
  public final Authorizer authorizer;

  public final GroupClock clock;
  public final Retention retention;
  public final DiskUsage diskUsage;
  public final ZoneMoveRows zoneMoves;
  public final ZoneOwnership ownership;
  public final RowCache cache;
  public final BlockBudget budget;
  public final ResourceTable resources;
  public final DecisionIndex decisions;
  public final Quotas quotas;
  public final Reservations reservations;
  public final Claims claims;
  public final Admission admission;
  public final CommitBacklog backlog;
  public final CommitOrder commitOrder;
  public final Outbox outbox;
  public final SharedConsumers sharedConsumers;
  public final CommandReports commandReports;
  public final ResourceRedoLog redoLog;

  /** Votes by attempt id, and tombstones by attempt or decision id. */
  public final ExpiringRecords recentRecords;

  public Receipt lastReceipt;

  /** Null until a block carries one. The cluster file applies until then. */
  public @Nullable GroupConfig groupConfig;

  /** Set while the group copies a zone that it still serves. */
  public @Nullable ZoneExport export;

  private boolean isConfigChanged;

  /** The epoch and sequence of the block under execution. */
  public long epoch;

  public long sequence;

  /** Counts for the block under execution. */
  public int committedDecisionCount;

  public int staleEpochCount;

  public GroupState(
      ClusterConfig config,
      int group,
      CertificateVerifier verifier,
      StateReader reader,
      long hashSeed) {
    this.config = config;
    this.group = group;

    EngineRow row = KeySpace.loadEngineRow(reader);
    lastReceipt = row.getLastReceipt();
    rules =
        row.hasLastReceipt()
            ? ExecutionRules.restoreRules(row.getFormatVersion())
            : new ExecutionRules(RulesVersion.V1);
    restores = new RestoreState(group, reader, lastReceipt);
    recoveryPlans = new StoredPlans(new WriteBuffer(reader, hashSeed));
    authorizer = new Authorizer(config, group, verifier, restores);
    byte[] configRow = reader.get(KeySpace.CONFIG.createKey(0));
    if (configRow != null) {
      groupConfig = KeySpace.parseRow(GroupConfig.parser(), configRow);
      authorizer.applyConfig(groupConfig);
    }

    clock = new GroupClock(authorizer.getAppliedConfig(), group, row.getClock());
    retention = new Retention(config, authorizer.listConsumers(), row.getRetention());
    diskUsage = new DiskUsage(retention.policy, row.getCoordinatorUsagesList());

    zoneMoves = new ZoneMoveRows(reader, new WriteBuffer(reader, hashSeed));
    ownership = new ZoneOwnership(group, authorizer, clock, zoneMoves);
    cache = new RowCache(config.getSetting(Setting.ENGINE_CACHE_BYTES));
    budget = new BlockBudget(rules, cache);
    resources =
        new ResourceTable(
            rules,
            authorizer,
            ownership,
            budget,
            reader,
            new WriteBuffer(reader, hashSeed),
            cache,
            new OccupancyCache(config.getSetting(Setting.ENGINE_CACHE_BYTES) / 16));
    redoLog = new ResourceRedoLog(config, rules, resources, cache, row.getFlushedAtMs());
    outbox = new Outbox(reader, lastReceipt.getSequence());
    decisions =
        new DecisionIndex(
            config,
            group,
            rules,
            reader,
            new WriteBuffer(reader, hashSeed),
            outbox,
            retention,
            row);
    sharedConsumers = new SharedConsumers(this, reader);
    commandReports = new CommandReports(this, new WriteBuffer(reader, hashSeed));
    quotas = new Quotas(config, rules);
    reservations = new Reservations(group, quotas);
    claims = new Claims(config, rules, authorizer, clock, quotas);
    admission = new Admission(config, group, rules, clock, reservations, claims, budget);
    backlog =
        new CommitBacklog(
            reader,
            new WriteBuffer(reader, hashSeed),
            resources,
            authorizer,
            rules,
            row.getBacklogDuplicateByteCount());
    commitOrder = new CommitOrder(resources, decisions, quotas, claims, redoLog, backlog);
    recentRecords = new ExpiringRecords(reader, clock.getNowMs());
    redoLog.replayRows(reader, outbox, retention.getPrunedSequence());
    reservations.restoreReservations(
        groupConfig == null
            ? config
            : MembershipChanges.applyChanges(config, groupConfig.getChangesList()),
        reader,
        resources::resolveTrustedPart);
    claims.restoreClaims(reader, resources);
    commitOrder.restoreCommits(reader);
    adoptConfiguredRules();
    // The pages already have the changes that the redo log has repeated.
    updateZoneMoves();
  }

  /** Must follow each change of the configuration, and of the phase of a zone move. */
  public void updateZoneMoves() {
    if (export != null) {
      export.appendChanges(sequence);
    }
    ownership.updateShardMap();
    export = null;
    for (ZoneMove move : ownership.getShardMap().moves()) {
      ZoneMoveRowOrBuilder row = zoneMoves.getRow(move);
      if (row.hasExportCursor()
          && (row.getIsCancelled() || move.state() == ZoneMove.State.CANCELLED)) {
        zoneMoves.deletePages(move);
      } else if (row.hasExportCursor() && move.state() == ZoneMove.State.OPEN) {
        export =
            new ZoneExport(group, rules, ownership, resources, decisions.transfer, zoneMoves, move);
      }
    }
    resources.setChangeListener(export);
    decisions.setOutcomeListener(export == null ? null : export::onOutcomeChanged);
  }

  /**
   * Switches to the rules of the configuration's protocol version. Call it between blocks, after
   * the checkpoint, so that a block and its rows have one version.
   */
  public void adoptConfiguredRules() {
    if (groupConfig != null) {
      rules.adoptConfig(groupConfig);
    }
  }

  /** Returns the rules of reads outside blocks. */
  public ExecutionRules getUnorderedReadRules() {
    return lastReceipt.getSequence() == 0 && sequence == 0
        ? new ExecutionRules(config.getProtocolVersion().getRules())
        : rules.getUnorderedReadRules();
  }

  public void startBlock(BlockInput block) {
    rules.advanceVersion(block.rules());
    if (groupConfig == null && block.config() != null) {
      rules.adoptConfig(block.config());
    }
    if (rules.retainsCommitsByLeaseEnd()) {
      decisions.migration.startBlock(
          block.sequence(),
          GroupClock.clampTimeMs(block.timeMs()),
          commitOrder::mayHavePartlyAppliedCommit);
    } else if (rules.indexesDecisionNames()) {
      decisions.datedRows.names.startIndex();
    }
    restores.startBlock(block.restartEpoch(), lastReceipt, clock.getTimestamp(), rules);
    if (rules.boundsRestoredTimestamps()) {
      restores.declareMissingBound(clock, reservations);
    }
    GroupConfig blockConfig = block.config();
    if (blockConfig != null && (groupConfig == null || !rules.hasMembershipLog())) {
      applyConfig(blockConfig);
    }
    recordPin(block.epoch());
    epoch = block.epoch();
    sequence = block.sequence();
    committedDecisionCount = 0;
    staleEpochCount = 0;
    long timeMs = GroupClock.clampTimeMs(block.timeMs());
    clock.advanceTime(timeMs);
    clock.skipTime(computeSkippedTimeMs(timeMs));
    clock.observeTimestamp(reservations.findElapsedTimestampLimit(clock.getNowMs()));
    retention.advanceTime(sequence, timeMs, rules);
    budget.startBlock();
    claims.removeExpired();
    recentRecords.removeExpired(clock.getNowMs());
    if (isBacklogDue()) {
      commitOrder.drainBacklog();
      reservations.blockers.onSettled(Blockers.ANY_RESERVATION);
    }
  }

  public boolean isBacklogDue() {
    for (ResourceBacklog queue : backlog.listBacklogs()) {
      if (queue.isApplicable()) {
        return !restores.isSuspended() || restores.getProgress().getIsDraining();
      }
    }
    return false;
  }

  /** Ignores a change that is not the next one. */
  public void applyMembershipChange(SignedChange signed) {
    MembershipChange change = MembershipLog.parseChange(signed);
    if (groupConfig == null || change.getGeneration() != groupConfig.getGeneration() + 1) {
      return;
    }
    applyConsumerChange(change.getMember(), change.getGeneration());
    boolean isOwnReplacement =
        Principal.decode(change.getMember().getPrincipal()).isReplicaOf(group)
            && !change.getMember().getRetiredPublicKey().isEmpty();
    applyConfig(
        GroupConfigs.applyChange(authorizer.getClusterFile(), group, groupConfig, signed)
            .toBuilder()
            .setReplacementSequence(
                isOwnReplacement ? sequence : groupConfig.getReplacementSequence())
            .build());
    recordPin(epoch);
    if (authorizer.getAppliedLog().getProtocolVersion().replicatesConsumerRoles()) {
      retention.updateShardHold(authorizer.hasLedgerShard());
      sharedConsumers.onMembershipChanged(change);
    }
  }

  /** A new shard has acknowledged nothing, so it takes over the hold. */
  private void applyConsumerChange(MemberChange change, int generation) {
    Principal member = Principal.decode(change.getPrincipal());
    if (member.role() != Principal.Role.CONSUMER) {
      return;
    }
    boolean wasConsumer = authorizer.listConsumers().contains(member.index());
    boolean isConsumer = change.getEntry().getGroupsList().contains(group);
    if (wasConsumer != isConsumer && rules.hasConsumerFailover()) {
      sharedConsumers.recordMembership(member.index(), isConsumer);
    } else if (isConsumer
        && rules.replicatesConsumerRoles()
        && authorizer.listApplications().contains(member.index())
            != (change.getEntry().getPort() == 0)) {
      // In its new role, it is a new consumer.
      sharedConsumers.recordMembership(member.index(), /* isAdded= */ false);
      sharedConsumers.recordMembership(member.index(), /* isAdded= */ true);
    }
    if (wasConsumer && !isConsumer && change.getHoldsUndeliveredBlocks()) {
      retention.startShardHold(member.index());
      restores.recordRemovedShard(member.index(), generation);
    } else if (wasConsumer && !isConsumer && change.getDiscardsUndeliveredBlocks()) {
      restores.recordRemovedShard(member.index(), generation);
    } else if (!wasConsumer && isConsumer && change.getEntry().getPort() != 0) {
      retention.endShardHold();
      restores.clearRemovedShards();
    }
  }

  /** Records the last receipt if a block of {@code blockEpoch} is the first under a new key. */
  private void recordPin(long blockEpoch) {
    long keyEpoch = authorizer.getKeyEpoch();
    if (groupConfig == null
        || groupConfig.getPin().getStartEpoch() == keyEpoch
        || blockEpoch < keyEpoch) {
      return;
    }
    ReceiptPin.Builder pin =
        ReceiptPin.newBuilder()
            .setGroup(group)
            .setStartEpoch(keyEpoch)
            .setSequence(lastReceipt.getSequence());
    if (lastReceipt.getSequence() > 0) {
      pin.setReceiptHash(Digests.computeDigest(Digests.Domain.RECEIPT, lastReceipt.toByteArray()));
    }
    if (rules.pinsRestartEpoch()) {
      // If this block restarts the group, the last receipt is the cut, and declares no such epoch.
      pin.setRestartEpoch(restores.getRestartEpoch());
    }
    groupConfig = groupConfig.toBuilder().setPin(pin).build();
    isConfigChanged = true;
  }

  /** A checkpoint must follow, so that a snapshot is never older than the keys that still count. */
  public boolean hasUnstoredMembershipChange() {
    return isConfigChanged && Objects.requireNonNull(groupConfig).getGeneration() > 0;
  }

  private void applyConfig(GroupConfig newConfig) {
    authorizer.applyConfig(newConfig);
    clock.applyConfig(authorizer.getAppliedConfig());
    retention.setConsumers(authorizer.listConsumers());
    groupConfig = newConfig;
    isConfigChanged = true;
    updateZoneMoves();
  }

  /** Returns the group clock as a block with this time would set it. */
  public long projectClockMs(long wallClockMs) {
    long timeMs = GroupClock.clampTimeMs(wallClockMs);
    return clock.projectTimeMs(timeMs) + computeSkippedTimeMs(timeMs);
  }

  /**
   * If the date floor falls, each attempt that was refused or released for its date must expire.
   */
  private long computeSkippedTimeMs(long blockTimeMs) {
    return retention.isStartContradicted(blockTimeMs)
        ? config.getSetting(Setting.MAX_ATTEMPT_LIFETIME_MS)
        : 0;
  }

  /** Returns the latest expiry that an attempt may have now. */
  public long getMaximumExpiryMs() {
    return clock.getNowMs() + config.getSetting(Setting.MAX_ATTEMPT_LIFETIME_MS);
  }

  /** Returns whether {@code owner} has used its share of {@link #recentRecords}. */
  public boolean lacksRecordMemory(int owner) {
    return rules.limitsRecordMemoryPerOwner() && !recentRecords.hasRoom(owner);
  }

  /**
   * Returns whether the group accepts a request with these dates. The ceiling falls when clocks
   * that were ahead return, but the hybrid clock stays above the timestamp of a compensation's
   * original.
   */
  public boolean acceptsDate(RowKey decisionId, long retentionDate) {
    long date = DecisionIds.getDate(decisionId);
    return retention.acceptsDate(date, retentionDate)
        || (DecisionIds.isCompensation(decisionId)
            && rules.acceptsCompensationsAboveDateCeiling()
            && retention.acceptsDateAt(clock.getTimestamp(), date, retentionDate));
  }

  public void checkDate(RowKey decisionId, long retentionDate) throws RefusalException {
    if (!acceptsDate(decisionId, retentionDate)) {
      throw retention.createDateRefusal(DecisionIds.getDate(decisionId));
    }
  }

  public void checkExpiryCap(GroupFence fence) throws RefusalException {
    if (fence.getExpiryMs() > getMaximumExpiryMs()) {
      throw new RefusalException(
          ErrorCode.INVALID_ARGUMENT,
          ReasonCode.EXPIRY_TOO_LATE,
          fence.getExpiryMs(),
          getMaximumExpiryMs());
    }
  }

  public Checkpoint captureCheckpoint() {
    Checkpoint checkpoint = new Checkpoint(sequence);
    if (isConfigChanged) {
      byte[] configRow = Objects.requireNonNull(groupConfig).toByteArray();
      checkpoint.addChange(writer -> writer.put(KeySpace.CONFIG.createKey(0), configRow));
      isConfigChanged = false;
    }
    restores.captureChanges(checkpoint);
    recoveryPlans.rows.captureChanges(checkpoint);
    zoneMoves.captureChanges(checkpoint);

    reservations.captureChanges(checkpoint);
    claims.captureChanges(checkpoint);
    if (rules.hasBacklog()) {
      commitOrder.moveOldCommits(clock, rules, sequence);
    }
    commitOrder.captureChanges(checkpoint);
    recentRecords.captureChanges(checkpoint, clock.getNowMs());
    outbox.captureChanges(checkpoint);
    sharedConsumers.captureChanges(checkpoint);
    long prunedTimestamp = retention.getPrunedTimestamp();
    long prunedReportTimestamp = retention.getPrunedReportTimestamp();
    long prunedBeforeDate = retention.getPrunedBeforeDate();
    if (redoLog.captureChanges(checkpoint, clock.getNowMs())) {
      retainReservedCompensations();
      // Only now does the redo log need no block.
      retention.pruneRows(
          checkpoint,
          rules,
          clock.getTimestamp(),
          commandReports::computeApplyLagUs,
          decisions.getPruningLimit());
    }
    if (rules.hasConsumerFailover()) {
      commandReports.pruneRows(prunedReportTimestamp);
    }
    diskUsage.discountPrunedBlocks(retention.getPrunedTimestamp() - prunedTimestamp);
    commandReports.rows.captureChanges(checkpoint);
    decisions.captureChanges(checkpoint, prunedBeforeDate);
    EngineRow row =
        decisions
            .captureState()
            .setFormatVersion(rules.getFormatVersion())
            .setLastReceipt(lastReceipt)
            .setFlushedAtMs(redoLog.getFlushedAtMs())
            .setClock(clock.captureState())
            .addAllCoordinatorUsages(diskUsage.captureState())
            .setRetention(retention.captureState(rules))
            .setBacklogDuplicateByteCount(backlog.getDuplicateByteCount())
            .build();
    checkpoint.addChange(writer -> writer.put(KeySpace.ENGINE.createKey(0), row.toByteArray()));
    if (rules.indexesChanges()) {
      checkpoint.indexChanges(retention.getChangeIntervalBlockCount());
    }
    return checkpoint;
  }

  public void onCheckpointStored(long storedSequence) {
    resources.onCheckpointStored(storedSequence);
    decisions.onCheckpointStored(storedSequence);
    backlog.onCheckpointStored(storedSequence);
    recoveryPlans.rows.onCheckpointStored(storedSequence);
    zoneMoves.onCheckpointStored(storedSequence);
    outbox.onCheckpointStored(storedSequence);
    commandReports.rows.onCheckpointStored(storedSequence);
  }

  /** A coordinator can understate the retention date, and the verdict can follow its pruning. */
  private void retainReservedCompensations() {
    if (!rules.retainsForeignCompensationsLongest()) {
      return;
    }
    long dateFloor = retention.getDateFloor();
    for (ReservedAttempt reserved : reservations.listAttempts()) {
      long retentionDate = reserved.attempt().getRetentionDate();
      if (reserved.attempt().isCompensation()
          && retentionDate < dateFloor
          && !retention.isPruned(retentionDate)) {
        decisions.retainCompensation(reserved.decisionId(), RetentionPolicy.UNKNOWN_LEASE_END);
      }
    }
  }
}
