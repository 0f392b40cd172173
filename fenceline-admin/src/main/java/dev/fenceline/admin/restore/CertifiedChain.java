package dev.fenceline.admin.restore;

import com.google.protobuf.ByteString;
import dev.fenceline.admin.restore.RecoverySession.Inspection;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.ledger.GroupAssignments;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.InspectedReservation;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ReinstatedHeads;
import dev.fenceline.protocol.wire.RemovedShard;
import dev.fenceline.protocol.wire.RestoreAnswer;
import dev.fenceline.protocol.wire.RestoreProgress;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.ResultOrigin;
import dev.fenceline.protocol.wire.StatePage;
import dev.fenceline.protocol.wire.Vote;
import dev.fenceline.protocol.wire.ZoneCopyState;
import dev.fenceline.protocol.wire.ZoneMovePhase;
import dev.fenceline.protocol.wire.ZoneMoveStatus;
import dev.fenceline.protocol.wire.ZoneSeal;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What follows a suspended group's restore point: the contiguous blocks of the external service's
 * record, and whatever an interrupted command has reinstated. Nothing else supplies effects. The
 * chain can be long, so only a 64-bit key is kept for each of its outcomes and parts.
 */
final class CertifiedChain {
  /** A part with the indexes of the writes that no result has applied so far. */
  private record PartialPart(Applied applied, BitSet unappliedIndexes) {}

  final Inspection head;
  final ShardRecords records;

  /** Whether the record has every block that a shard of the group has acknowledged. */
  boolean isRecordComplete;

  private final RecoverySession session;
  private final RecordedExecutors executors = new RecordedExecutors();
  private final LongSet outcomeKeys = new LongOpenHashSet();
  private final LongSet partKeys = new LongOpenHashSet();

  /** By id, the parallel attempts for which the record has the home's vote, but no verdict. */
  private final Map<ByteString, ParsedAttempt> openAttempts = new LinkedHashMap<>();

  /** By attempt id, this home's votes without a verdict, since the record's last resumption. */
  private final Map<ByteString, Vote> openVotes = new LinkedHashMap<>();

  /** The ids of the attempts that the backup reserves. */
  private final Set<ByteString> reservedAttemptIds;

  /** By commit timestamp. */
  private final Map<Long, PartialPart> partialParts = new TreeMap<>();

  /** The last block of each lost history, by its restart epoch. */
  private final Map<Long, ResultOrigin> reinstatedHeads = new TreeMap<>();

  /** By move id, the seals with which the chain activates a zone. */
  private final Map<Integer, ZoneSeal> activatedSeals = new HashMap<>();

  /** By move id, the number of pages that the chain has imported. */
  private final Map<Integer, Long> importedPageCounts = new HashMap<>();

  /** The last block of the record that belongs to the recovery, or 0. */
  private long recordedSequence;

  /** The record has the lost blocks through the membership change with this generation. */
  private int recordedGeneration;

  /** The last block of the record that supplies effects, or 0. */
  private long contiguousSequence;

  private @Nullable SavedRecord saved;
  private long resumedRestartEpoch;
  private long resultCount;
  private boolean hasDroppedBlock;

  CertifiedChain(
      RecoverySession session, Inspection head, List<InspectedReservation> reservations) {
    reservedAttemptIds =
        reservations.stream()
            .map(reserved -> StreamBlock.parseResult(reserved.getVote()).getVote().getAttemptId())
            .collect(Collectors.toSet());
    this.session = session;
    this.head = head;
    records = new ShardRecords(session.access, head.receipt());
    resumedRestartEpoch = Restores.getKeptRestartEpoch(head.receipt());
  }

  /** Indexes what an interrupted command has already put into the group. */
  void indexOwnBlocks() throws IOException {
    GroupScanner.scanResults(
        session.access, head.receipt(), head.getRestore().getKeptSequence(), this::indexResult);
  }

  /**
   * Verifies and indexes the record, up to the first block that an earlier plan has dropped. If it
   * throws, the blocks so far still count.
   */
  void indexRecord(EarlierRecoveries earlier, LedgerHistory.Visitor visitor) throws IOException {
    saved =
        session.access.listBackups(head.getGroup()).isEmpty() || records.hasWholeHistory()
            ? null
            : SavedRecord.findRecord(session.access, head.receipt(), earlier).orElse(null);
    LedgerHistory history = new LedgerHistory(session.access, records, saved);
    history.visitBlocks(
        head.receipt(),
        block -> {
          block.results().forEach(executors::addResult);
          hasDroppedBlock |=
              earlier.isDropped(head.getGroup(), history.getRestartEpoch(), block.origin());
          if (block.isLost() && !hasDroppedBlock) {
            block.results().forEach(this::indexResult);
            block.results().forEach(this::indexGeneration);
            recordedSequence = block.origin().getSequence();
            contiguousSequence = block.isContiguous() ? recordedSequence : contiguousSequence;
            visitor.visitBlock(block);
          }
        });
  }

  long getContiguousSequence() {
    return contiguousSequence;
  }

  /** Lists the removed shards whose removal the record does not reach. */
  List<RemovedShard> listUncoveredShards() {
    RestoreProgress progress = head.answer().getProgress();
    return Stream.concat(
            progress.getRemovedShardsList().stream(),
            progress.getHasVersion5Backup() || !records.hasRecord()
                ? Stream.empty()
                : GroupAssignments.listUnmarkedRemovals(session.getConfig(), head.getGroup())
                    .stream())
        .filter(removed -> removed.getGeneration() > recordedGeneration)
        .toList();
  }

  private void indexGeneration(Result result) {
    recordedGeneration =
        Math.max(recordedGeneration, result.getAcknowledged().getMembershipGeneration());
  }

  @Nullable ZoneSeal findActivatedSeal(int moveId) {
    return activatedSeals.get(moveId);
  }

  long getImportedPageCount(int moveId) {
    return importedPageCounts.getOrDefault(moveId, 0L);
  }

  private void indexResult(Result result) {
    if (result.getRestore().hasReinstatedState()) {
      StatePage page = result.getRestore().getReinstatedState();
      SavedRecord.listResults(page).forEach(this::indexResult);
      for (ZoneCopyState move : SavedRecord.parseRecords(page).getActivatedMovesList()) {
        importedPageCounts.put(move.getMoveId(), move.getSeal().getPageCount());
        activatedSeals.put(move.getMoveId(), move.getSeal());
      }
    }
    if (result.getZoneMove().hasImportedPage()) {
      importedPageCounts.merge(
          result.getZoneMove().getMoveId(), result.getZoneMove().getPageCount(), Math::max);
    }
    if (result.getZoneMove().getPhase() == ZoneMovePhase.ZONE_ACTIVE) {
      activatedSeals.put(result.getZoneMove().getMoveId(), result.getZoneMove().getSeal());
    }
    for (ByteString bytes : result.getRestore().getVotedAttemptsList()) {
      ParsedAttempt attempt = ParsedAttempt.parseAttempt(session.getConfig(), bytes);
      openAttempts.put(attempt.id(), attempt);
    }
    if (result.getVerdict().hasOutcome() || result.getVerdict().hasRelease()) {
      openAttempts.remove(result.getVerdict().getAttemptId());
      openVotes.remove(result.getVerdict().getAttemptId());
    } else if (result.hasVote() && isHome(result.getVote().getDecision())) {
      openVotes.putIfAbsent(result.getVote().getAttemptId(), result.getVote());
    } else if (result.getRestore().getResumeTimestamp() != 0) {
      openVotes.clear();
    }
    if (result.getVerdict().hasOutcome()) {
      outcomeKeys.add(
          computeKey(
              result.getVerdict().getDecision(),
              result.getVerdict().getOutcome().getCommitTimestamp()));
    } else if (result.hasApplied()) {
      Applied applied = result.getApplied();
      partKeys.add(computeKey(applied.getDecision(), applied.getCommitTimestamp()));
      if (applied.getVersionsList().contains(0L)) {
        indexPartialPart(applied);
      }
    }
  }

  /**
   * A vote does not name its home, but from the first zone move on each home declares its attempts.
   */
  private boolean isHome(DecisionKey decision) {
    return session
        .getConfig()
        .getShardMap()
        .listOwners(decision.getHome())
        .equals(List.of(head.getGroup()));
  }

  private void indexPartialPart(Applied applied) {
    List<Effect> effects = PartCodec.decodePart(applied.getPart().toByteArray());
    BitSet unapplied = new BitSet();
    for (int index = 0; index < effects.size(); index++) {
      unapplied.set(
          index,
          applied.getVersions(index) == 0 && !(effects.get(index) instanceof Effect.ExpectVersion));
    }
    PartialPart earlier = partialParts.remove(applied.getCommitTimestamp());
    if (earlier != null) {
      unapplied.and(earlier.unappliedIndexes());
    }
    if (!unapplied.isEmpty()) {
      partialParts.put(applied.getCommitTimestamp(), new PartialPart(applied, unapplied));
    }
  }

  /** Lists the parallel attempts of this home that only their votes can decide. */
  List<ParsedAttempt> listOpenAttempts() {
    return List.copyOf(openAttempts.values());
  }

  /** Lists this home's recorded votes that have no verdict, with or without a declared attempt. */
  List<Vote> listOpenVotes() {
    return List.copyOf(openVotes.values());
  }

  /**
   * Returns whether the backup lacks {@code outcome}, whose home is this group. Any later block can
   * repeat an outcome, also one that an earlier restore has imported with its original sequence.
   */
  boolean isOutcomeLost(DecisionOutcome outcome) {
    return reservedAttemptIds.contains(outcome.getAttemptId())
        || (outcome.getEpoch() >= Restores.getKeptRestartEpoch(head.receipt())
            && Restores.isLost(head.getRestore(), outcome.getEpoch(), outcome.getSequence()));
  }

  boolean containsOutcome(DecisionKey decision, long commitTimestamp) {
    return outcomeKeys.contains(computeKey(decision, commitTimestamp));
  }

  boolean containsPart(DecisionKey decision, long commitTimestamp) {
    return partKeys.contains(computeKey(decision, commitTimestamp));
  }

  /**
   * Returns whether the restore has lost the block of {@code receipt}, and the record ends before
   * it.
   */
  boolean dropsBlock(Receipt receipt) {
    return receipt.getGroup() == head.getGroup()
        && receipt.getSequence() > recordedSequence
        && Restores.isLost(head.getRestore(), receipt.getEpoch(), receipt.getSequence());
  }

  private static long computeKey(DecisionKey decision, long commitTimestamp) {
    return Restores.computeFingerprint(decision) + commitTimestamp;
  }

  /** Lists, in commit order, the parts that the chain applies to only some of their resources. */
  List<Applied> listPartialParts() {
    return partialParts.values().stream().map(PartialPart::applied).toList();
  }

  /** Requires {@link #reinstateBlocks}. */
  List<ResultOrigin> listReinstatedHeads() {
    return List.copyOf(reinstatedHeads.values());
  }

  /**
   * Returns the restart epoch of the chain's last resumption, or 0. Requires {@link
   * #reinstateBlocks}.
   */
  long getResumedRestartEpoch() {
    return resumedRestartEpoch;
  }

  /** Reads the blocks that {@link #indexRecord} has taken again. */
  void visitRecord(LedgerHistory.Visitor visitor) throws IOException {
    if (recordedSequence == 0) {
      return;
    }
    long[] visitedSequence = {0};
    try {
      new LedgerHistory(session.access, records, saved)
          .visitBlocks(
              head.receipt(),
              block -> {
                if (block.origin().getSequence() <= recordedSequence) {
                  visitor.visitBlock(block);
                  visitedSequence[0] = block.origin().getSequence();
                }
              });
    } catch (IOException exception) {
      // The first read has already reported a failure after recordedSequence.
      if (visitedSequence[0] < recordedSequence) {
        throw exception;
      }
    }
    if (visitedSequence[0] < recordedSequence) {
      throw new IOException(
          "the external service's record of group=%d no longer reaches sequence=%d; run this command again"
              .formatted(head.getGroup(), recordedSequence));
    }
  }

  /**
   * Has the group repeat the record's outcomes, effects and marks. The group holds the progress.
   */
  void reinstateBlocks(ZoneRecovery zones) throws IOException {
    session.runSteps(head.receipt(), executors.createSteps());
    List<RestoreRequest.Builder> steps = new ArrayList<>();
    visitRecord(
        block -> {
          if (!reinstatedHeads.isEmpty()
              && !reinstatedHeads.containsKey(block.origin().getRestartEpoch())
              && block.isContiguous()) {
            // A restore that has reinstated nothing has no heads that end the earlier history.
            recordHeads(steps);
          }
          for (Result result : block.results()) {
            ZoneMoveStatus zoneMove = result.getZoneMove();
            if (zoneMove.hasImportedPage() || zoneMove.getPhase() == ZoneMovePhase.ZONE_ACTIVE) {
              flushSteps(steps);
              zones.repeatStep(zoneMove, block.origin());
            }
            addSteps(block.origin(), result, steps);
            if (result.getRestore().hasReinstatedState()) {
              flushSteps(steps);
            }
          }
          if (block.isContiguous()) {
            raiseHead(block.origin());
          }
          // A consumer that has missed an earlier restore needs its heads before the commits after
          // it.
          if (block.results().stream()
              .anyMatch(result -> result.getRestore().getReinstatedHeadsCount() > 0)) {
            recordHeads(steps);
          } else if (steps.size() >= Limits.MAX_REQUESTS_PER_BATCH) {
            flushSteps(steps);
          }
        });
    recordHeads(steps);
  }

  private void addSteps(ResultOrigin origin, Result result, List<RestoreRequest.Builder> steps) {
    RestoreRequest.Builder step = RestoreRequest.newBuilder();
    RestoreAnswer answer = result.getRestore();
    if (result.hasApplied()) {
      long index = resultCount++;
      if (index >= head.answer().getProgress().getReinstatedCount()) {
        step.getReinstateResultBuilder()
            .setIndex(index)
            .setApplied(result.getApplied().toBuilder().addOrigins(origin));
      }
    } else if (result.getVerdict().hasOutcome()) {
      // Without a recorded lease end, the other groups guarantee only the decision's date.
      step.setGuaranteedLeaseEnd(result.getVerdict().getLastLeaseEnd())
          .getImportOutcomeBuilder()
          .setDecision(result.getVerdict().getDecision())
          .setOutcome(result.getVerdict().getOutcome())
          .setIsLate(result.getVerdict().getIsLate());
    } else if (answer.hasReinstatedState()) {
      step.setReinstateState(answer.getReinstatedState().toBuilder().addOrigins(origin));
    } else if (answer.hasRecordedMissingPart()) {
      step.setRecordMissingPart(answer.getRecordedMissingPart());
    } else if (answer.hasMissingPart()) {
      step.setMarkMissingPart(answer.getMissingPart());
    } else if (answer.getResumeTimestamp() != 0) {
      resumedRestartEpoch = origin.getRestartEpoch();
    }
    answer.getReinstatedHeadsList().forEach(this::raiseHead);
    if (step.getStepCase() != RestoreRequest.StepCase.STEP_NOT_SET) {
      steps.add(step);
    }
  }

  private void raiseHead(ResultOrigin block) {
    reinstatedHeads.merge(
        block.getRestartEpoch(),
        block,
        BinaryOperator.maxBy(Comparator.comparingLong(ResultOrigin::getSequence)));
  }

  private void recordHeads(List<RestoreRequest.Builder> steps) throws IOException {
    flushSteps(steps);
    session.runStep(
        head.receipt(),
        RestoreRequest.newBuilder()
            .setRecordHeads(ReinstatedHeads.newBuilder().addAllHeads(reinstatedHeads.values())));
  }

  private void flushSteps(List<RestoreRequest.Builder> steps) throws IOException {
    try {
      session.runSteps(head.receipt(), steps);
    } catch (IOException exception) {
      throw new IOException(
          "the external service's record does not continue the backup: %s. Restore another backup, or remove the shard from the group"
              .formatted(
                  RecoverySession.requireRefusal(
                      exception, FencelineException.Code.INVALID_ARGUMENT)),
          exception);
    }
    steps.clear();
  }
}
