package dev.fenceline.admin.restore;

import dev.fenceline.admin.receipt.CertificateSource;
import dev.fenceline.admin.restore.RecoverySession.Inspection;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.certificate.VoteCertificates;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.AcceptedRestore;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.InspectedReservation;
import dev.fenceline.protocol.wire.PeerWatermark;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.RecoveryPlan;
import dev.fenceline.protocol.wire.RecoveryRecord;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.protocol.wire.RestoreAnswer;
import dev.fenceline.protocol.wire.RestoreProgress;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.ZoneCopyState;
import dev.fenceline.protocol.wire.ZoneSeal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Opens the sources of a recovery, and reports each that is incomplete or contradicts a restore.
 */
final class RecoverySources {
  /** Receives a result, and the source that has it. */
  interface ResultVisitor {
    void visitResult(RecoverySource source, Result result) throws IOException;
  }

  final RecoverySession session;
  final CertificateSource files;
  final RecoveryReport report;

  /** By group, the first inspection of each group that is not excluded. */
  final SortedMap<Integer, Inspection> heads;

  /** By suspended group. */
  final SortedMap<Integer, CertifiedChain> chains = new TreeMap<>();

  final EarlierRecoveries earlier = new EarlierRecoveries();

  /**
   * By suspended group. Every commit whose outcome or part its backup lacks has a higher timestamp.
   */
  private final Map<Integer, Long> lossTimestamps = new HashMap<>();

  private final Map<Integer, RestoreLineage> lineages = new HashMap<>();
  private final Path clusterRoot;

  RecoverySources(
      RecoverySession session,
      SortedMap<Integer, Inspection> heads,
      CertificateSource files,
      Path clusterRoot,
      RecoveryReport report) {
    this.session = session;
    this.heads = heads;
    this.files = files;
    this.clusterRoot = clusterRoot;
    this.report = report;
  }

  /** It changes no group. */
  void openSources() throws IOException {
    readEarlierPlans();
    earlier.addLog(session.getLog(), heads);
    for (Inspection head : heads.values()) {
      if (head.isSuspended()) {
        openChain(head);
      }
    }
    checkGroups();
    files.visitCertificates(this::checkCertificate);
  }

  /** Returns whether the backup of {@code group} may lack a commit with this timestamp. */
  boolean mayBeLost(int group, long commitTimestamp) {
    return commitTimestamp > lossTimestamps.getOrDefault(group, Long.MAX_VALUE);
  }

  private void readEarlierPlans() throws IOException {
    PlanStore store = new PlanStore(session, clusterRoot);
    for (RecoveryRecord recovery : session.getLog().listRecoveries()) {
      Optional<RecoveryPlan> plan = store.readPlan(recovery, heads.keySet());
      plan.ifPresent(earlier::addPlan);
      for (AcceptedRestore restore : recovery.getRestoresList()) {
        if (plan.isEmpty() && followsBackup(restore)) {
          report.addIncomplete(
              new RecoverySource(store.getFile(recovery).toString()),
              "the backup of group=%d precedes this plan, and no group has it. Copy the file from the directory in which that restore was accepted, or restore a later backup"
                  .formatted(restore.getGroup()),
              Waiver.ofPlan(restore.getGroup(), recovery));
        }
      }
    }
  }

  private boolean followsBackup(AcceptedRestore restore) {
    Inspection head = heads.get(restore.getGroup());
    return head != null
        && head.isSuspended()
        && restore.getRestartEpoch() > Restores.getKeptRestartEpoch(head.receipt());
  }

  private void openChain(Inspection head) throws IOException {
    int group = head.getGroup();
    RestoreProgress progress = head.answer().getProgress();
    List<InspectedReservation> reservations = session.listReservations(group);
    lossTimestamps.put(
        group,
        LongStream.concat(
                reservations.stream().mapToLong(InspectedReservation::getProposedTimestamp),
                LongStream.of(progress.getLowestUnboundTimestamp()))
            .filter(proposal -> proposal != 0)
            .map(proposal -> proposal - 1)
            .reduce(progress.getKeptTimestamp(), Math::min));
    lineages.put(group, new RestoreLineage(session.access, head.receipt()));
    checkRestores(RecoverySource.MEMBERSHIP_LOG, group, session.getLog().listRestores(group));
    CertifiedChain chain = new CertifiedChain(session, head, reservations);
    chains.put(group, chain);
    chain.indexOwnBlocks();
    int problemCount = report.listProblems().size();
    chain.records.openShards(report);
    try {
      chain.indexRecord(
          earlier,
          block -> {
            earlier.addReceipt(block.receipt());
            report.addRecordedBlock(chain, block);
          });
    } catch (IOException exception) {
      chain.records.reportFailure(report, exception);
    }
    UnreadConsumers.reportConsumers(session.access, chain, report);
    chain.isRecordComplete =
        chain.records.hasRecord() && report.listProblems().size() == problemCount;
    checkEmptyRestart(chain);
  }

  /** A group that restarts empty may do so from a backup whose results still have its commits. */
  private void checkEmptyRestart(CertifiedChain chain) {
    int group = chain.head.getGroup();
    long keptSequence =
        session.getLog().listRestores(group).stream()
            .mapToLong(Restore::getKeptSequence)
            .max()
            .orElse(0);
    if (chain.head.getRestore().getKeptSequence() == 0
        && !chain.isRecordComplete
        && chain.getContiguousSequence() < keptSequence) {
      report.addIncomplete(
          new RecoverySource("a backup of group=" + group),
          "the group has restarted empty, and no source has the blocks through sequence=%d, which an earlier restore has kept. Pass the backup that `restore` has cut back with --backup, or restore from one that is not cut back"
              .formatted(keptSequence),
          Waiver.ofBackup(group));
    }
  }

  /**
   * Compares each group with each restore. Pruning continues during a scan, so this also follows
   * it. Returns the groups that have pruned blocks which may hold lost commits.
   */
  Set<Integer> checkGroups() throws IOException {
    Set<Integer> prunedGroups = new TreeSet<>();
    for (CertifiedChain chain : chains.values()) {
      int restoredGroup = chain.head.getGroup();
      for (int group : heads.keySet()) {
        if (group == restoredGroup) {
          continue;
        }
        RestoreAnswer answer = session.inspectGroup(group, restoredGroup).answer();
        checkRestores(RecoverySource.ofGroup(group), restoredGroup, answer.getVoidedRestoresList());
        answer.getVoidedRestoresList().stream()
            .filter(restore -> isUnlogged(chain.head, restore))
            .forEach(restore -> earlier.addResumption(restoredGroup, restore));
        if (!mayBeLost(restoredGroup, answer.getPrunedTimestamp())) {
          continue;
        }
        prunedGroups.add(group);
        if (mayHaveUsedLostBlock(chain.head, answer)) {
          report.addIncomplete(
              RecoverySource.ofGroup(group),
              "it has pruned blocks that may hold commits which the backup of group=%d lacks. Restore a later backup"
                  .formatted(restoredGroup),
              Waiver.ofPrunedBlocks(restoredGroup, group));
        }
      }
    }
    return prunedGroups;
  }

  /**
   * Reports each move that has copied the effects of commits which no source names, and returns the
   * ids of the other moves with a lost seal. A seal waits for every consumer, so a complete record
   * has all those commits.
   *
   * @param recordedMoveIds the moves whose last page of names the scan has read
   */
  List<Integer> checkMovedCommits(Set<Integer> recordedMoveIds) throws IOException {
    List<Integer> namedMoveIds = new ArrayList<>();
    for (Map.Entry<ZoneMove, ZoneSeal> sealed : listSealedMoves().entrySet()) {
      ZoneMove move = sealed.getKey();
      ZoneSeal seal = sealed.getValue();
      CertifiedChain chain = chains.get(move.source());
      if (chain == null) {
        continue;
      }
      if (chain.head.answer().getProgress().getKeptTimestamp() < seal.getTimestamp()
          && !chain.isRecordComplete
          && !recordedMoveIds.contains(move.id())
          && !new ZonePages(this, move).readCopy(move.target()).getHasCommitNames()) {
        report.addIncomplete(
            RecoverySource.ofZoneMove(move),
            "the backup of group=%d precedes it, and neither group=%d nor a complete record names the commits between them. Restore a backup from after the move"
                .formatted(move.source(), move.target()),
            Waiver.ofMovedCommits(move));
      } else if (Restores.isLost(chain.head.getRestore(), seal.getEpoch(), seal.getSequence())) {
        namedMoveIds.add(move.id());
      }
    }
    return namedMoveIds;
  }

  RecoveryRecord describeRecovery(List<Integer> namedMoveIds) {
    RecoveryRecord.Builder recovery = RecoveryRecord.newBuilder().addAllNamedMoveIds(namedMoveIds);
    chains
        .values()
        .forEach(chain -> recovery.addRestores(RestoreAcceptance.describeRestore(chain.head)));
    return recovery.build();
  }

  /** Returns the seal of each completed move, and of an open one that the recovery completes. */
  Map<ZoneMove, ZoneSeal> listSealedMoves() throws IOException {
    Map<ZoneMove, ZoneSeal> seals = new LinkedHashMap<>();
    for (ZoneMove move : session.getLog().listZoneMoves()) {
      ZoneSeal seal =
          move.state() == ZoneMove.State.OPEN
              ? findOpenSeal(move)
              : session.getLog().findZoneSeal(move.id());
      if (seal != null) {
        seals.put(move, seal);
      }
    }
    return seals;
  }

  private @Nullable ZoneSeal findOpenSeal(ZoneMove move) throws IOException {
    for (int group : List.of(move.target(), move.source())) {
      ZoneCopyState copy = new ZonePages(this, move).readCopy(group);
      if (copy.hasSeal()) {
        return copy.getSeal();
      }
    }
    CertifiedChain chain = chains.get(move.target());
    return chain == null ? null : chain.findActivatedSeal(move.id());
  }

  /** By move id. It is empty for an excluded group, and in an audit before protocol version 5. */
  Map<Integer, ZoneCopyState> readZoneCopies(int group) throws IOException {
    return heads.containsKey(group)
            && session.getLog().getProtocolVersion().usesEveryRestoreSource()
        ? session.inspectZoneCopies(group).getZoneCopiesList().stream()
            .collect(Collectors.toMap(ZoneCopyState::getMoveId, copy -> copy))
        : Map.of();
  }

  /** Visits the results in the retained blocks of {@code group}, and then in its record. */
  void visitResults(int group, ResultVisitor visitor) throws IOException {
    CertifiedChain chain = chains.get(group);
    // The later blocks of a suspended group only repeat its record.
    Receipt head = (chain == null ? session.inspectGroup(group) : chain.head).receipt();
    GroupScanner.scanResults(
        session.access,
        head,
        0,
        result -> visitor.visitResult(RecoverySource.ofGroup(group), result));
    if (chain != null) {
      chain.visitRecord(
          block -> {
            for (Result result : block.results()) {
              visitor.visitResult(RecoverySource.LEDGER, result);
            }
          });
    }
  }

  /**
   * The log lacks an acceptance from before release 0.2.0, and so cannot show that it was
   * unfinished.
   */
  private boolean isUnlogged(Inspection restored, Restore restore) {
    return Stream.concat(
            Stream.of(restored.getRestore()),
            session.getLog().listRestores(restored.getGroup()).stream())
        .noneMatch(known -> known.getRestartEpoch() == restore.getRestartEpoch());
  }

  /** Every commit that two groups share rests on a certificate that one has shown to the other. */
  private boolean mayHaveUsedLostBlock(Inspection restored, RestoreAnswer other) {
    PeerWatermark watermark = other.getPeerWatermark();
    long keptRestartEpoch = Restores.getKeptRestartEpoch(restored.receipt());
    return !other.hasWatermarkStartTimestamp()
        || mayBeLost(restored.getGroup(), other.getWatermarkStartTimestamp())
        || watermark.getRestartEpoch() > keptRestartEpoch
        || (watermark.getRestartEpoch() == keptRestartEpoch
            && watermark.getSequence() > restored.getRestore().getKeptSequence());
  }

  private void checkRestores(RecoverySource source, int group, List<Restore> restores) {
    try {
      Objects.requireNonNull(lineages.get(group)).checkRestores(restores);
    } catch (RestoreLineage.ConflictException exception) {
      report.addConflict(source, exception);
    }
  }

  private void checkCertificate(String fileName, Certificate certificate) throws IOException {
    try {
      session.access.verifySavedCertificate(certificate);
      report.addCertificate(certificate);
      for (Receipt receipt : listReceipts(certificate)) {
        RestoreLineage lineage = lineages.get(receipt.getGroup());
        if (lineage != null && !Restores.awaitsAcceptance(receipt)) {
          lineage.checkReceipt(receipt);
        }
        earlier.addReceipt(receipt);
      }
    } catch (InvalidCertificateException exception) {
      reportInvalidFile(fileName, exception);
    } catch (RestoreLineage.ConflictException exception) {
      report.addConflict(RecoverySource.ofFile(fileName), exception);
    }
  }

  void reportInvalidFile(String fileName, InvalidCertificateException exception) {
    report.addUnreachable(
        RecoverySource.ofFile(fileName),
        "it has an %s certificate: %s. Save the receipts that it needs, or leave it out"
            .formatted(exception.getVerdict(), exception.getMessage()));
  }

  /** Lists the block of the verdict in {@code certificate}, or the block of each of its votes. */
  static List<Receipt> listReceipts(Certificate certificate) throws IOException {
    List<Receipt> receipts = new ArrayList<>();
    for (Certificate part : VoteCertificates.splitCertificate(certificate)) {
      receipts.add(Receipt.parseFrom(part.getProof().getReceipts(0)));
    }
    return receipts;
  }
}
