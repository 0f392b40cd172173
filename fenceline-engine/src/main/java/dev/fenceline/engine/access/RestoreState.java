package dev.fenceline.engine.access;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.block.ResultList;
import dev.fenceline.engine.reservation.Reservations;
import dev.fenceline.engine.resource.Commit;
import dev.fenceline.engine.resource.ReservedAttempt;
import dev.fenceline.engine.rules.ExecutionRules;
import dev.fenceline.engine.rules.GroupClock;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.PeerWatermark;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.protocol.wire.RestoreProgress;
import dev.fenceline.protocol.wire.RestoreRow;
import dev.fenceline.protocol.wire.RestoreStart;
import dev.fenceline.protocol.wire.RestoredReservations;
import dev.fenceline.protocol.wire.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * What a group knows of restores: its own, which its receipts declare, and those of other groups.
 * See docs/restore.md.
 */
public final class RestoreState {
  private static final int MAX_DECLARED_RESERVATIONS = 8192;

  private final int group;
  private final List<Restore> restores;
  private final RestoreRow.Builder row;
  private final Map<Integer, PeerWatermark> peerWatermarks = new TreeMap<>();

  /** For RestoreAnswer.applied_reservations of the executing block. */
  private final SortedSet<Long> appliedFingerprints = new TreeSet<>();

  private boolean isSuspended;
  private boolean isRowChanged;

  /** For the receipt of the executing block. */
  private long unboundedCommitTimestamp;

  public RestoreState(int group, StateReader reader, Receipt lastReceipt) {
    this.group = group;
    restores = new ArrayList<>(lastReceipt.getRestoresList());
    isSuspended = lastReceipt.getIsSuspended();
    byte[] value = reader.get(KeySpace.RESTORE.createKey(0));
    row =
        value == null
            ? RestoreRow.newBuilder()
            : KeySpace.parseRow(RestoreRow.parser(), value).toBuilder();
    row.getPeerWatermarksList()
        .forEach(watermark -> peerWatermarks.put(watermark.getGroup(), watermark));
  }

  /** Suspends the group if the block after {@code lastReceipt} names a new restart epoch. */
  public void startBlock(
      long restartEpoch, Receipt lastReceipt, long lastTimestamp, ExecutionRules rules) {
    unboundedCommitTimestamp = 0;
    if (rules.followsRecoveryPlans() && !row.hasWatermarkStartTimestamp()) {
      row.setWatermarkStartTimestamp(lastTimestamp);
      isRowChanged = true;
    }
    if (restartEpoch <= Restores.getRestartEpoch(lastReceipt)) {
      return;
    }
    Restore.Builder restore;
    if (isSuspended) {
      // The backup is from an unfinished import, which continues from the same cut.
      restore = restores.removeLast().toBuilder().clearOperatorSignature();
    } else {
      restore = Restore.newBuilder().setKeptSequence(lastReceipt.getSequence());
      if (lastReceipt.getSequence() > 0) {
        restore.setKeptReceiptHash(
            Digests.computeDigest(Digests.Domain.RECEIPT, lastReceipt.toByteArray()));
      }
      if (rules.recordsKeptEpoch()) {
        restore.setKeptEpoch(lastReceipt.getEpoch());
      }
      updateProgress()
          .clear()
          .setKeptTimestamp(lastTimestamp)
          .setHasVersion5Backup(rules.replicatesConsumerRoles() && lastReceipt.getSequence() > 0);
      row.clearMaxRestoredTimestamp().clearHasDeclaredReservations();
    }
    if (restores.size() == Restores.MAX_RESTORES_PER_RECEIPT) {
      restores.removeFirst();
    }
    restores.add(restore.setRestartEpoch(restartEpoch).build());
    isSuspended = true;
  }

  /** Returns the restart epoch of the executing block's history, or 0 for the original one. */
  public long getRestartEpoch() {
    return restores.isEmpty() ? 0 : restores.getLast().getRestartEpoch();
  }

  public boolean isSuspended() {
    return isSuspended;
  }

  public boolean awaitsAcceptance() {
    return isSuspended && restores.getLast().getOperatorSignature().isEmpty();
  }

  /** Refuses a request whose result a lost block could contradict. */
  public void checkRequest(Request.KindCase kind) throws RefusalException {
    if (kind != Request.KindCase.RESTORE
        && kind != Request.KindCase.ZONE_MOVE
        && kind != Request.KindCase.FINALIZE
        && kind != Request.KindCase.CERTIFIED_RESULTS
        && kind != Request.KindCase.MEMBERSHIP_CHANGE
        && kind != Request.KindCase.ADVANCE_CLOCK) {
      checkNotSuspended();
    }
  }

  public void checkNotSuspended() throws RefusalException {
    if (isSuspended) {
      throw new RefusalException(ErrorCode.RESTORE_PENDING, ReasonCode.GROUP_SUSPENDED, group);
    }
  }

  /** Returns whether a restore of this group has discarded the block with these numbers. */
  public boolean isLost(long epoch, long sequence) {
    return restores.stream().anyMatch(restore -> Restores.isLost(restore, epoch, sequence));
  }

  /** Records the operator's signature. A later one replaces it, as after a change of the key. */
  public void acceptRestore(long restartEpoch, ByteString signature) throws RefusalException {
    for (int index = 0; index < restores.size(); index++) {
      if (restores.get(index).getRestartEpoch() == restartEpoch) {
        restores.set(
            index,
            restores.get(index).toBuilder()
                .setOperatorSignature(signature)
                .clearKeptEpoch()
                .build());
        return;
      }
    }
    throw new RefusalException(
        ErrorCode.INVALID_ARGUMENT, ReasonCode.RESTORE_UNKNOWN, group, restartEpoch);
  }

  /** Throws unless the restore with {@code restartEpoch} is accepted and not yet resumed. */
  public void checkImporting(long restartEpoch) throws RefusalException {
    if (!isSuspended
        || restores.getLast().getRestartEpoch() != restartEpoch
        || restores.getLast().getOperatorSignature().isEmpty()) {
      throw new RefusalException(
          ErrorCode.INVALID_ARGUMENT, ReasonCode.GROUP_NOT_SUSPENDED, group, restartEpoch);
    }
  }

  /** Returns whether the group runs in the history that began with {@code restartEpoch}. */
  public boolean hasResumed(long restartEpoch) {
    return !isSuspended && getRestartEpoch() == restartEpoch;
  }

  public void endSuspension() {
    isSuspended = false;
  }

  /**
   * Returns 0 unless {@link #recordMaxRestoredTimestamp} has recorded it for the last restore, and
   * each reservation from before then is settled: a reconstructed outcome can commit any of them
   * above its timestamp limit.
   *
   * @param allowsProvisionalBound whether to disregard the reservations that have such a limit
   */
  public long getMaxRestoredTimestamp(Reservations reservations, boolean allowsProvisionalBound) {
    boolean isUnbounded =
        selectRestoredAttempts(reservations)
            .anyMatch(reserved -> !allowsProvisionalBound || !reserved.hasTimestampLimit());
    return isUnbounded ? 0 : row.getMaxRestoredTimestamp();
  }

  /**
   * Bounds, once at the resumption, the timestamps of the commits that the lost history may have
   * applied too. It advances {@code clock} to that bound, so that every new commit exceeds it.
   */
  public void recordMaxRestoredTimestamp(GroupClock clock, Reservations reservations) {
    if (restores.isEmpty() || isSuspended || row.getMaxRestoredTimestamp() != 0) {
      return;
    }
    reservations.listAttempts().stream()
        .filter(ReservedAttempt::hasTimestampLimit)
        .forEach(reserved -> clock.observeTimestamp(reserved.getTimestampLimit()));
    row.setResumeTimestamp(clock.getTimestamp()).setMaxRestoredTimestamp(clock.getTimestamp());
    isRowChanged = true;
  }

  /**
   * Records the bound of a group that resumed under earlier rules, and declares it in the receipt.
   */
  public void declareMissingBound(GroupClock clock, Reservations reservations) {
    if (row.getMaxRestoredTimestamp() == 0) {
      recordMaxRestoredTimestamp(clock, reservations);
      unboundedCommitTimestamp = row.getMaxRestoredTimestamp();
    }
  }

  /**
   * Declares in the receipt a commit that the recorded bound may not cover: {@code reserved} has no
   * timestamp window, or a reconstructed outcome has the timestamp of a later attempt.
   */
  public void onReservationCommitted(ReservedAttempt reserved, long commitTimestamp) {
    boolean isBounded =
        reserved.hasTimestampLimit() && commitTimestamp <= reserved.getTimestampLimit();
    if (isBounded || !precedesResumption(reserved)) {
      return;
    }
    unboundedCommitTimestamp = Math.max(unboundedCommitTimestamp, commitTimestamp);
    if (row.getMaxRestoredTimestamp() != 0 && commitTimestamp > row.getMaxRestoredTimestamp()) {
      row.setMaxRestoredTimestamp(commitTimestamp);
      isRowChanged = true;
    }
  }

  /** Returns, once for each resumption, the result that names the unsettled reservations. */
  public Optional<Result> declareReservations(Reservations reservations) {
    if (restores.isEmpty() || isSuspended || row.getHasDeclaredReservations()) {
      return Optional.empty();
    }
    row.setHasDeclaredReservations(true);
    isRowChanged = true;
    Result.Builder result = Result.newBuilder();
    result.getRestoreBuilder().setRestoredReservations(describeReservations(reservations));
    return Optional.of(result.build());
  }

  public void onCommitsApplied(List<Commit> commits) {
    long resumeTimestamp = row.getResumeTimestamp();
    if (resumeTimestamp == 0) {
      return;
    }
    for (Commit commit : commits) {
      if (commit.admittedTimestamp <= resumeTimestamp) {
        appliedFingerprints.add(Restores.computeFingerprint(commit.parseDecision()));
      }
    }
  }

  /** Names the restored reservations that the block applies, whatever their total count. */
  public void declareAppliedReservations(ResultList results) {
    if (appliedFingerprints.isEmpty()) {
      return;
    }
    for (List<Long> fingerprints :
        appliedFingerprints.stream()
            .gather(Gatherers.windowFixed(MAX_DECLARED_RESERVATIONS))
            .toList()) {
      Result.Builder result = Result.newBuilder();
      result.getRestoreBuilder().addAllAppliedReservations(fingerprints);
      results.appendResult(result.build().toByteArray());
    }
    appliedFingerprints.clear();
  }

  public RestoredReservations describeReservations(Reservations reservations) {
    List<Long> fingerprints =
        selectRestoredAttempts(reservations)
            .map(
                reserved -> Restores.computeFingerprint(reserved.attempt().attempt().getDecision()))
            .distinct()
            .limit(MAX_DECLARED_RESERVATIONS + 1)
            .sorted()
            .toList();
    return fingerprints.size() > MAX_DECLARED_RESERVATIONS
        ? RestoredReservations.newBuilder().setIsOverflowed(true).build()
        : RestoredReservations.newBuilder().addAllDecisionFingerprints(fingerprints).build();
  }

  private Stream<ReservedAttempt> selectRestoredAttempts(Reservations reservations) {
    return reservations.listAttempts().stream()
        .takeWhile(this::precedesResumption)
        .filter(ReservedAttempt::hasReservedPart);
  }

  private boolean precedesResumption(ReservedAttempt reserved) {
    return reserved.proposedTimestamp() <= row.getResumeTimestamp();
  }

  /** Returns whether {@code reserved} can be from a backup. */
  public boolean mayBeRestored(ReservedAttempt reserved) {
    return isSuspended || precedesResumption(reserved);
  }

  /** Returns the highest reinstated timestamp that has passed a reserved part, or 0. */
  public long getOvertakingTimestamp(ReservedAttempt reserved, int candidateIndex) {
    int index = findOvertakenPart(reserved, candidateIndex);
    return index < 0 ? 0 : row.getOvertakenParts(index).getTimestamp();
  }

  public void recordOvertakenPart(ReservedAttempt reserved, int candidateIndex, long timestamp) {
    int index = findOvertakenPart(reserved, candidateIndex);
    RestoreRow.OvertakenPart.Builder part =
        index < 0 ? row.addOvertakenPartsBuilder() : row.getOvertakenPartsBuilder(index);
    part.setAttemptId(reserved.attempt().id())
        .setCandidateIndex(candidateIndex)
        .setTimestamp(Math.max(part.getTimestamp(), timestamp));
    isRowChanged = true;
  }

  /** Removes the overtaken parts of the reservations that have ended. */
  public void pruneOvertakenParts(Reservations reservations) {
    Set<ByteString> attemptIds =
        reservations.listAttempts().stream()
            .map(reserved -> reserved.attempt().id())
            .collect(Collectors.toSet());
    List<RestoreRow.OvertakenPart> parts =
        row.getOvertakenPartsList().stream()
            .filter(part -> attemptIds.contains(part.getAttemptId()))
            .toList();
    row.clearOvertakenParts().addAllOvertakenParts(parts);
    isRowChanged = true;
  }

  private int findOvertakenPart(ReservedAttempt reserved, int candidateIndex) {
    for (int index = 0; index < row.getOvertakenPartsCount(); index++) {
      RestoreRow.OvertakenPartOrBuilder part = row.getOvertakenPartsOrBuilder(index);
      if (part.getCandidateIndex() == candidateIndex
          && part.getAttemptId().equals(reserved.attempt().id())) {
        return index;
      }
    }
    return -1;
  }

  public RestoreProgress getProgress() {
    return row.getProgress();
  }

  public RestoreProgress.Builder updateProgress() {
    isRowChanged = true;
    return row.getProgressBuilder();
  }

  /** A shard that a suspended group removes may have delivered lost blocks. */
  public void recordRemovedShard(int consumer, int generation) {
    if (isSuspended) {
      updateProgress().addRemovedShardsBuilder().setConsumer(consumer).setGeneration(generation);
    }
  }

  /** A new shard replaces the removed ones: its recovery declares whether it has their record. */
  public void clearRemovedShards() {
    if (isSuspended && getProgress().getRemovedShardsCount() > 0) {
      updateProgress().clearRemovedShards();
    }
  }

  /** From now on, refuses the certificates of the blocks that {@code head} declares as lost. */
  public void voidLostBlocks(Receipt head, ExecutionRules rules) {
    for (Restore restore : head.getRestoresList()) {
      RestoreRow.VoidedBlocks voided =
          RestoreRow.VoidedBlocks.newBuilder()
              .setGroup(head.getGroup())
              .setRestore(
                  restore.toBuilder()
                      .clearKeptReceiptHash()
                      .clearOperatorSignature()
                      .clearKeptEpoch())
              .setAwaitsAcceptance(
                  rules.tracksPendingAcceptances() && restore.getOperatorSignature().isEmpty())
              .build();
      if (!row.getVoidedBlocksList().contains(voided)) {
        row.addVoidedBlocks(voided);
        isRowChanged = true;
      }
    }
    if (head.getRestoresCount() > 0 && !Restores.awaitsAcceptance(head)) {
      removeReplacedRestores(head);
    }
  }

  /**
   * Removes the unsigned restores that the last one of {@code head} has replaced. It may have kept
   * blocks above their cuts, and has voided all others.
   */
  private void removeReplacedRestores(Receipt head) {
    for (int index = row.getVoidedBlocksCount() - 1; index >= 0; index--) {
      RestoreRow.VoidedBlocks voided = row.getVoidedBlocks(index);
      long restartEpoch = voided.getRestore().getRestartEpoch();
      if (voided.getGroup() == head.getGroup()
          && voided.getAwaitsAcceptance()
          && restartEpoch > Restores.getKeptRestartEpoch(head)
          && restartEpoch < Restores.getRestartEpoch(head)) {
        row.removeVoidedBlocks(index);
        isRowChanged = true;
      }
    }
  }

  public List<RestoreStart> listVoidedHistories() {
    Map<Integer, Long> epochsByGroup = new TreeMap<>();
    for (RestoreRow.VoidedBlocks voided : row.getVoidedBlocksList()) {
      epochsByGroup.merge(voided.getGroup(), voided.getRestore().getRestartEpoch(), Math::max);
    }
    return epochsByGroup.entrySet().stream()
        .map(
            entry ->
                RestoreStart.newBuilder()
                    .setGroup(entry.getKey())
                    .setRestartEpoch(entry.getValue())
                    .build())
        .toList();
  }

  /** Lists the restores of {@code otherGroup} after which it may have resumed. */
  public List<Restore> listAcceptedRestores(int otherGroup) {
    return row.getVoidedBlocksList().stream()
        .filter(voided -> voided.getGroup() == otherGroup && !voided.getAwaitsAcceptance())
        .map(RestoreRow.VoidedBlocks::getRestore)
        .toList();
  }

  /** Returns whether a restore of its group has discarded the block of {@code receipt}. */
  boolean isVoid(Receipt receipt) {
    return isVoid(receipt.getGroup(), receipt.getEpoch(), receipt.getSequence());
  }

  public boolean isVoid(int otherGroup, long epoch, long sequence) {
    for (int index = 0; index < row.getVoidedBlocksCount(); index++) {
      RestoreRow.VoidedBlocks voided = row.getVoidedBlocks(index);
      if (voided.getGroup() == otherGroup
          && Restores.isLost(voided.getRestore(), epoch, sequence)) {
        return true;
      }
    }
    return false;
  }

  /** Raises the watermark of the group of {@code receipt}, on whose result this group acts. */
  void observeReceipt(Receipt receipt) {
    if (!row.hasWatermarkStartTimestamp() || receipt.getIsSuspended()) {
      return;
    }
    PeerWatermark watermark = getPeerWatermark(receipt.getGroup());
    long restartEpoch = Restores.getRestartEpoch(receipt);
    if (restartEpoch > watermark.getRestartEpoch()
        || (restartEpoch == watermark.getRestartEpoch()
            && receipt.getSequence() > watermark.getSequence())) {
      peerWatermarks.put(
          receipt.getGroup(),
          PeerWatermark.newBuilder()
              .setGroup(receipt.getGroup())
              .setRestartEpoch(restartEpoch)
              .setSequence(receipt.getSequence())
              .build());
      isRowChanged = true;
    }
  }

  public PeerWatermark getPeerWatermark(int otherGroup) {
    return peerWatermarks.getOrDefault(otherGroup, PeerWatermark.getDefaultInstance());
  }

  public long getWatermarkStartTimestamp() {
    return row.getWatermarkStartTimestamp();
  }

  /** Returns a receipt that holds only the declaration of the restores. */
  public Receipt.Builder startReceipt() {
    return Receipt.newBuilder()
        .addAllRestores(restores)
        .setIsSuspended(isSuspended)
        .setUnboundedCommitTimestamp(unboundedCommitTimestamp);
  }

  public void captureChanges(Checkpoint checkpoint) {
    if (isRowChanged) {
      row.clearPeerWatermarks().addAllPeerWatermarks(peerWatermarks.values());
      byte[] value = row.build().toByteArray();
      checkpoint.addChange(writer -> writer.put(KeySpace.RESTORE.createKey(0), value));
      isRowChanged = false;
    }
  }
}
