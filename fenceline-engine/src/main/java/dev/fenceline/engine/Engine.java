package dev.fenceline.engine;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.block.BlockInput;
import dev.fenceline.engine.block.BlockOutput;
import dev.fenceline.engine.block.ResultList;
import dev.fenceline.engine.group.GroupState;
import dev.fenceline.engine.query.Barrier;
import dev.fenceline.engine.query.HashedLaunchBarrier;
import dev.fenceline.engine.query.LaunchBarrier;
import dev.fenceline.engine.query.MissingResults;
import dev.fenceline.engine.query.Queries;
import dev.fenceline.engine.query.ResourceScan;
import dev.fenceline.engine.resource.Feasibility;
import dev.fenceline.engine.resource.ReservedAttempt;
import dev.fenceline.engine.resource.ResolvedPart;
import dev.fenceline.engine.resource.Resource;
import dev.fenceline.engine.rules.GroupClock;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.DecisionIds;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.crypto.MerkleTree;
import dev.fenceline.protocol.effect.PartRecords;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.ConsumerPosition;
import dev.fenceline.protocol.wire.EffectFailure;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.GroupConfig;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.RestoreStart;
import dev.fenceline.protocol.wire.ScanAnswer;
import dev.fenceline.protocol.wire.SettlementProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The state machine of one group. See docs/commit-protocol.md. Not thread-safe. */
public final class Engine implements StateMachine {
  /** Under load these limits, rather than the interval, bound the work of a restart. */
  private static final int CHECKPOINT_RESULT_BYTES = 32 << 20;

  private static final int CHECKPOINT_BLOCK_COUNT = 4096;

  /** The memory of the inputs, results and decision rows that await the next checkpoint. */
  static final int CHECKPOINT_RETAINED_BYTES = 32 << 20;

  /** The objects and the Merkle tree nodes of one result. */
  private static final int RESULT_OVERHEAD_BYTES = 128;

  private final GroupState state;
  private final Queries queries;
  private final BlockExecutor executor;
  private final MissingResults missingResults;
  private final long checkpointIntervalMs;
  private long checkpointClockMs;
  private long checkpointSequence;
  private long resultBytesSinceCheckpoint;
  private long retainedBytesSinceCheckpoint;

  /**
   * Restores the state of the last checkpoint that {@code reader} returns.
   *
   * @param hashSeed a secret that prevents chosen collisions in memory, and affects no result
   */
  public Engine(
      ClusterConfig config,
      int group,
      CertificateVerifier verifier,
      StateReader reader,
      long hashSeed) {
    state = new GroupState(config, group, verifier, reader, hashSeed);
    queries = new Queries(state);
    executor = new BlockExecutor(state, queries);
    missingResults = new MissingResults(state, reader);
    checkpointIntervalMs = config.getSetting(Setting.CHECKPOINT_INTERVAL_MS);
    checkpointClockMs = state.clock.getNowMs();
    checkpointSequence = state.lastReceipt.getSequence();
  }

  @Override
  public BlockOutput executeBlock(BlockInput block) {
    if (block.sequence() != state.lastReceipt.getSequence() + 1) {
      throw new IllegalArgumentException(
          "block sequence=%d does not follow sequence=%d"
              .formatted(block.sequence(), state.lastReceipt.getSequence()));
    }
    state.cache.evictEntries();
    state.startBlock(block);
    ResultList resultList = executor.executeRequests(block);
    List<ByteString> results = resultList.getResults();
    MerkleTree tree = resultList.createTree();
    state.lastReceipt = createReceipt(block, tree, results.size());
    BlockResults blockResults =
        BlockResults.newBuilder()
            .setReceipt(state.lastReceipt.toByteString())
            .addAllResults(results)
            .build();
    state.outbox.putBlock(block.sequence(), blockResults);
    resultBytesSinceCheckpoint += blockResults.getSerializedSize();
    retainedBytesSinceCheckpoint += computeRetainedBytes(block, blockResults);
    Checkpoint checkpoint = captureCheckpointIfDue();
    state.adoptConfiguredRules();
    return new BlockOutput(
        blockResults,
        tree,
        state.committedDecisionCount,
        state.staleEpochCount,
        resultList.outboundResults,
        resultList.pageLoadCounts,
        checkpoint);
  }

  @Override
  public void onCheckpointStored(long sequence) {
    state.onCheckpointStored(sequence);
  }

  @Override
  public Receipt getLastReceipt() {
    return state.lastReceipt;
  }

  @Override
  public @Nullable EffectFailure[] speculateParts(Principal coordinator, List<byte[]> parts)
      throws RefusalException {
    state.cache.evictAfterGrowth();
    ResolvedPart[] resolved = state.resources.resolveTransientParts(coordinator, parts);
    @Nullable EffectFailure[] failures = new EffectFailure[resolved.length];
    for (int index = 0; index < resolved.length; index++) {
      Feasibility.Failure failure = Feasibility.findFailure(resolved[index]);
      failures[index] = failure == null ? null : failure.toMessage(state.group);
    }
    return failures;
  }

  @Override
  public long getPageLoadCount() {
    return state.cache.getPageLoadCount();
  }

  @Override
  public LaunchBarrier createLaunchBarrier(List<PartRecords> launches) {
    return new HashedLaunchBarrier(state, launches);
  }

  @Override
  public long[] takeReleasedBlockers() {
    return state.reservations.blockers.takeReleased(state.clock.getTimestamp());
  }

  @Override
  public Barrier createBarrier(Principal reader, Query query) throws RefusalException {
    state.cache.evictEntries();
    Barrier barrier = queries.createBarrier(reader, query);
    if (missingResults.lacksResults(query)) {
      throw new RefusalException(
          ErrorCode.UNAVAILABLE, "the replica is still fetching the history that the query reads");
    }
    return barrier;
  }

  @Override
  public boolean lacksResults(Query query, long boundary) {
    state.cache.evictAfterGrowth();
    return missingResults.lacksResults(query, boundary);
  }

  @Override
  public Answer answerQuery(Principal reader, Query query) {
    return queries.answerQuery(reader, query);
  }

  @Override
  public Barrier createScanBarrier(Principal reader, ResourceScan scan) throws RefusalException {
    return scan.createBarrier(state, reader);
  }

  @Override
  public @Nullable ScanAnswer runScanStep(ResourceScan scan) throws RefusalException {
    return scan.runStep(state, missingResults);
  }

  @Override
  public long getGroupClockMs(long wallClockMs) {
    return state.projectClockMs(wallClockMs);
  }

  @Override
  public @Nullable GroupConfig getGroupConfig() {
    return state.groupConfig;
  }

  @Override
  public RulesVersion getRulesVersion() {
    return state.rules.getVersion();
  }

  @Override
  public List<RestoreStart> listVoidedHistories() {
    return state.restores.listVoidedHistories();
  }

  @Override
  public long getTimestamp() {
    return state.clock.getTimestamp();
  }

  @Override
  public double getQuotaUse() {
    return state.quotas.getUse();
  }

  @Override
  public int getReservationCount() {
    return state.reservations.listAttempts().size();
  }

  @Override
  public SettlementProgress getSettlementProgress() {
    LongStream reserved =
        state.reservations.listAttempts().stream()
            .limit(1)
            .mapToLong(ReservedAttempt::proposedTimestamp);
    LongStream queued =
        state.commitOrder.listQueuedCommits().stream()
            .mapToLong(commit -> commit.admittedTimestamp);
    LongStream backlogged =
        state.backlog.listBacklogs().stream()
            .mapToLong(backlog -> backlog.getSums().getOldestAdmittedTimestamp());
    return SettlementProgress.newBuilder()
        .setSequence(state.lastReceipt.getSequence())
        .setEpoch(state.lastReceipt.getEpoch())
        .setTimestamp(state.clock.getTimestamp())
        .setOldestUnsettledTimestamp(
            LongStream.concat(reserved, LongStream.concat(queued, backlogged)).min().orElse(0))
        .build();
  }

  @Override
  public boolean isBacklogDue() {
    return state.isBacklogDue();
  }

  @Override
  public long estimateDrainBytes() {
    return state.backlog.estimateDrainBytes(state.reservations.listAttempts());
  }

  @Override
  public boolean isClockAdvanceDue(long wallClockMs) {
    return state.reservations.findElapsedTimestampLimit(getGroupClockMs(wallClockMs))
        > state.clock.getTimestamp();
  }

  @Override
  public boolean isClockStalled(long wallClockMs) {
    return getReservationCount() > 0
        && state.clock.isBackwardJump(GroupClock.clampTimeMs(wallClockMs));
  }

  @Override
  public boolean isChangedAfter(String resource, long sequence) {
    return state.resources.getResource(resource).history.hasVersionAfter(sequence);
  }

  @Override
  public boolean isResolvePremature(ParsedAttempt attempt) {
    return state.restores.isSuspended()
        || (attempt.homeGroup() == state.group
            && state.reservations.findAttempt(DecisionIds.createDecisionId(attempt), attempt.id())
                != null);
  }

  @Override
  public List<Reservation> listReservations(long wallClockMs, long minimumAgeMs, int limit) {
    long nowMs = getGroupClockMs(wallClockMs);
    List<Reservation> listed = new ArrayList<>();
    for (ReservedAttempt reserved : state.reservations.listAttempts()) {
      long ageMs = nowMs - reserved.reservedAtMs();
      if (ageMs < minimumAgeMs || listed.size() >= limit) {
        break;
      }
      List<String> names =
          reserved.listResources().stream().map(Resource::getName).distinct().toList();
      listed.add(new Reservation(reserved.attempt(), ageMs, names, listAwaitedGroups(reserved)));
    }
    return listed;
  }

  @Override
  public boolean isAwaitingResult(ParsedAttempt attempt, int group) {
    ReservedAttempt reserved =
        state.reservations.findAttempt(DecisionIds.createDecisionId(attempt), attempt.id());
    return reserved != null && listAwaitedGroups(reserved).contains(group);
  }

  private List<Integer> listAwaitedGroups(ReservedAttempt reserved) {
    int homeGroup = reserved.attempt().homeGroup();
    return homeGroup == state.group ? reserved.tally().listMissingGroups() : List.of(homeGroup);
  }

  @Override
  public long getConfirmedTimeMs() {
    return state.retention.getConfirmedTimeMs();
  }

  @Override
  public long getRetentionTimeMs() {
    return state.retention.getRetentionTimeMs();
  }

  @Override
  public long findDueTimeReportMs(int replicaIndex, long steadyTimeMs) {
    return state.retention.findDueTimeReportMs(replicaIndex, steadyTimeMs);
  }

  @Override
  public boolean isDecisionMigrationDue() {
    return state.rules.retainsCommitsByLeaseEnd()
        && !state.decisions.migration.isComplete()
        && !state.restores.isSuspended();
  }

  @Override
  public boolean isDecisionMigrationStored() {
    return missingResults.isDecisionMigrationStored();
  }

  @Override
  public List<Integer> listAwaitedWatermarks() {
    return state.retention.listAwaitedWatermarks();
  }

  @Override
  public List<ConsumerPosition> listConsumerPositions() {
    return state.retention.listConsumerPositions();
  }

  @Override
  public long getPrunedSequence() {
    return state.retention.getPrunedSequence();
  }

  @Override
  public long getHeldSequence() {
    return state.retention.getHeldSequence();
  }

  @Override
  public OptionalLong findImportedPageCount() {
    ZoneMove move = state.authorizer.getAppliedLog().findOpenZoneMove();
    return move == null || move.target() != state.group
        ? OptionalLong.empty()
        : OptionalLong.of(state.zoneMoves.getRow(move).getPageCount());
  }

  @Override
  public long getPruningPausedAtSequence() {
    return state.retention.getPausedAtSequence();
  }

  /** Returns the estimated memory of the cached resources and lease pages. */
  public long getCacheByteCount() {
    return state.cache.getByteCount();
  }

  private Receipt createReceipt(BlockInput block, MerkleTree tree, int resultCount) {
    return state
        .restores
        .startReceipt()
        .setClusterId(state.config.clusterId())
        .setGroup(state.group)
        .setSequence(block.sequence())
        .setEpoch(block.epoch())
        .setBlockHash(block.blockHash())
        .setResultsRoot(tree.getRoot())
        .setResultCount(resultCount)
        .setParentReceiptHash(
            block.sequence() == 1
                ? ByteString.EMPTY
                : Digests.computeDigest(Digests.Domain.RECEIPT, state.lastReceipt.toByteArray()))
        .build();
  }

  /** Results count twice, since the rows of the decision index repeat some of them. */
  private static long computeRetainedBytes(BlockInput block, BlockResults results) {
    long byteCount =
        2L * results.getSerializedSize() + (long) results.getResultsCount() * RESULT_OVERHEAD_BYTES;
    for (ParsedBatch batch : block.batches()) {
      byteCount += batch.signed().getBody().size();
    }
    for (byte[] part : block.parts()) {
      byteCount += part.length;
    }
    return byteCount;
  }

  private @Nullable Checkpoint captureCheckpointIfDue() {
    if (state.clock.getNowMs() - checkpointClockMs < checkpointIntervalMs
        && resultBytesSinceCheckpoint < CHECKPOINT_RESULT_BYTES
        && state.sequence - checkpointSequence < CHECKPOINT_BLOCK_COUNT
        && (retainedBytesSinceCheckpoint < CHECKPOINT_RETAINED_BYTES
            || !state.rules.limitsCheckpointBytes())
        && !state.hasUnstoredMembershipChange()
        && !state.redoLog.isFull()) {
      return null;
    }
    checkpointClockMs = state.clock.getNowMs();
    checkpointSequence = state.sequence;
    resultBytesSinceCheckpoint = 0;
    Checkpoint checkpoint = state.captureCheckpoint();
    checkpoint.addRetainedBytes(retainedBytesSinceCheckpoint);
    retainedBytesSinceCheckpoint = 0;
    return checkpoint;
  }
}
