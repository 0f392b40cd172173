package dev.fenceline.ledger.state;

import com.google.protobuf.ByteString;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.ledger.CommandPacker;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.client.stream.CopyStore;
import dev.fenceline.client.stream.StateCopier;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.protocol.CommandCursors;
import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.CommandAnswer;
import dev.fenceline.protocol.wire.CommandQuery;
import dev.fenceline.protocol.wire.CommandRefusal;
import dev.fenceline.protocol.wire.CommandState;
import dev.fenceline.protocol.wire.FailoverResult;
import dev.fenceline.protocol.wire.FailoverState;
import dev.fenceline.protocol.wire.InheritedResults;
import dev.fenceline.protocol.wire.LedgerAssignment;
import dev.fenceline.protocol.wire.LedgerEntry;
import dev.fenceline.protocol.wire.LedgerEntryOrBuilder;
import dev.fenceline.protocol.wire.LedgerRecovery;
import dev.fenceline.protocol.wire.LedgerResultsPage;
import dev.fenceline.protocol.wire.LedgerResultsQuery;
import dev.fenceline.protocol.wire.LedgerStatus;
import dev.fenceline.protocol.wire.LedgerStatusOrBuilder;
import dev.fenceline.protocol.wire.Outage;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceQuery;
import dev.fenceline.protocol.wire.RestoreAnswer;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.UnseenCommands;
import dev.fenceline.protocol.wire.UnverifiedRestore;
import dev.fenceline.protocol.wire.ZoneMoveStatus;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The service's state for one group: a deterministic function of the journal's entries. */
public final class GroupState implements CopyStore, AutoCloseable {
  private record BlockBranch(long sequence, Applied applied) {}

  private static final int MAX_VIOLATION_MESSAGES = 16;
  private static final int PREFETCHED_BRANCH_COUNT = 12;
  private static final int MAX_REFUSALS = 65_536;
  private static final int MAX_REFUSAL_BYTES = 32 << 20;
  private static final int RESULTS_PAGE_BYTES = 256 << 10;

  private final ResourceMap resourceMap;
  private final ResourceTable resources;
  private final Map<String, Outage> outages = new TreeMap<>();
  private final Deque<CommandRefusal> refusals = new ArrayDeque<>();
  private final Recoveries recoveries = new Recoveries();

  /** The position, the counters and the violations. */
  private final LedgerStatus.Builder status = LedgerStatus.newBuilder();

  /** The serialized size of {@link #refusals}. */
  private long refusalByteCount;

  /** The highest commit timestamp of a refusal that is no longer kept. */
  private long evictedRefusalTimestamp;

  /** The branches of the current entry that are prefetched together next. */
  private final List<BlockBranch> branches = new ArrayList<>(PREFETCHED_BRANCH_COUNT);

  /** The block of the last command that needs a confirmation, or 0 if it precedes the snapshot. */
  private long lastCommandBlock;

  public GroupState() {
    this(new ResourceMap());
  }

  /** Takes ownership of {@code resourceMap}. */
  public GroupState(ResourceMap resourceMap) {
    this.resourceMap = resourceMap;
    this.resources = new ResourceTable(resourceMap);
  }

  @Override
  public CopyStore.Resource openResource(String name) {
    return resources.openCopiedResource(name);
  }

  @Override
  public void addImportedPage(ZoneMoveStatus page) {
    ZoneImports.applyStatus(page, status.getZoneImportBuilder(), resources, this::addViolation);
  }

  public int getResourceCount() {
    return resourceMap.getResourceCount();
  }

  /**
   * Starts at {@code copy}, whose store this is. The state of each command that it may include is
   * unknown. {@code inherited} has no other field than the results of another shard.
   */
  public void finishCopy(
      StateCopier.Copy copy, LedgerAssignment assignment, LedgerRecovery inherited) {
    status.setAssignment(assignment);
    status.setSequence(copy.position().getSequence()).setPosition(copy.position().toString());
    if (copy.activatedMoveId() > 0) {
      status.getZoneImportBuilder().setActivatedMoveId(copy.activatedMoveId());
    }
    recoveries.addRecovery(
        inherited.toBuilder()
            .setThroughSequence(copy.position().getSequence())
            .setSkipsCommands(true)
            .setIsComplete(true)
            .setMaxSkippedTimestamp(copy.maxCommitTimestamp())
            .build());
    if (copy.restartEpoch() > 0) {
      // A reservation of the backup can apply after the copy, although its commands have run.
      status.setUnverifiedRestore(
          UnverifiedRestore.newBuilder()
              .setRestartEpoch(copy.restartEpoch())
              .setResumeTimestamp(copy.maxRestoredTimestamp())
              .setSkipsCommands(true));
      copy.reservations().ifPresent(status.getUnverifiedRestoreBuilder()::setReservations);
    }
  }

  /** Applies an entry, and returns it with its branch id prefixes and refusals filled in. */
  public LedgerEntry applyEntry(LedgerEntry entry) {
    status.setUptimeUs(entry.getUptimeUs());
    if (entry.hasAssignment()) {
      status.setAssignment(entry.getAssignment());
    }
    if (entry.hasUnverifiedRestore()) {
      status.setUnverifiedRestore(entry.getUnverifiedRestore());
      return entry;
    }
    if (entry.getConfirmedSequence() > 0) {
      long sequence = entry.getConfirmedSequence();
      status.setFirstUnconfirmedSequence(
          sequence >= status.getLastCommandSequence() ? 0 : sequence + 1);
      return entry;
    }
    Outage outage = entry.getOutage();
    if (entry.hasOutage()) {
      outages.compute(outage.getResource(), (resource, old) -> outage.getIsDown() ? outage : null);
      return entry;
    }
    if (entry.hasRecovery()) {
      recoveries.addRecovery(entry.getRecovery());
      return entry;
    }
    if (!entry.getInheritedRefusals().isEmpty()) {
      inheritRefusals(entry.getInheritedRefusals());
      return entry;
    }
    if (entry.hasRewind()) {
      recoveries.onRewind(entry.getRewind().getSequence());
      // A journal from before a restore runs no command of the lost history without a recovery.
      status.setRewind(entry.getRewind()).clearFirstUnconfirmedSequence();
      return entry;
    }
    LedgerEntry.Builder completed =
        entry.toBuilder().clearBranchIdPrefixes().clearRefusals().clearUnseenCommands();
    var refusedCommands = new CommandPacker();
    // Only an entry of 0.1.0 has results outside blocks.
    int repeatedCount =
        applyResults(
            entry.getSequence(),
            entry.getResultsList(),
            entry.getRepeatedBranchCount(),
            completed,
            refusedCommands);
    for (int index = 0; index < entry.getBlocksCount(); index++) {
      long sequence = entry.getSequence() - (entry.getBlocksCount() - 1 - index);
      List<ByteString> results = entry.getBlocks(index).getResultsList();
      repeatedCount = applyResults(sequence, results, repeatedCount, completed, refusedCommands);
    }
    applyBranches(completed, refusedCommands);
    advancePosition(entry);
    return completed.setPackedRefusals(refusedCommands.encodeCommands()).build();
  }

  /**
   * Returns an entry's serialized results of the kind {@code applied}, in either journal format.
   */
  public static List<ByteString> listAppliedResults(LedgerEntry entry) {
    List<ByteString> results = new ArrayList<>(entry.getResultsList());
    for (BlockResults block : entry.getBlocksList()) {
      results.addAll(StreamBlock.selectApplied(block.getResultsList()));
    }
    return results;
  }

  /** Returns whether {@code entry} did not execute the commands of {@code applied}. */
  public static boolean isCommandSkipped(LedgerEntryOrBuilder entry, Applied applied) {
    return isSkippedByRecovery(entry, applied)
        || (entry.hasUnseenCommands()
            && containsTimestamp(entry.getUnseenCommands(), applied.getCommitTimestamp()));
  }

  private static boolean isSkippedByRecovery(LedgerEntryOrBuilder entry, Applied applied) {
    return entry.getAreCommandsSkipped()
        || (entry.getMaxSkippedTimestamp() > 0
            && applied.getCommitTimestamp() <= entry.getMaxSkippedTimestamp())
        || entry.getSkippedDecisionsList().contains(applied.getDecision());
  }

  /** Returns the first block whose commands may lack a certified acknowledgement, or 0. */
  public long getFirstUnconfirmedSequence() {
    return status.getFirstUnconfirmedSequence();
  }

  /** Returns the last block with a command that may lack a certified claim, or 0. */
  public long getLastUnconfirmedSequence() {
    if (status.getFirstUnconfirmedSequence() == 0) {
      return 0;
    }
    return lastCommandBlock == 0 ? status.getLastCommandSequence() : lastCommandBlock;
  }

  public List<Outage> listOutages() {
    return List.copyOf(outages.values());
  }

  public UnverifiedRestore getUnverifiedRestore() {
    return status.getUnverifiedRestore();
  }

  public @Nullable LedgerAssignment findAssignment() {
    return status.hasAssignment() ? status.getAssignment() : null;
  }

  public long getUptimeMicros() {
    return status.getUptimeUs();
  }

  public Position getPosition(int group) {
    return parsePosition(group, status);
  }

  public static Position parsePosition(int group, LedgerStatusOrBuilder status) {
    if (status.hasProof()) {
      return Position.parseProof(status.getProof().toByteArray());
    }
    return status.getPosition().isEmpty()
        ? new Position(group, status.getSequence(), 0, "")
        : Position.parseText(status.getPosition());
  }

  /** Returns the journal's last block. It differs from the position's only during a rewind. */
  public long getRecordedSequence() {
    return status.hasRewind() ? status.getRewind().getSequence() : status.getSequence();
  }

  /** Returns the generation of the journal's last block. */
  public int getRecordedGeneration() {
    return status.hasRewind() ? status.getRewind().getGeneration() : status.getGeneration();
  }

  /** Returns the generation that holds the position. */
  public int getGeneration() {
    return status.getGeneration();
  }

  public Recoveries getRecoveries() {
    return recoveries;
  }

  public LedgerStatus getStatus() {
    return status
        .clone()
        .addAllRecoveries(recoveries.listRecoveries())
        .addAllOutages(outages.values())
        .build();
  }

  public int getActivatedMoveId() {
    return status.getZoneImport().getActivatedMoveId();
  }

  public long getViolationCount() {
    return status.getViolationCount();
  }

  public ResourceAnswer answerQuery(ResourceQuery query) {
    return resources.getResource(query.getResource()).answerQuery(query);
  }

  /** A resource applies branches in commit order, so its last commit tells what is delivered. */
  public boolean isUndelivered(CommandQuery query) {
    var commit = new CommitPosition(query.getCommitTimestamp(), query.getDecision());
    return !mayBeSkipped(query)
        && resources.getResource(query.getResource()).getLastCommit().compareTo(commit) < 0;
  }

  public CommandAnswer answerQuery(CommandQuery query) {
    List<CommandRefusal> refusedCommands =
        refusals.stream()
            .filter(refusal -> refusal.getResource().equals(query.getResource()))
            .filter(refusal -> refusal.getDecision().equals(query.getDecision()))
            .toList();
    // A refusal that is inherited from a shard which was ahead is repeated by its delivery.
    List<CommandRefusal> matches =
        refusedCommands.stream()
            .filter(
                refusal -> refusal.getRefusedAtUs() == refusedCommands.getFirst().getRefusedAtUs())
            .toList();
    CommitPosition commit = new CommitPosition(query.getCommitTimestamp(), query.getDecision());
    CommandState state;
    if (!matches.isEmpty()) {
      state = CommandState.COMMAND_REFUSED;
    } else if (mayBeSkipped(query)) {
      state =
          mayBeRestored(query) || isUnseen(query)
              ? CommandState.COMMAND_UNKNOWN
              : recoveries.findInheritedState(query, evictedRefusalTimestamp);
    } else if (isUndelivered(query)) {
      state =
          recoveries.isSkippingCommands() || mayBeRestored(query)
              ? CommandState.COMMAND_UNKNOWN
              : CommandState.COMMAND_PENDING;
    } else if (commit.timestamp() <= evictedRefusalTimestamp) {
      state = CommandState.COMMAND_EXPIRED;
    } else {
      state = CommandState.COMMAND_EXECUTED;
    }
    return CommandAnswer.newBuilder().setState(state).addAllRefusals(matches).build();
  }

  /** A command that waited behind a reservation runs after a skip, whatever its timestamp. */
  private boolean mayBeSkipped(CommandQuery query) {
    boolean followsSkips = recoveries.followsEverySkip(query.getSequence());
    return (recoveries.mayBeSkipped(query) && (!followsSkips || mayBeRestored(query)))
        || isUnseen(query);
  }

  private boolean isUnseen(CommandQuery query) {
    return status.getUnseenCommandsList().stream()
        .anyMatch(unseen -> containsTimestamp(unseen, query.getCommitTimestamp()));
  }

  /** Requires that the position has reached the query's block. */
  public LedgerResultsPage answerQuery(LedgerResultsQuery query) {
    InheritedResults.Builder summary =
        InheritedResults.newBuilder()
            .setThroughSequence(query.getThroughSequence())
            .setEvictedRefusalTimestamp(evictedRefusalTimestamp);
    recoveries.addUnknownResults(summary, status.getUnverifiedRestore());
    for (UnseenCommands unseen : status.getUnseenCommandsList()) {
      Recoveries.addUnknownRange(summary, unseen.getMinTimestamp(), unseen.getMaxTimestamp());
    }
    LedgerResultsPage.Builder page = LedgerResultsPage.newBuilder().setSummary(summary);
    var packer = new CommandPacker();
    long byteCount = 0;
    long lastTimestamp = 0;
    for (CommandRefusal refusal :
        refusals.stream()
            .filter(refusal -> refusal.getCommitTimestamp() > query.getAfterTimestamp())
            .sorted(Comparator.comparingLong(CommandRefusal::getCommitTimestamp))
            .toList()) {
      if (byteCount >= RESULTS_PAGE_BYTES && refusal.getCommitTimestamp() > lastTimestamp) {
        page.setNextTimestamp(lastTimestamp);
        break;
      }
      packer.addCommand(refusal);
      byteCount += refusal.getSerializedSize();
      lastTimestamp = refusal.getCommitTimestamp();
    }
    return page.setPackedRefusals(packer.encodeCommands()).build();
  }

  /** Omits the commands whose refusals the state already has. */
  public void inheritRefusals(ByteString packedRefusals) {
    Set<List<Object>> knownKeys =
        refusals.stream().map(GroupState::createRefusalKey).collect(Collectors.toSet());
    CommandPacker.unpackCommands(packedRefusals).stream()
        .filter(refusal -> !knownKeys.contains(createRefusalKey(refusal)))
        .forEach(this::addRefusal);
  }

  private static List<Object> createRefusalKey(CommandRefusal refusal) {
    return List.of(refusal.getDecision(), refusal.getResource());
  }

  /** Returns whether a restore makes the shard skip the command, or ask about it. */
  private boolean mayBeRestored(CommandQuery query) {
    UnverifiedRestore restore = status.getUnverifiedRestore();
    RestoredCommits uncertain =
        recoveries.getPolicy(restore) == Recoveries.CommandPolicy.EXECUTE
            ? RestoredCommits.ofEarlierSkip(restore)
            : RestoredCommits.ofRestore(restore);
    return uncertain.mayContainCommit(query.getDecision(), query.getCommitTimestamp());
  }

  /**
   * Returns a copy that another thread may write out while this state changes, and must close
   * before this state is closed.
   */
  public GroupState createCopy() {
    GroupState copy = new GroupState(resourceMap.createCopy());
    copy.outages.putAll(outages);
    copy.refusals.addAll(refusals);
    copy.refusalByteCount = refusalByteCount;
    recoveries.listRecoveries().forEach(copy.recoveries::addRecovery);
    copy.status.mergeFrom(status.build());
    copy.evictedRefusalTimestamp = evictedRefusalTimestamp;
    return copy;
  }

  public void writeTo(DataOutputStream output) throws IOException {
    getStatus().writeDelimitedTo(output);
    var packer = new CommandPacker();
    refusals.forEach(packer::addCommand);
    LedgerEntry.newBuilder()
        .setPackedRefusals(packer.encodeCommands())
        .build()
        .writeDelimitedTo(output);
    output.writeLong(evictedRefusalTimestamp);
    resourceMap.writeTo(output);
  }

  /**
   * Reads the start of what {@link #writeTo} wrote: the position, the outages and the recoveries.
   */
  public void readStatusFrom(DataInputStream input) throws IOException {
    status.mergeDelimitedFrom(input);
    status.getOutagesList().forEach(outage -> outages.put(outage.getResource(), outage));
    status.getRecoveriesList().forEach(recoveries::addRecovery);
    status.clearOutages().clearRecoveries();
  }

  /** Requires the initial state. */
  public void readFrom(DataInputStream input) throws IOException {
    readStatusFrom(input);
    LedgerEntry stored = CommandPacker.unpackEntry(LedgerEntry.parseDelimitedFrom(input));
    evictedRefusalTimestamp = input.readLong();
    stored.getRefusalsList().forEach(this::addRefusal);
    resourceMap.readFrom(input);
  }

  @Override
  public void close() {
    resourceMap.close();
  }

  /** Omits the first {@code repeatedCount} branches, and returns how many remain to omit. */
  private int applyResults(
      long blockSequence,
      List<ByteString> results,
      int repeatedCount,
      LedgerEntry.Builder entry,
      CommandPacker refusedCommands) {
    int remainingCount = repeatedCount;
    for (ByteString result : results) {
      Result.KindCase kind = StreamBlock.getKind(result);
      if (kind == Result.KindCase.FAILOVER) {
        applyBranches(entry, refusedCommands);
        FailoverResult failover = StreamBlock.parseResult(result).getFailover();
        if (failover.getHasReplacedOutages()) {
          adoptSharedOutages(failover.getState());
        }
      } else if (kind == Result.KindCase.RESTORE) {
        applyBranches(entry, refusedCommands);
        applyRestoreAnswer(StreamBlock.parseResult(result).getRestore());
      } else if (kind == Result.KindCase.ZONE_MOVE) {
        applyBranches(entry, refusedCommands);
        ZoneImports.applyStatus(
            StreamBlock.parseResult(result).getZoneMove(),
            status.getZoneImportBuilder(),
            resources,
            this::addViolation);
      } else if (kind == Result.KindCase.APPLIED && remainingCount > 0) {
        remainingCount--;
      } else if (kind == Result.KindCase.APPLIED) {
        branches.add(new BlockBranch(blockSequence, StreamBlock.parseResult(result).getApplied()));
        if (branches.size() == PREFETCHED_BRANCH_COUNT) {
          applyBranches(entry, refusedCommands);
        }
      }
    }
    return remainingCount;
  }

  private void applyBranches(LedgerEntry.Builder entry, CommandPacker refusedCommands) {
    if (!branches.isEmpty()) {
      resources.prefetchBranches(branches.stream().map(BlockBranch::applied).toList());
      branches.forEach(branch -> applyBranch(branch, entry, refusedCommands));
      branches.clear();
    }
  }

  private void applyRestoreAnswer(RestoreAnswer answer) {
    if (answer.hasRestoredOutages()) {
      status.addUnseenCommands(
          UnseenCommands.newBuilder()
              .setRestartEpoch(answer.getRestoredOutages().getRestartEpoch()));
      adoptSharedOutages(answer.getRestoredOutages());
    }
  }

  /**
   * Returns whether {@code applied} is reinstated from a history that had several shards. The rest
   * of a partly reinstated branch has no origin, and is identified by its timestamp.
   */
  private boolean isUnseen(Applied applied) {
    if (status.getUnseenCommandsCount() == 0) {
      return false;
    }
    UnseenCommands unseen = status.getUnseenCommands(status.getUnseenCommandsCount() - 1);
    return applied.getOriginsCount() > 0
        ? applied.getOrigins(0).getRestartEpoch() < unseen.getRestartEpoch()
        : containsTimestamp(unseen, applied.getCommitTimestamp());
  }

  private static boolean containsTimestamp(UnseenCommands unseen, long timestamp) {
    return timestamp >= unseen.getMinTimestamp() && timestamp <= unseen.getMaxTimestamp();
  }

  private static void addUnseenCommand(UnseenCommands.Builder unseen, long timestamp) {
    if (unseen.getCommandCount() == 0 || timestamp < unseen.getMinTimestamp()) {
      unseen.setMinTimestamp(timestamp);
    }
    unseen
        .setMaxTimestamp(Math.max(unseen.getMaxTimestamp(), timestamp))
        .setCommandCount(unseen.getCommandCount() + 1);
  }

  private void adoptSharedOutages(FailoverState state) {
    if (state.getSharedConsumer() == CommandCursors.LEDGER_CONSUMER
        && state.getOutages().getIsShared()
        && !recoveries.hasAdoptedOutages(state)) {
      outages.clear();
      state
          .getOutages()
          .getOutagesList()
          .forEach(outage -> outages.put(outage.getResource(), outage));
    }
  }

  private void advancePosition(LedgerEntry entry) {
    if (entry.getPosition().isEmpty() && status.hasRewind()) {
      status.getRewindBuilder().setSequence(entry.getSequence());
      return;
    }
    status.setGeneration(getRecordedGeneration()).clearRewind();
    status.setSequence(entry.getSequence()).setPosition(entry.getPosition()).clearProof();
    if (entry.hasProof()) {
      status.setProof(entry.getProof());
    }
    recoveries.onDeliveryApplied(entry);
  }

  private void addViolation(String message) {
    status.setViolationCount(status.getViolationCount() + 1);
    if (status.getViolationsCount() < MAX_VIOLATION_MESSAGES) {
      status.addViolations(message);
    }
  }

  private void applyBranch(
      BlockBranch branch, LedgerEntry.Builder entry, CommandPacker refusedCommands) {
    Applied applied = branch.applied();
    entry.addBranchIdPrefixes(LedgerClient.getPrefix(applied.getBranchId()));
    ResourceTable.Observer observer =
        new ResourceTable.Observer() {
          @Override
          public void onViolation(String message) {
            addViolation(message);
          }

          @Override
          public void onEffect(LedgerResource resource, EffectCursor cursor) {
            if (cursor.getOperation() == EffectCursor.EXTERNAL_COMMAND) {
              runCommand(branch, resource.getName(), cursor, entry, refusedCommands);
            }
          }
        };
    status.setEffectCount(status.getEffectCount() + resources.applyBranch(applied, observer));
  }

  private void runCommand(
      BlockBranch branch,
      String resource,
      EffectCursor cursor,
      LedgerEntry.Builder entry,
      CommandPacker refusedCommands) {
    Applied applied = branch.applied();
    if (isUnseen(applied)) {
      addUnseenCommand(
          status.getUnseenCommandsBuilder(status.getUnseenCommandsCount() - 1),
          applied.getCommitTimestamp());
      addUnseenCommand(entry.getUnseenCommandsBuilder(), applied.getCommitTimestamp());
      return;
    }
    if (entry.getSkippedDecisionsCount() > 0
        && entry.getSkippedDecisionsList().contains(applied.getDecision())) {
      recoveries.onReservedCommandSkipped(applied.getDecision(), applied.getCommitTimestamp());
      return;
    }
    if (isSkippedByRecovery(entry, applied)) {
      recoveries.onCommandSkipped(applied.getCommitTimestamp());
      return;
    }
    if (entry.getNeedsConfirmation()) {
      status.setLastCommandSequence(entry.getSequence());
      lastCommandBlock = branch.sequence();
      if (status.getFirstUnconfirmedSequence() == 0) {
        status.setFirstUnconfirmedSequence(entry.getSequence());
      }
    }
    Outage outage = outages.get(resource);
    if (outage == null) {
      return;
    }
    CommandRefusal refusal =
        CommandRefusal.newBuilder()
            .setDecision(applied.getDecision())
            .setCommitTimestamp(applied.getCommitTimestamp())
            .setResource(resource)
            .setCommand(cursor.getText())
            .setReason(outage.getReason())
            .setRefusedAtUs(entry.getDeliveredAtUs())
            .build();
    refusedCommands.addCommand(refusal);
    status.setRefusedCommandCount(status.getRefusedCommandCount() + 1);
    addRefusal(refusal);
  }

  private void addRefusal(CommandRefusal refusal) {
    refusals.addLast(refusal);
    refusalByteCount += refusal.getSerializedSize();
    while (refusals.size() > MAX_REFUSALS || refusalByteCount > MAX_REFUSAL_BYTES) {
      CommandRefusal evicted = refusals.removeFirst();
      refusalByteCount -= evicted.getSerializedSize();
      evictedRefusalTimestamp = Math.max(evictedRefusalTimestamp, evicted.getCommitTimestamp());
    }
  }
}
