package dev.fenceline.admin.restore;

import dev.fenceline.admin.receipt.CertificateSource;
import dev.fenceline.admin.restore.RecoverySession.Inspection;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.AcceptedRestore;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.GroupPlan;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.RecoveryPlan;
import dev.fenceline.protocol.wire.RecoveryRecord;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.RestoreStart;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Recovers all suspended groups with one plan. See docs/restore-reference.md. */
public final class RestoreAcceptance {
  /**
   * So many running groups store a plan too, for a later restore from a backup that precedes it.
   */
  private static final int RUNNING_COPY_COUNT = 2;

  private final RecoverySession session;
  private final Path clusterRoot;
  private final CertificateSource files;
  private boolean areCommandsReconciled;

  /** Set once this command has derived a plan. */
  private @Nullable ZoneRecovery zones;

  /** An instance runs one command. {@code clusterRoot} gets the reports and a copy of the plan. */
  public RestoreAcceptance(RecoveryAccess access, Path clusterRoot, CertificateSource files)
      throws IOException {
    this.session = new RecoverySession(access);
    this.clusterRoot = clusterRoot;
    this.files = files;
  }

  /** Lets the executors run commands again in each group that this command accepts or repeats. */
  public void confirmReconciledCommands() {
    areCommandsReconciled = true;
  }

  /** Returns a fresh receipt of {@code group}. */
  public Receipt readHead(int group) throws IOException {
    return session.inspectGroup(group).receipt();
  }

  /**
   * Returns whether {@code group} is suspended, or has resumed under a plan that has yet to resume
   * another group.
   */
  public boolean isRecoveryPending(int group) throws IOException {
    if (session.inspectGroup(group).isSuspended()) {
      return true;
    }
    RecoveryRecord recovery = session.getLog().findCurrentRecovery();
    if (recovery != null
        && recovery.getRestoresList().stream().anyMatch(restore -> restore.getGroup() == group)) {
      for (AcceptedRestore restore : recovery.getRestoresList()) {
        Inspection head = session.inspectGroup(restore.getGroup());
        if (head.isSuspended() && describeRestore(head).equals(restore)) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Resumes every suspended group, unless the report {@linkplain RecoveryReport#isRefused is
   * refused}.
   *
   * @param waiverIds the {@linkplain Waiver#id sources} that may be incomplete
   * @param excludedGroups groups with fork evidence, which this and every later recovery leave out
   */
  public RecoveryReport acceptRestores(Set<String> waiverIds, Set<Integer> excludedGroups)
      throws IOException {
    for (int group : excludedGroups) {
      if (!session.access.hasForkEvidence(group)) {
        throw new IOException(
            "group=%d cannot be excluded without evidence of its fork; start it, or restore it"
                .formatted(group));
      }
    }
    try (RecoveryReport report = new RecoveryReport(clusterRoot, waiverIds)) {
      SortedMap<Integer, Inspection> heads = inspectGroups(excludedGroups, report);
      List<Inspection> suspended = heads.values().stream().filter(Inspection::isSuspended).toList();
      RecoveryRecord recovery = session.getLog().findCurrentRecovery();
      boolean isContinued =
          recovery != null
              && excludedGroups.stream().allMatch(session.getLog()::isExcluded)
              && recovery
                  .getRestoresList()
                  .containsAll(suspended.stream().map(RestoreAcceptance::describeRestore).toList())
              // Only a command that has opened the sources finds the pages of such a zone.
              && !ZoneRecovery.lacksReturnedZone(session, suspended);
      report.openFiles("accept", suspended, isContinued);
      if (suspended.isEmpty() || report.isRefused()) {
        return report;
      }
      RecoveryPlan plan =
          isContinued
              ? readPlan(Objects.requireNonNull(recovery), heads.keySet())
              : createPlan(heads, suspended, excludedGroups, report);
      if (plan != null) {
        signReconciliations(suspended);
        PlanExecution execution = new PlanExecution(session, plan, heads);
        execution.applyOutcomes();
        if (zones != null) {
          zones.activateReturnedZones();
        }
        // A late compensation must precede the repair that it prevents.
        LateOutcomes late = new LateOutcomes(session);
        late.importOutcomes(plan.getDroppedOutcomesList());
        if (isContinued) {
          late.importFiles(files);
        }
        List<PartStatus> statuses = execution.commitRepairs();
        recordInfeasibleRepairs(plan, statuses, heads.values());
        report.addResults(LateRepairs.expireOutdatedRepairs(session, clusterRoot, statuses), late);
        execution.resumeGroups();
        ExcludedAttempts.endReservations(session);
      }
      return report;
    }
  }

  /** Reports what {@link #acceptRestores} would find now. It changes no group. */
  public RecoveryReport previewRecovery() throws IOException {
    try (RecoveryReport report = new RecoveryReport(clusterRoot, Set.of())) {
      SortedMap<Integer, Inspection> heads = inspectGroups(Set.of(), report);
      report.openFiles(
          "audit",
          heads.values().stream().filter(Inspection::isSuspended).toList(),
          /* isContinued= */ false);
      RecoverySources sources = new RecoverySources(session, heads, files, clusterRoot, report);
      sources.openSources();
      report.addPreview(runDryRun(sources), new LateOutcomes(session));
      return report;
    }
  }

  /** Reports every problem that the steps after the signature could meet. It changes no group. */
  private RecoveryPlan runDryRun(RecoverySources sources) throws IOException {
    if (session.getLog().getProtocolVersion().usesEveryRestoreSource()) {
      new ZoneRecovery(sources).checkTargets();
    }
    return RecoveryPlanner.derivePlan(new RecoveryScanner(sources).scanSources());
  }

  /** For groups that have resumed: imports each outcome in the files that a restore has dropped. */
  public LateOutcomes importLateCertificates() throws IOException {
    LateOutcomes late = new LateOutcomes(session);
    late.importFiles(files);
    return late;
  }

  /**
   * For a group that has resumed: signs its restores again if their key is unlisted, and returns
   * the status of each part that its last plan names.
   */
  public List<PartStatus> repeatAcceptance(int group) throws IOException {
    Inspection head = session.inspectGroup(group);
    signReconciliations(List.of(head));
    ExcludedAttempts.endReservations(session);
    signRestores(head);
    for (RecoveryRecord recovery : session.getLog().listRecoveries().reversed()) {
      if (recovery.getRestoresList().contains(describeRestore(head))) {
        List<PartStatus> statuses =
            new Repairs(session, head.receipt())
                .readStatuses(
                    readPlan(recovery, List.of(group)).getGroupsList().stream()
                        .filter(plan -> plan.getGroup() == group)
                        .flatMap(plan -> Repairs.listParts(plan).stream())
                        .toList());
        return LateRepairs.expireOutdatedRepairs(session, clusterRoot, statuses);
      }
    }
    // Release 0.2.0 could resume a group without the fence of another.
    fenceGroups(session.inspectGroup(group), session.listGroups());
    return List.of();
  }

  private SortedMap<Integer, Inspection> inspectGroups(
      Set<Integer> excludedGroups, RecoveryReport report) {
    SortedMap<Integer, Inspection> heads = new TreeMap<>();
    for (int group : session.listGroups()) {
      try {
        if (!excludedGroups.contains(group)) {
          heads.put(group, session.inspectGroup(group));
        }
      } catch (IOException exception) {
        report.addUnreachable(
            RecoverySource.ofGroup(group),
            exception.getMessage()
                + (session.access.hasForkEvidence(group)
                    ? ". It has forked; --exclude-group %d gives it up for good".formatted(group)
                    : ". No group can be ignored: start it, or restore it too"));
      }
    }
    return heads;
  }

  /** Returns the plan once the membership log records it, or null if the report is refused. */
  private @Nullable RecoveryPlan createPlan(
      SortedMap<Integer, Inspection> heads,
      List<Inspection> suspended,
      Set<Integer> excludedGroups,
      RecoveryReport report)
      throws IOException {
    startRecovery(heads, suspended);
    RecoverySources sources = new RecoverySources(session, heads, files, clusterRoot, report);
    sources.openSources();
    // A signature fixes the restore point, and so rules out every later backup.
    if (!report.hasProblemWithoutWaiver()) {
      runDryRun(sources);
    }
    if (report.isRefused()) {
      return null;
    }
    report.recordLostReceipts();
    for (CertifiedChain chain : sources.chains.values()) {
      SharedOutages.restoreOutages(session, chain);
    }
    for (CertifiedChain chain : sources.chains.values()) {
      signRestores(chain.head);
      // The other groups remember a signed restore, which exposes a later one that contradicts it.
      fenceGroups(session.inspectGroup(chain.head.getGroup()), heads.keySet());
    }
    ZoneRecovery zones = new ZoneRecovery(sources);
    this.zones = zones;
    zones.endOpenMove();

    for (CertifiedChain chain : sources.chains.values()) {
      chain.reinstateBlocks(zones);
    }
    zones.reinstateExportedPages();
    zones.activateTargets();
    zones.copyLostCommitNames();
    RecoveryScan scan = new RecoveryScanner(sources).scanSources();
    RecoveryPlan plan = RecoveryPlanner.derivePlan(scan);
    if (report.isRefused()) {
      return null;
    }
    RecoveryRecord.Builder recovery =
        scan.recovery().toBuilder().addAllExcludedGroups(new TreeSet<>(excludedGroups));
    publishPlan(plan, recovery, heads.values());
    return plan;
  }

  private void signReconciliations(List<Inspection> restored) throws IOException {
    for (Inspection head : areCommandsReconciled ? restored : List.<Inspection>of()) {
      CommandReconciliations.signReconciliation(session, head);
    }
  }

  private void publishPlan(
      RecoveryPlan plan, RecoveryRecord.Builder recovery, Collection<Inspection> heads)
      throws IOException {
    List<Receipt> storingGroups =
        Stream.concat(
                heads.stream().filter(Inspection::isSuspended),
                heads.stream().filter(head -> !head.isSuspended()).limit(RUNNING_COPY_COUNT))
            .map(Inspection::receipt)
            .toList();
    recovery.mergeFrom(new PlanStore(session, clusterRoot).storePlan(plan, storingGroups).build());
    session.publishChange(MembershipChange.newBuilder().setRecovery(recovery));
  }

  /**
   * Signs {@code plan} again with its infeasible repairs flagged. The operator may replace those
   * parts, and another backup can make them feasible.
   */
  private void recordInfeasibleRepairs(
      RecoveryPlan plan, List<PartStatus> statuses, Collection<Inspection> heads)
      throws IOException {
    Map<Integer, Set<DecisionKey>> decisionsByGroup =
        statuses.stream()
            .filter(status -> status.state() == PartStatus.State.INFEASIBLE)
            .collect(
                Collectors.groupingBy(
                    PartStatus::group,
                    Collectors.mapping(
                        status -> status.missing().getDecision(), Collectors.toSet())));
    RecoveryPlan.Builder flagged = plan.toBuilder();
    for (GroupPlan.Builder group : flagged.getGroupsBuilderList()) {
      Set<DecisionKey> decisions = decisionsByGroup.getOrDefault(group.getGroup(), Set.of());
      group.getMissingPartsBuilderList().stream()
          .filter(missing -> decisions.contains(missing.getDecision()))
          .forEach(missing -> missing.setIsInfeasible(true));
    }
    if (!flagged.build().equals(plan)) {
      publishPlan(flagged.build(), session.getLog().listRecoveries().getLast().toBuilder(), heads);
    }
  }

  /**
   * Stops every earlier command, and has each group refuse the lost certificates. It then refreshes
   * {@code heads}, since only this command changes the suspended groups from here on.
   */
  private void startRecovery(SortedMap<Integer, Inspection> heads, List<Inspection> suspended)
      throws IOException {
    for (Inspection head : suspended) {
      MissingTerminals.checkTerminals(session, head.getGroup());
    }
    session.access.finalizeUpgrade();
    for (Inspection head : suspended) {
      session.publishChange(
          MembershipChange.newBuilder()
              .setRestoreStart(
                  RestoreStart.newBuilder()
                      .setGroup(head.getGroup())
                      .setRestartEpoch(head.getRestore().getRestartEpoch())));
    }
    for (Map.Entry<Integer, Inspection> entry : heads.entrySet()) {
      session.access.awaitMembership(entry.getKey());
      Inspection head = session.inspectGroup(entry.getKey());
      Inspection earlier = entry.setValue(head);
      if (head.isSuspended() != earlier.isSuspended()
          || !describeRestore(head).equals(describeRestore(earlier))) {
        throw new IOException(
            "group=%d was restored or has resumed meanwhile; run this command again"
                .formatted(head.getGroup()));
      }
    }
    List<Integer> suspendedGroups = suspended.stream().map(Inspection::getGroup).toList();
    for (Inspection head : heads.values()) {
      // A suspended group may have lost its own record of an earlier restore of a running one.
      fenceGroups(head, head.isSuspended() ? heads.keySet() : suspendedGroups);
    }
  }

  /**
   * Has {@code groups} commit their refusal of the certificates that the restores of {@code
   * restored} have lost.
   */
  private void fenceGroups(Inspection restored, Collection<Integer> groups) throws IOException {
    RestoreRequest step = RestoreRequest.newBuilder().setVoidLostBlocks(restored.proof()).build();
    for (int group : groups) {
      if (group != restored.getGroup() && restored.receipt().getRestoresCount() > 0) {
        session.access.awaitResult(session.access.submitStep(group, step));
      }
    }
  }

  private void signRestores(Inspection head) throws IOException {
    int group = head.getGroup();
    if (session.getLog().getAcceptedRestartEpoch(group) < head.getRestore().getRestartEpoch()) {
      session.publishChange(MembershipChange.newBuilder().setRestore(describeRestore(head)));
    }
    session.access.awaitMembership(group);
    Keyring keyring = session.access.getVerifier().getKeyring();
    for (Restore restore : head.receipt().getRestoresList()) {
      if (!Restores.isAccepted(session.getConfig(), keyring, group, restore)) {
        session.access.awaitResult(
            session.access.submitStep(
                group,
                RestoreRequest.newBuilder()
                    .setRestartEpoch(restore.getRestartEpoch())
                    .setAccept(Restores.signAcceptance(keyring, group, restore))
                    .build()));
      }
    }
  }

  private RecoveryPlan readPlan(RecoveryRecord recovery, Collection<Integer> groups)
      throws IOException {
    PlanStore store = new PlanStore(session, clusterRoot);
    return store
        .readPlan(recovery, groups)
        .orElseThrow(
            () ->
                new IOException(
                    "groups=%s lack the plan in %s".formatted(groups, store.getFile(recovery))));
  }

  static AcceptedRestore describeRestore(Inspection head) {
    return AcceptedRestore.newBuilder()
        .setGroup(head.getGroup())
        .setRestartEpoch(head.getRestore().getRestartEpoch())
        .setKeptSequence(head.getRestore().getKeptSequence())
        .build();
  }
}
