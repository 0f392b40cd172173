package dev.fenceline.admin.restore;

import dev.fenceline.admin.receipt.CertificateSource;
import dev.fenceline.client.FencelineException;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.certificate.VoteCertificates;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.restore.RepairIds;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.DecisionState;
import dev.fenceline.protocol.wire.ImportedOutcome;
import dev.fenceline.protocol.wire.MissingPart;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.PartReference;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.RecoveryRecord;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.Verdict;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives undecided decisions the certified outcomes that a restore has dropped. The planners may
 * have replaced their effects since, so each absent part is marked as missing, without a repair.
 */
public final class LateOutcomes {
  /** An outcome that its home does not get back. */
  public record Refusal(ImportedOutcome dropped, String cause) {
    public String formatLine() {
      return "NOT IMPORTED: %s is %s in a file, but %s"
          .formatted(
              RecoveryReport.describeDecision(dropped.getDecision()),
              dropped.getOutcome().getKind(),
              cause);
    }
  }

  /**
   * An original precedes its compensation, and the latest of several outcomes is the one on which
   * planners have last acted.
   */
  private static final Comparator<ImportedOutcome> ORDER =
      Comparator.comparing((ImportedOutcome dropped) -> dropped.getDecision().getIsCompensation())
          .thenComparingLong(dropped -> -dropped.getOutcome().getEpoch())
          .thenComparingLong(dropped -> -dropped.getOutcome().getSequence());

  private final RecoverySession session;
  private final Map<Integer, Receipt> heads = new HashMap<>();
  private final List<ImportedOutcome> imported = new ArrayList<>();
  private final List<Refusal> refusals = new ArrayList<>();
  private final List<PartStatus> missingParts = new ArrayList<>();

  LateOutcomes(RecoverySession session) {
    this.session = session;
  }

  public List<Refusal> listRefusals() {
    return List.copyOf(refusals);
  }

  public List<PartStatus> listMissingParts() {
    return List.copyOf(missingParts);
  }

  /** Returns one line for each outcome that is imported or refused. */
  public List<String> formatLines() {
    return Stream.concat(
            imported.stream()
                .map(
                    late ->
                        "IMPORTED LATE: %s is %s"
                            .formatted(
                                RecoveryReport.describeDecision(late.getDecision()),
                                late.getOutcome().getKind())),
            refusals.stream().map(Refusal::formatLine))
        .toList();
  }

  /** Imports the outcomes in {@code files} that rest on a block which a signed restore has lost. */
  void importFiles(CertificateSource files) throws IOException {
    Set<ImportedOutcome> outcomes = new LinkedHashSet<>();
    List<String> invalidFiles = new ArrayList<>();
    files.visitCertificates(
        (fileName, certificate) -> {
          try {
            Verdict verdict =
                session.access.verifySavedCertificate(certificate).result().getVerdict();
            List<Receipt> receipts = RecoverySources.listReceipts(certificate);
            if (verdict.hasOutcome()
                && receipts.stream().anyMatch(this::isLost)
                && receipts.stream()
                    .noneMatch(receipt -> session.getLog().isExcluded(receipt.getGroup()))) {
              outcomes.add(
                  ImportedOutcome.newBuilder()
                      .setDecision(verdict.getDecision())
                      .setOutcome(verdict.getOutcome())
                      .build());
            }
          } catch (InvalidCertificateException exception) {
            invalidFiles.add(
                "%s has an %s certificate: %s"
                    .formatted(fileName, exception.getVerdict(), exception.getMessage()));
          }
        });
    importOutcomes(outcomes);
    if (!invalidFiles.isEmpty()) {
      throw new IOException(
          invalidFiles.getFirst()
              + ". The valid ones are imported; save the receipts that it needs, or leave it out");
    }
  }

  private boolean isLost(Receipt receipt) {
    return session.getLog().listRestores(receipt.getGroup()).stream()
        .anyMatch(restore -> Restores.isLost(restore, receipt.getEpoch(), receipt.getSequence()));
  }

  /** Safe to repeat: it also completes the marks of an interrupted call. */
  void importOutcomes(Collection<ImportedOutcome> outcomes) throws IOException {
    ShardMap shardMap = session.readShardMap();
    Map<Integer, List<ImportedOutcome>> outcomesByHome =
        outcomes.stream()
            .sorted(ORDER)
            .collect(
                Collectors.groupingBy(
                    dropped -> shardMap.getGroup(dropped.getDecision().getHome()),
                    TreeMap::new,
                    Collectors.toList()));
    outcomesByHome.keySet().removeIf(session.getLog()::isExcluded);
    for (Map.Entry<Integer, List<ImportedOutcome>> home : outcomesByHome.entrySet()) {
      Iterator<DecisionState> states =
          session
              .readDecisionStates(
                  home.getKey(),
                  home.getValue().stream().map(ImportedOutcome::getDecision).toList())
              .iterator();
      for (ImportedOutcome dropped : home.getValue()) {
        DecisionState state = states.next();
        if (!state.getIsPruned()
            && (state.getIsLate()
                || !RecoveryPlanner.isSameOutcome(state.getOutcome(), dropped.getOutcome()))) {
          importOutcome(home.getKey(), dropped);
        }
      }
    }
  }

  private void importOutcome(int homeGroup, ImportedOutcome dropped) throws IOException {
    DecisionKey decision = dropped.getDecision();
    DecisionOutcome outcome = dropped.getOutcome();
    if (RepairIds.isRepair(decision) && outcome.getKind() == OutcomeKind.COMMITTED) {
      refusals.add(new Refusal(dropped, "it is a repair, whose effects are lost"));
      return;
    }
    if (decision.getIsCompensation() && !followsOriginal(homeGroup, dropped)) {
      refusals.add(new Refusal(dropped, "its home lacks the commit that it has reversed"));
      return;
    }
    Receipt head = getHead(homeGroup);
    Verdict verdict;
    try {
      // The lost blocks had the lease end, so the other groups guarantee only the date.
      Certificate reply =
          session.runStep(
              head,
              RestoreRequest.newBuilder().setImportLateOutcome(dropped).setGuaranteedLeaseEnd(0));
      verdict = VoteCertificates.parseAnyFormat(reply).result().getVerdict();
    } catch (IOException exception) {
      refusals.add(
          new Refusal(
              dropped,
              RecoverySession.requireRefusal(exception, FencelineException.Code.INVALID_ARGUMENT)));
      return;
    }
    // Marks are by decision, so they must wait until no rival can win.
    if (RecoveryPlanner.isSameOutcome(verdict.getOutcome(), outcome) && verdict.getIsLate()) {
      imported.add(dropped);
      for (PartReference part : outcome.getBranch().getPartsList()) {
        markAbsentPart(
            part.getGroup(),
            MissingPart.newBuilder()
                .setDecision(decision)
                .setOutcome(outcome)
                .addAllMovedSelectors(
                    MovedZones.listLateSelectors(
                        session.getLog(),
                        session.getLog().listRecoveries(),
                        part.getGroup(),
                        outcome.getCommitTimestamp()))
                .build());
      }
    } else if (verdict.hasOutcome()
        && !RecoveryPlanner.isSameOutcome(verdict.getOutcome(), outcome)) {
      refusals.add(
          new Refusal(
              dropped, "a restore has dropped it, and the decision has got another outcome since"));
    }
  }

  private boolean followsOriginal(int homeGroup, ImportedOutcome compensation) throws IOException {
    DecisionKey original = compensation.getDecision().toBuilder().clearIsCompensation().build();
    DecisionOutcome outcome =
        session.readDecisionStates(homeGroup, List.of(original)).getFirst().getOutcome();
    return outcome.getKind() == OutcomeKind.COMMITTED
        && outcome.getCommitTimestamp() < compensation.getOutcome().getCommitTimestamp();
  }

  /** A reservation does not count, since the home may already have certified its release. */
  private void markAbsentPart(int group, MissingPart missing) throws IOException {
    if (session.getLog().isExcluded(group)) {
      return;
    }
    Receipt head = getHead(group);
    DecisionState state =
        session.readDecisionStates(group, List.of(missing.getDecision())).getFirst();
    if (!state.getHasPart() && !state.getIsPruned()) {
      session.runStep(head, RestoreRequest.newBuilder().setRecordMissingPart(missing));
      missingParts.add(new PartStatus(group, missing, PartStatus.predictState(missing), ""));
    }
  }

  private Receipt getHead(int group) throws IOException {
    if (!session.getLog().getProtocolVersion().usesEveryRestoreSource()) {
      throw new IOException(
          ProtocolVersion.V5.describeRequirement("a certificate that follows an acceptance"));
    }
    if (!heads.containsKey(group)) {
      session.access.awaitMembership(group);
      Receipt head = session.inspectGroup(group).receipt();
      RecoveryRecord recovery = session.getLog().findCurrentRecovery();
      // Until a plan covers the group, its record can still supply the outcome with its effects.
      if (head.getIsSuspended()
          && (recovery == null
              || recovery.getRestoresList().stream()
                  .noneMatch(
                      restore ->
                          restore.getGroup() == group
                              && restore.getRestartEpoch() == Restores.getRestartEpoch(head)))) {
        throw new IOException(Restores.describeSuspension(group));
      }
      heads.put(group, head);
    }
    return Objects.requireNonNull(heads.get(group));
  }
}
