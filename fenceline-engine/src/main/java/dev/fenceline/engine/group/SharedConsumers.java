package dev.fenceline.engine.group;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.access.Authorizer;
import dev.fenceline.engine.access.BlockBudget;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.CommandCursors;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.wire.ConsumerJoin;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.FailoverAction;
import dev.fenceline.protocol.wire.FailoverResult;
import dev.fenceline.protocol.wire.FailoverRow;
import dev.fenceline.protocol.wire.FailoverState;
import dev.fenceline.protocol.wire.FailoverUpdate;
import dev.fenceline.protocol.wire.JournalOutages;
import dev.fenceline.protocol.wire.OutageList;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.Result;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Orders which instance of each shared consumer is active, and which commands it has claimed. It
 * uses no clock: the instances decide when to take over. See models/consumer_failover.pml.
 */
public final class SharedConsumers {
  private final GroupState group;
  private final Map<Integer, FailoverState> states = new TreeMap<>();
  private final Map<Integer, ConsumerJoin> joins = new TreeMap<>();
  private FailoverState restoredOutages = FailoverState.getDefaultInstance();
  private boolean isRowChanged;

  SharedConsumers(GroupState group, StateReader reader) {
    this.group = group;
    byte[] row = reader.get(KeySpace.FAILOVER.createKey(0));
    if (row != null) {
      FailoverRow stored = KeySpace.parseRow(FailoverRow.parser(), row);
      stored.getStatesList().forEach(state -> states.put(state.getSharedConsumer(), state));
      stored.getJoinsList().forEach(join -> joins.put(join.getConsumer(), join));
      restoredOutages = stored.getRestoredOutages();
    }
  }

  /** Returns the serialized result. */
  public ByteString executeUpdate(Principal sender, FailoverUpdate update, ByteString batchDigest)
      throws RefusalException {
    checkUpdate(sender, update);
    FailoverState.Builder state = loadState(update.getSharedConsumer());
    restartIfAbandoned(sender, state);
    boolean isSameHistory = update.getRestartEpoch() == state.getRestartEpoch();
    if (isSameHistory && update.getRevision() == state.getRevision()) {
      applyAction(sender, update, state);
    }
    boolean replacesOutages =
        isSameHistory
            && update.hasOutages()
            && update.getOutages().getSequence() == state.getOutages().getSequence()
            && state.getOutages().getSequence() < group.sequence;
    if (replacesOutages) {
      state.setOutages(update.getOutages().toBuilder().setSequence(group.sequence));
    }
    update.getReportsList().forEach(report -> group.commandReports.addReport(sender, report));
    states.put(state.getSharedConsumer(), state.build());
    isRowChanged = true;

    boolean listsOutages = replacesOutages || update.getAction() == FailoverAction.FAILOVER_READ;
    if (!listsOutages && state.hasOutages()) {
      state.getOutagesBuilder().clearOutages();
    }
    ByteString result =
        Result.newBuilder()
            .setFailover(
                FailoverResult.newBuilder()
                    .setBatchDigest(batchDigest)
                    .setState(state)
                    .setListsOutages(listsOutages)
                    .setAcknowledgedSequence(
                        group.retention.getAcknowledgedSequence(sender.index()))
                    .setHasReplacedOutages(replacesOutages))
            .build()
            .toByteString();
    group.budget.addCost((long) result.size() * BlockBudget.ANSWER_BYTE_COST);
    return result;
  }

  /** Selects and returns the outages with which the shards start the current history. */
  public FailoverState restoreOutages(JournalOutages journal) throws RefusalException {
    checkOutageSize(journal.getOutages());
    FailoverState stored =
        states.getOrDefault(CommandCursors.LEDGER_CONSUMER, FailoverState.getDefaultInstance());
    FailoverState backup =
        stored.getRestartEpoch() < restoredOutages.getRestartEpoch() ? restoredOutages : stored;
    boolean usesBackup =
        !journal.getIsAfterBackup()
            && backup.hasOutages()
            && !backup.getOutages().getIsOverflowed();
    FailoverState.Builder restored =
        FailoverState.newBuilder()
            .setSharedConsumer(CommandCursors.LEDGER_CONSUMER)
            .setRestartEpoch(group.restores.getRestartEpoch());
    if (usesBackup || journal.hasOutages()) {
      restored.setOutages(
          (usesBackup ? backup.getOutages() : journal.getOutages())
              .toBuilder().setSequence(group.sequence).setIsShared(true));
    }
    restoredOutages = restored.build();
    isRowChanged = true;
    return restoredOutages;
  }

  /**
   * Creates a shared consumer of the lost history if the backup lacks it. No instance is active.
   */
  public void reinstateConsumer(FailoverState lost) {
    FailoverState.Builder state = loadState(lost.getSharedConsumer());
    if (lost.getEpoch() > state.getEpoch()) {
      state.setEpoch(lost.getEpoch()).setActiveConsumer(lost.getActiveConsumer());
    }
    states.put(state.getSharedConsumer(), state.build());
    isRowChanged = true;
  }

  /** Records that the current block adds {@code consumer} to the group, or removes it. */
  void recordMembership(int consumer, boolean isAdded) {
    if (isAdded) {
      joins.put(
          consumer,
          ConsumerJoin.newBuilder()
              .setConsumer(consumer)
              .setPrecedingSequence(group.sequence - 1)
              .build());
    } else {
      joins.remove(consumer);
    }
    isRowChanged = true;
  }

  /** Lists the shared consumers of applications, unless the group has lost their members. */
  List<FailoverState> listApplications() {
    return states.values().stream()
        .filter(state -> state.getSharedConsumer() != CommandCursors.LEDGER_CONSUMER)
        .filter(
            state ->
                isConsumer(state.getSharedConsumer())
                    || (state.getEpoch() > 0 && isConsumer(state.getActiveConsumer())))
        .toList();
  }

  void captureChanges(Checkpoint checkpoint) {
    if (isRowChanged) {
      FailoverRow.Builder stored =
          FailoverRow.newBuilder().addAllStates(states.values()).addAllJoins(joins.values());
      if (restoredOutages.getRestartEpoch() > 0) {
        stored.setRestoredOutages(restoredOutages);
      }
      byte[] row = stored.build().toByteArray();
      checkpoint.addChange(writer -> writer.put(KeySpace.FAILOVER.createKey(0), row));
      isRowChanged = false;
    }
  }

  private void checkUpdate(Principal sender, FailoverUpdate update) throws RefusalException {
    Authorizer.checkRole(
        group.authorizer.isConsumer(sender), sender, ReasonCode.ACTION_ACKNOWLEDGE);
    group.budget.checkRoom(sender);
    int shared = update.getSharedConsumer();
    if (shared != CommandCursors.LEDGER_CONSUMER
        && !states.containsKey(shared)
        && !isConsumer(shared)) {
      throw new RefusalException(
          ErrorCode.INVALID_ARGUMENT, ReasonCode.SHARED_CONSUMER_UNKNOWN, shared, group.group);
    }
    checkOutageSize(update.getOutages());
    CommandReports.checkReports(update.getReportsList());
  }

  private static void checkOutageSize(OutageList outages) throws RefusalException {
    int outageBytes = outages.getSerializedSize();
    if (outageBytes > Limits.MAX_OUTAGE_LIST_BYTES) {
      throw new RefusalException(
          ErrorCode.INVALID_ARGUMENT,
          ReasonCode.OUTAGE_LIST_TOO_LARGE,
          outageBytes,
          Limits.MAX_OUTAGE_LIST_BYTES);
    }
  }

  private boolean isConsumer(int index) {
    return group.authorizer.listConsumers().contains(index);
  }

  /** Creates the state if there is none, and ends the epoch of a history that a restore has cut. */
  private FailoverState.Builder loadState(int shared) {
    FailoverState stored = states.get(shared);
    long restartEpoch = group.restores.getRestartEpoch();
    if (stored != null && stored.getRestartEpoch() == restartEpoch) {
      return stored.toBuilder();
    }
    FailoverState.Builder state =
        (stored == null ? FailoverState.newBuilder() : stored.toBuilder())
            .setSharedConsumer(shared)
            .setRestartEpoch(restartEpoch)
            .clearInstanceId()
            .clearMaxRestoredTimestamp()
            .clearOutages();
    if (shared == CommandCursors.LEDGER_CONSUMER) {
      // A shard of version 3, or of the lost history, may have run any earlier command.
      state.setClaimedCursor(CommandCursors.createBlockEnd(group.sequence - 1));
      if (restoredOutages.getRestartEpoch() == restartEpoch && restoredOutages.hasOutages()) {
        state.setOutages(restoredOutages.getOutages());
      }
    } else if (stored == null) {
      long cursor = CommandCursors.createBlockEnd(findStartSequence(shared));
      state.setClaimedCursor(cursor).setFinishedCursor(cursor);
    }
    return state;
  }

  /**
   * Returns the block after which the commands of {@code consumer} begin. Another consumer may have
   * run those from before it joined the group.
   */
  private long findStartSequence(int consumer) {
    long sequence =
        Math.max(group.retention.getAcknowledgedSequence(consumer), getJoinSequence(consumer));
    // Pruning waits for a member, so this one has joined at an unrecorded block, or not yet.
    return sequence < group.retention.getPrunedSequence() ? group.sequence - 1 : sequence;
  }

  /** Returns the last block before {@code consumer} joined the group, or 0 without a record. */
  private long getJoinSequence(int consumer) {
    return joins.getOrDefault(consumer, ConsumerJoin.getDefaultInstance()).getPrecedingSequence();
  }

  /**
   * If every instance has left the group and it has pruned beyond their finished cursor, no stream
   * can resume there. An instance that has joined since then starts like a new consumer.
   */
  private void restartIfAbandoned(Principal sender, FailoverState.Builder state) {
    long finishedSequence = CommandCursors.getCoveredSequence(state.getFinishedCursor());
    if (state.getSharedConsumer() != CommandCursors.LEDGER_CONSUMER
        && finishedSequence < group.retention.getPrunedSequence()
        && finishedSequence < getJoinSequence(sender.index())) {
      long cursor = CommandCursors.createBlockEnd(findStartSequence(sender.index()));
      state
          .setRevision(state.getRevision() + 1)
          .clearInstanceId()
          .setClaimedCursor(Math.max(cursor, state.getClaimedCursor()))
          .setFinishedCursor(cursor);
    }
  }

  private void applyAction(Principal sender, FailoverUpdate update, FailoverState.Builder state) {
    switch (update.getAction()) {
      case FAILOVER_TAKE_OVER -> applyTakeover(sender, update, state);
      case FAILOVER_ADVANCE, FAILOVER_RELEASE -> applyAdvance(sender, update, state);
      default -> {}
    }
  }

  private void applyTakeover(Principal sender, FailoverUpdate update, FailoverState.Builder state) {
    // A shard bounds the commands of a lost history by itself.
    if (state.getRestartEpoch() > 0
        && state.getMaxRestoredTimestamp() == 0
        && state.getSharedConsumer() != CommandCursors.LEDGER_CONSUMER) {
      state.setMaxRestoredTimestamp(getMaxRestoredTimestamp());
      if (state.getMaxRestoredTimestamp() == 0) {
        return;
      }
    }
    state
        .setRevision(state.getRevision() + 1)
        .setEpoch(state.getEpoch() + 1)
        .setInstanceId(update.getInstanceId())
        .setActiveConsumer(sender.index())
        .setInheritedCursor(state.getClaimedCursor());
  }

  /** Returns 0 without a restore, and while a reservation of the backup is unsettled. */
  long getMaxRestoredTimestamp() {
    return group.restores.getMaxRestoredTimestamp(
        group.reservations, /* allowsProvisionalBound= */ false);
  }

  private void applyAdvance(Principal sender, FailoverUpdate update, FailoverState.Builder state) {
    if (state.getInstanceId() == 0
        || state.getInstanceId() != update.getInstanceId()
        || state.getActiveConsumer() != sender.index()) {
      return;
    }
    long lastCursor = CommandCursors.createBlockEnd(group.sequence - 1);
    long claimed = Math.clamp(update.getClaimedCursor(), state.getClaimedCursor(), lastCursor);
    state
        .setRevision(state.getRevision() + 1)
        .setClaimedCursor(claimed)
        .setFinishedCursor(
            Math.clamp(update.getFinishedCursor(), state.getFinishedCursor(), claimed));
    if (update.getAction() == FailoverAction.FAILOVER_RELEASE) {
      state.clearInstanceId();
    }
  }
}
