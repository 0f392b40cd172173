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
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.wire.AcceptedRestore;
import dev.fenceline.protocol.wire.CommandClaim;
import dev.fenceline.protocol.wire.CommandScope;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.FailoverAction;
import dev.fenceline.protocol.wire.FailoverResult;
import dev.fenceline.protocol.wire.FailoverRow;
import dev.fenceline.protocol.wire.FailoverState;
import dev.fenceline.protocol.wire.FailoverStateOrBuilder;
import dev.fenceline.protocol.wire.FailoverUpdate;
import dev.fenceline.protocol.wire.JournalOutages;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.OutageList;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.Result;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * Orders which instance of each shared consumer is active, and which commands it has claimed. It
 * uses no clock: the instances decide when to take over. See models/consumer_failover.pml.
 */
public final class SharedConsumers {
  private final GroupState group;
  private final Map<Integer, FailoverState> states = new TreeMap<>();
  private final Applications applications;
  private final RestoreHolds holds;
  private FailoverState restoredOutages;
  private boolean isRowChanged;

  /** The last block for which the simulated ledger may answer. */
  private long ledgerSequence;

  SharedConsumers(GroupState group, StateReader reader) {
    this.group = group;
    byte[] row = reader.get(KeySpace.FAILOVER.createKey(0));
    FailoverRow stored =
        row == null
            ? FailoverRow.getDefaultInstance()
            : KeySpace.parseRow(FailoverRow.parser(), row);
    stored.getStatesList().forEach(state -> states.put(state.getSharedConsumer(), state));
    applications = new Applications(group, stored);
    holds = new RestoreHolds(group, stored);
    restoredOutages = stored.getRestoredOutages();
    ledgerSequence =
        stored.getSkippedBlocksCount() > 0
            ? stored.getSkippedBlocks(0).getPrecedingSequence()
            : Long.MAX_VALUE;
  }

  /** Returns the serialized result. */
  public ByteString executeUpdate(Principal sender, FailoverUpdate update, ByteString batchDigest)
      throws RefusalException {
    checkUpdate(sender, update);
    boolean isScoped = hasScope(update);
    FailoverState.Builder state =
        isScoped ? admitInstance(sender.index(), update) : loadUnscopedState(sender, update);
    boolean isAdmitted = !isScoped || state.getScope() == update.getScope();
    if (isAdmitted && isCurrent(update, state)) {
      applyAction(sender, update, state);
    }
    FailoverResult.Builder reply = FailoverResult.newBuilder();
    if (!isAdmitted) {
      applications
          .findInstanceBesides(state, sender.index())
          .ifPresent(reply::setConflictingConsumer);
    } else if (isScoped) {
      holds.findUnreconciledGroup().ifPresent(reply::setUnreconciledGroup);
    }
    boolean replacesOutages =
        update.getRestartEpoch() == state.getRestartEpoch()
            && update.hasOutages()
            && update.getOutages().getSequence() == state.getOutages().getSequence()
            && state.getOutages().getSequence() < group.sequence;
    if (replacesOutages) {
      state.setOutages(update.getOutages().toBuilder().setSequence(group.sequence));
    }
    update.getReportsList().forEach(report -> group.commandReports.addReport(sender, report));
    putState(state);
    isRowChanged = true;

    boolean listsOutages = replacesOutages || update.getAction() == FailoverAction.FAILOVER_READ;
    if (!listsOutages && state.hasOutages()) {
      state.getOutagesBuilder().clearOutages();
    }
    ByteString result =
        Result.newBuilder()
            .setFailover(
                reply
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
    FailoverState.Builder state = loadState(lost.getSharedConsumer(), lost.getSharedConsumer());
    if (lost.getEpoch() > state.getEpoch()) {
      state.setEpoch(lost.getEpoch()).setActiveConsumer(lost.getActiveConsumer());
    }
    putState(state);
    isRowChanged = true;
  }

  /** Records that the current block adds {@code consumer} to the group, or removes it. */
  void recordMembership(int consumer, boolean isAdded) {
    if (isAdded) {
      // It may take over resources on which an executor has a backlog.
      applications.recordJoin(consumer, findFinishedSequence().orElse(group.sequence - 1));
    } else {
      applications.recordRemoval(consumer);
    }
    isRowChanged = true;
  }

  /** Call it once the group has applied {@code change}, under protocol version 5 or later. */
  void onMembershipChanged(MembershipChange change) {
    if (change.getVersion().getProtocolVersion() == ProtocolVersion.V5.getNumber()) {
      applications.recordEarlierRemovals();
      isRowChanged = true;
    }
    for (AcceptedRestore restore : change.getRecovery().getRestoresList()) {
      isRowChanged |= applications.hasEverExisted() && holds.addRestore(restore);
    }
    if (change.hasCommandReconciliation()) {
      holds.addReconciliation(change.getCommandReconciliation());
      isRowChanged = true;
    }
  }

  /** Returns the last block that every executor has finished, unless it is pruned. */
  private Optional<Long> findFinishedSequence() {
    return findSlowestApplication()
        .filter(slowest -> slowest.getScope() != CommandScope.SCOPE_UNDECLARED)
        .map(slowest -> CommandCursors.getCoveredSequence(slowest.getFinishedCursor()))
        .filter(finished -> finished >= group.retention.getPrunedSequence());
  }

  /** Returns the application's shared consumer with the lowest finished cursor. */
  public Optional<FailoverState> findSlowestApplication() {
    return listApplications().stream()
        .min(Comparator.comparingLong(FailoverState::getFinishedCursor));
  }

  /**
   * Lists the shared consumers of applications. Rules version 4 omits those whose own index and
   * last active instance have left the group.
   */
  List<FailoverState> listApplications() {
    return states.values().stream()
        .filter(state -> state.getSharedConsumer() != CommandCursors.LEDGER_CONSUMER)
        .filter(state -> group.rules.replicatesConsumerRoles() || hasKnownMember(state))
        .toList();
  }

  /** Rules version 4 records no instances, only these two consumers. */
  private boolean hasKnownMember(FailoverStateOrBuilder state) {
    return isConsumer(state.getSharedConsumer())
        || (state.getEpoch() > 0 && isConsumer(state.getActiveConsumer()));
  }

  /** Returns whether a lookup must consider that an application runs the group's commands. */
  boolean mayHaveExecutor() {
    return !listApplications().isEmpty()
        || (group.rules.replicatesConsumerRoles() && applications.hasEverExisted());
  }

  /** Returns the last block in which no executor will start a command, not even a future one. */
  long findPassedSequence() {
    long finishedSequence =
        findSlowestApplication()
            .map(state -> CommandCursors.getCoveredSequence(state.getFinishedCursor()))
            .orElse(Long.MAX_VALUE);
    // Beside SCOPE_ALL, a later executor continues at the finished cursor too.
    return !group.rules.replicatesConsumerRoles()
            || states.values().stream().anyMatch(each -> each.getScope() == CommandScope.SCOPE_ALL)
        ? finishedSequence
        : Math.min(finishedSequence, applications.findPassedSequence());
  }

  /**
   * Returns whether the simulated ledger answers for a passed block. The group cannot tell whether
   * an executor has passed a command on purpose, so it does only for those from before the first.
   */
  boolean isLedgerBlock(long sequence) {
    return sequence <= ledgerSequence;
  }

  void captureChanges(Checkpoint checkpoint) {
    if (isRowChanged) {
      FailoverRow.Builder stored = FailoverRow.newBuilder().addAllStates(states.values());
      applications.captureState(stored);
      holds.captureState(stored);
      if (restoredOutages.getRestartEpoch() > 0) {
        stored.setRestoredOutages(restoredOutages);
      }
      if (ledgerSequence != Long.MAX_VALUE) {
        stored
            .addSkippedBlocksBuilder()
            .setPrecedingSequence(ledgerSequence)
            .setLastSequence(Long.MAX_VALUE);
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
    if (group.rules.replicatesConsumerRoles()) {
      checkRole(sender, update);
    } else if (shared != CommandCursors.LEDGER_CONSUMER
        && !states.containsKey(shared)
        && !isConsumer(shared)) {
      throw createUnknownRefusal(shared);
    }
    checkOutageSize(update.getOutages());
    CommandReports.checkReports(update.getReportsList());
    CommandReports.checkReports(update.getReturnedClaimsList());
    CommandReports.checkReports(
        update.getClaimsList().stream().map(CommandClaim::getCommand).toList());
  }

  private void checkRole(Principal sender, FailoverUpdate update) throws RefusalException {
    boolean isApplication = applications.containsConsumer(sender.index());
    if (update.getSharedConsumer() == CommandCursors.LEDGER_CONSUMER) {
      Authorizer.checkRole(!isApplication, sender, ReasonCode.ACTION_UPDATE_LEDGER);
      Authorizer.checkRole(update.getReportsCount() == 0, sender, ReasonCode.ACTION_RUN_COMMANDS);
      return;
    }
    Authorizer.checkRole(isApplication, sender, ReasonCode.ACTION_RUN_COMMANDS);
    Authorizer.checkRole(!update.hasOutages(), sender, ReasonCode.ACTION_UPDATE_LEDGER);
    if (update.getScope() != CommandScope.SCOPE_ALL
        && update.getScope() != CommandScope.SCOPE_FILTERED) {
      // The sender repeats the update once it has learned of the switch.
      throw new RefusalException(
          ErrorCode.UNAVAILABLE, ReasonCode.COMMAND_SCOPE_MISSING, group.group);
    }
    int shared = update.getSharedConsumer();
    if (update.getScope() == CommandScope.SCOPE_FILTERED
        && !applications.containsConsumer(shared)
        && !states.containsKey(shared)
        && !group.authorizer.getAppliedLog().hasChangeOf(Principal.ofConsumer(shared))) {
      // A state is permanent, so a typing error must not create one.
      throw createUnknownRefusal(shared);
    }
  }

  private boolean hasScope(FailoverUpdate update) {
    return group.rules.replicatesConsumerRoles()
        && update.getSharedConsumer() != CommandCursors.LEDGER_CONSUMER;
  }

  private RefusalException createUnknownRefusal(int shared) {
    return new RefusalException(
        ErrorCode.INVALID_ARGUMENT, ReasonCode.SHARED_CONSUMER_UNKNOWN, shared, group.group);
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

  private void putState(FailoverState.Builder state) {
    states.put(state.getSharedConsumer(), state.build());
  }

  private long findMaximum(ToLongFunction<FailoverState> field) {
    return listApplications().stream().mapToLong(field).max().orElse(0);
  }

  private static boolean isCurrent(FailoverUpdate update, FailoverStateOrBuilder state) {
    return update.getRestartEpoch() == state.getRestartEpoch()
        && update.getRevision() == state.getRevision();
  }

  /**
   * Owns the invariant of models/executor_scopes.pml: the states of a group have one scope, which
   * changes only once no member declares it. Until then, a sender with the other scope gets the
   * state with the highest revision, and cannot act on it.
   */
  private FailoverState.Builder admitInstance(int sender, FailoverUpdate update) {
    if (ledgerSequence == Long.MAX_VALUE) {
      ledgerSequence = Math.min(findPassedSequence(), group.sequence - 1);
    }
    boolean isFiltered = update.getScope() == CommandScope.SCOPE_FILTERED;
    FailoverState newest =
        listApplications().stream()
            .max(Comparator.comparingLong(FailoverState::getRevision))
            .orElse(FailoverState.getDefaultInstance());
    if (newest.getScope() != CommandScope.SCOPE_UNDECLARED
        && newest.getScope() != update.getScope()) {
      FailoverState.Builder state = loadState(newest.getSharedConsumer(), sender);
      boolean hasDeclared = applications.hasDeclared(sender);
      if (hasDeclared && !isCurrent(update, state)) {
        // It may be a replay from an earlier process.
        return state;
      }
      if (applications.findInstanceBesides(state, sender).isPresent()) {
        // Beside filters, only a subscriber keeps the unselected commands pending.
        if (hasDeclared || isFiltered) {
          applications.recordInstance(sender, update);
        }
        return state;
      }
      replaceStates(sender, update, state);
    }
    if (isFiltered) {
      listApplications().forEach(applications::recordUnnamedClaims);
    }
    int shared = update.getSharedConsumer();
    FailoverState.Builder state =
        isFiltered || listApplications().isEmpty()
            ? loadState(shared, applications.containsConsumer(shared) ? shared : sender)
            : mergeApplications();
    restartIfAbandoned(sender, update, state);
    applications.recordInstance(sender, update);
    if (state.getScope() == CommandScope.SCOPE_UNDECLARED) {
      boolean isFromVersion4 = states.containsKey(state.getSharedConsumer());
      declareScope(update, state.setUnnamedCursor(isFromVersion4 ? state.getClaimedCursor() : 0));
    }
    return state;
  }

  /** The new states start each command that the old ones have neither claimed nor passed. */
  private void replaceStates(int sender, FailoverUpdate update, FailoverState.Builder state) {
    boolean isFiltered = update.getScope() == CommandScope.SCOPE_FILTERED;
    if (!isFiltered) {
      applications.recordInstance(sender, update);
      long cursor = findSlowestApplication().orElseThrow().getFinishedCursor();
      state.setClaimedCursor(cursor).setFinishedCursor(cursor).clearReturnedCursors();
    }
    restartIfAbandoned(sender, update, state);
    applications.recordInstance(sender, update);
    listApplications().forEach(applications::recordUnnamedClaims);
    state.setEpoch(findMaximum(FailoverState::getEpoch)).clearInstanceId().clearDeniedCursors();
    List<Integer> indexes =
        isFiltered ? applications.listSharedConsumers() : List.of(state.getSharedConsumer());
    for (int shared : indexes) {
      declareScope(update, state.setSharedConsumer(shared));
    }
    states
        .keySet()
        .removeIf(key -> key != CommandCursors.LEDGER_CONSUMER && !indexes.contains(key));
  }

  /** Instances follow the highest revision, also from one state to another. */
  private void declareScope(FailoverUpdate update, FailoverState.Builder state) {
    putState(
        state
            .setScope(update.getScope())
            .setRevision(Math.max(state.getRevision(), findMaximum(FailoverState::getRevision)) + 1)
            .setClaimantId(createClaimantId()));
  }

  private int createClaimantId() {
    return (int) findMaximum(FailoverState::getClaimantId) + 1;
  }

  /** Returns the state whose current epoch has {@code claimantId}. */
  Optional<FailoverState> findClaimant(int claimantId) {
    return listApplications().stream()
        .filter(state -> state.getClaimantId() == claimantId)
        .findFirst();
  }

  /** Leaves the state with the highest claimed cursor. Rules version 4 can have left several. */
  private FailoverState.Builder mergeApplications() {
    List<FailoverState.Builder> merged =
        listApplications().stream()
            .map(state -> loadState(state.getSharedConsumer(), state.getSharedConsumer()))
            .sorted(Comparator.comparingLong(FailoverState.Builder::getClaimedCursor).reversed())
            .toList();
    FailoverState.Builder state = merged.getFirst();
    for (FailoverState.Builder other : merged.subList(1, merged.size())) {
      // An active instance has run, or will run, every command that the other one has left.
      if (other.getClaimedCursor() > state.getFinishedCursor() || state.getInstanceId() == 0) {
        state
            .setEpoch(Math.max(state.getEpoch(), other.getEpoch()))
            .setFinishedCursor(Math.max(state.getFinishedCursor(), other.getFinishedCursor()))
            .clearInstanceId()
            .clearReturnedCursors();
      }
      state.setRevision(Math.max(state.getRevision(), other.getRevision()) + 1);
      states.remove(other.getSharedConsumer());
    }
    return state;
  }

  /**
   * Creates the state if there is none, and ends the epoch of a history that a restore has cut.
   *
   * @param firstConsumer the consumer at whose position a new state starts
   */
  private FailoverState.Builder loadState(int shared, int firstConsumer) {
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
      long cursor = skipToStart(firstConsumer);
      state.setClaimedCursor(cursor).setFinishedCursor(cursor);
    }
    return state;
  }

  /**
   * Returns the cursor at which an executor with the position of {@code consumer} starts. Lookups
   * have answered for the passed blocks, and the others up to the cursor become unknown.
   */
  private long skipToStart(int consumer) {
    long sequence = applications.findStartSequence(consumer);
    if (group.rules.replicatesConsumerRoles()) {
      long passedSequence = Math.min(findPassedSequence(), group.sequence - 1);
      // Names keep it from repeating what the others have claimed, and from overtaking the rest.
      long joinedSequence = sequence;
      sequence =
          findFinishedSequence()
              .map(finished -> Math.max(finished, applications.findSubscriberSequence()))
              .filter(finished -> finished < joinedSequence)
              .orElse(joinedSequence);
      sequence = Math.max(sequence, passedSequence);
    }
    return CommandCursors.createBlockEnd(sequence);
  }

  /** An instance that has joined since the group pruned the finished cursor starts anew. */
  private FailoverState.Builder loadUnscopedState(Principal sender, FailoverUpdate update) {
    FailoverState.Builder state = loadState(update.getSharedConsumer(), update.getSharedConsumer());
    long finishedSequence = CommandCursors.getCoveredSequence(state.getFinishedCursor());
    if (state.getSharedConsumer() != CommandCursors.LEDGER_CONSUMER
        && finishedSequence < group.retention.getPrunedSequence()
        && finishedSequence < applications.getJoinSequence(sender.index())) {
      restartAfter(applications.findStartSequence(sender.index()), state);
    }
    return state;
  }

  /** Skips the blocks that were pruned, or left to a subscriber, since the last instance left. */
  private void restartIfAbandoned(int sender, FailoverUpdate update, FailoverState.Builder state) {
    if (!states.containsKey(state.getSharedConsumer())
        || applications.listInstances(state).contains(sender)) {
      return;
    }
    long finishedSequence = CommandCursors.getCoveredSequence(state.getFinishedCursor());
    boolean isPruned = finishedSequence < group.retention.getPrunedSequence();
    boolean isUndeclared = state.getScope() == CommandScope.SCOPE_UNDECLARED;
    // A subscriber may have run the commands that no filter selected.
    boolean dropsFilters =
        state.getScope() == CommandScope.SCOPE_FILTERED
            && update.getScope() == CommandScope.SCOPE_ALL;
    long sequence = 0;
    if (isPruned || (isUndeclared && state.getSharedConsumer() != update.getSharedConsumer())) {
      // Under rules version 4, another index would have been a first start too.
      sequence = applications.findStartSequence(sender);
    } else if (isUndeclared
        ? !hasKnownMember(state)
        : dropsFilters || applications.isAbandoned(state)) {
      sequence = applications.findSubscriberSequence();
    }
    if (sequence > finishedSequence) {
      restartAfter(sequence, state);
    }
  }

  private static void restartAfter(long sequence, FailoverState.Builder state) {
    long cursor = CommandCursors.createBlockEnd(sequence);
    state
        .setRevision(state.getRevision() + 1)
        .clearInstanceId()
        .clearReturnedCursors()
        .setClaimedCursor(Math.max(cursor, state.getClaimedCursor()))
        .setFinishedCursor(cursor);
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
    if (state.getSharedConsumer() != CommandCursors.LEDGER_CONSUMER
        && !tryBoundRestoredCommands(state)) {
      return;
    }
    // A resource can pass from one filter to another, and its fencing token must still grow.
    long lastEpoch = hasScope(update) ? findMaximum(FailoverState::getEpoch) : 0;
    state
        .setRevision(state.getRevision() + 1)
        .setEpoch(Math.max(lastEpoch, state.getEpoch()) + 1)
        .setInstanceId(update.getInstanceId())
        .setActiveConsumer(sender.index())
        .clearDeniedCursors()
        .setInheritedCursor(state.getClaimedCursor());
    if (hasScope(update)) {
      state.setClaimantId(createClaimantId());
    }
  }

  /** Returns false while it is open which commands a lost history may have started. */
  private boolean tryBoundRestoredCommands(FailoverState.Builder state) {
    if (holds.findUnreconciledGroup().isPresent()) {
      return false;
    }
    if (state.getRestartEpoch() > 0 && state.getMaxRestoredTimestamp() == 0) {
      state.setMaxRestoredTimestamp(getMaxRestoredTimestamp());
      if (state.getMaxRestoredTimestamp() == 0) {
        return false;
      }
    }
    raiseToReconciledTimestamp(state);
    return true;
  }

  private void raiseToReconciledTimestamp(FailoverState.Builder state) {
    state.setMaxRestoredTimestamp(
        Math.max(state.getMaxRestoredTimestamp(), holds.getReconciledTimestamp()));
  }

  /** Returns 0 without a restore, and while a reservation of the backup is unsettled. */
  long getMaxRestoredTimestamp() {
    return group.restores.getMaxRestoredTimestamp(
        group.reservations, /* allowsProvisionalBound= */ false);
  }

  private static boolean isActive(
      Principal sender, FailoverUpdate update, FailoverStateOrBuilder state) {
    return state.getInstanceId() != 0
        && state.getInstanceId() == update.getInstanceId()
        && state.getActiveConsumer() == sender.index();
  }

  private void applyAdvance(Principal sender, FailoverUpdate update, FailoverState.Builder state) {
    if (!isActive(sender, update, state)) {
      return;
    }
    // During a hold the instance keeps its epoch, so that no standby overtakes a running command.
    long lastCursor =
        hasScope(update) && holds.findUnreconciledGroup().isPresent()
            ? state.getClaimedCursor()
            : CommandCursors.createBlockEnd(group.sequence - 1);
    long claimed = Math.clamp(update.getClaimedCursor(), state.getClaimedCursor(), lastCursor);
    state
        .setRevision(state.getRevision() + 1)
        .setClaimedCursor(claimed)
        .setFinishedCursor(
            Math.clamp(update.getFinishedCursor(), state.getFinishedCursor(), claimed));
    if (hasScope(update)) {
      state.clearReturnedCursors();
      update.getReturnedCursorsList().stream()
          .filter(cursor -> cursor > state.getFinishedCursor() && cursor <= claimed)
          .forEach(state::addReturnedCursors);
      state.clearDeniedCursors();
      raiseToReconciledTimestamp(state);
      update.getReturnedClaimsList().forEach(each -> group.commandReports.deleteClaim(state, each));
      update.getClaimsList().forEach(claim -> applyClaim(claim, state));
    }
    if (update.getAction() == FailoverAction.FAILOVER_RELEASE) {
      state.clearInstanceId();
    }
  }

  /** A command that another state has not finished holds back the later ones on its resource. */
  private void applyClaim(CommandClaim claim, FailoverState.Builder state) {
    OptionalInt claimantId = group.commandReports.claimCommand(state, claim);
    if (claimantId.equals(OptionalInt.of(state.getClaimantId()))) {
      return;
    }
    boolean isUnfinished =
        claimantId.isPresent()
            && findClaimant(claimantId.getAsInt())
                .filter(other -> other.getFinishedCursor() < claim.getCursor())
                .isPresent();
    if (isUnfinished && state.getReturnedCursorsCount() < Limits.MAX_RETURNED_CURSORS) {
      state.addReturnedCursors(claim.getCursor());
    } else {
      state.addDeniedCursors(claim.getCursor());
    }
  }
}
