package dev.fenceline.admin.restore;

import dev.fenceline.admin.restore.RecoverySession.Inspection;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.RecoveryPlan;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.WinnerPart;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a recovery has found and done. It is output only: no command reads a report. */
public final class RecoveryReport implements Closeable {
  /**
   * A source that is incomplete or, if {@code isConflict}, contradicts a restore.
   *
   * @param waiver null if no group may resume with this problem
   */
  public record Problem(
      RecoverySource source, boolean isConflict, String cause, @Nullable Waiver waiver) {
    String getType() {
      return isConflict ? "conflict" : "unreachable";
    }
  }

  static final String DIRECTORY_NAME = "restores";

  private static final int MAX_PRINTED_DECISIONS = 20;

  private final Path clusterRoot;
  private final Set<String> waiverIds;

  /** By suspended group. */
  private final SortedMap<Integer, ReportFile> files = new TreeMap<>();

  private final Set<Problem> problems = new LinkedHashSet<>();
  private final Set<Principal> applicationConsumers = new LinkedHashSet<>();
  private List<String> lateLines = List.of();
  private List<PartStatus> parts = List.of();
  private boolean isContinued;

  RecoveryReport(Path clusterRoot, Set<String> waiverIds) {
    this.clusterRoot = clusterRoot;
    this.waiverIds = waiverIds;
  }

  /** Returns whether a problem keeps the groups suspended. */
  public boolean isRefused() {
    return !problems.stream().allMatch(this::isWaived);
  }

  private boolean isWaived(Problem problem) {
    return problem.waiver() != null && waiverIds.contains(problem.waiver().id());
  }

  boolean hasProblemWithoutWaiver() {
    return problems.stream().anyMatch(problem -> problem.waiver() == null);
  }

  /**
   * Lists the waivers that the problems need. It is empty while one has no waiver, since its remedy
   * can remove the others too.
   */
  public List<Waiver> listRequiredWaivers() {
    return hasProblemWithoutWaiver()
        ? List.of()
        : problems.stream()
            .map(problem -> Objects.requireNonNull(problem.waiver()))
            .distinct()
            .toList();
  }

  /**
   * Returns whether the command has continued the plan of an earlier one, and so has repaired
   * nothing from its files.
   */
  public boolean isContinued() {
    return isContinued;
  }

  public List<Problem> listProblems() {
    return List.copyOf(problems);
  }

  /** Lists a receipt of each group that was suspended. */
  public List<Receipt> listRestoredGroups() {
    return files.values().stream().map(file -> file.head).toList();
  }

  /** Lists the parts that the certified chains lack, repaired or not. */
  public List<PartStatus> listMissingParts() {
    return parts;
  }

  void openFiles(String command, List<Inspection> suspended, boolean isContinued)
      throws IOException {
    this.isContinued = isContinued;
    for (Inspection head : suspended) {
      files.put(head.getGroup(), new ReportFile(clusterRoot, command, head.receipt(), isContinued));
    }
  }

  void addUnreachable(RecoverySource source, String cause) {
    problems.add(new Problem(source, false, cause, null));
  }

  void addIncomplete(RecoverySource source, String cause, Waiver waiver) {
    problems.add(new Problem(source, false, cause, waiver));
  }

  void addConflict(RecoverySource source, RestoreLineage.ConflictException conflict) {
    problems.add(new Problem(source, true, String.valueOf(conflict.getMessage()), null));
  }

  void addApplicationConsumer(Principal consumer) {
    applicationConsumers.add(consumer);
  }

  void addOutcome(int suspendedGroup, RecoverySource source, Verdict verdict) {
    getFile(suspendedGroup).writeOutcome(source, verdict);
  }

  void addEffects(int suspendedGroup, RecoverySource source, WinnerPart part) {
    getFile(suspendedGroup).writeEffects(source, ReportFile.Finding.EFFECTS, part);
  }

  void addRecordedBlock(CertifiedChain chain, LedgerHistory.RecordedBlock block)
      throws IOException {
    int suspendedGroup = chain.head.getGroup();
    ReportFile file = getFile(suspendedGroup);
    for (Result result : block.results()) {
      if (result.hasApplied()) {
        file.writeEffects(
            RecoverySource.LEDGER,
            block.isCertified()
                ? ReportFile.Finding.EFFECTS
                : ReportFile.Finding.UNCERTIFIED_EFFECTS,
            Restores.describePart(suspendedGroup, result.getApplied()));
      } else if (result.getVerdict().hasOutcome()
          && chain.isOutcomeLost(result.getVerdict().getOutcome())) {
        file.writeOutcome(RecoverySource.LEDGER, result.getVerdict());
      }
    }
    if (block.receiptHash() != null) {
      file.lostReceipts.addHash(block.receiptHash());
    }
  }

  /** Keeps a verified certificate of a lost block verifiable after its key set expires. */
  void addCertificate(Certificate certificate) throws IOException {
    for (ReportFile file : files.values()) {
      file.lostReceipts.addCertificate(file.head, certificate);
    }
  }

  /** Records that every source has shown its lost receipts. */
  void recordLostReceipts() throws IOException {
    for (ReportFile file : files.values()) {
      file.lostReceipts.addRestore(Restores.getRestartEpoch(file.head));
    }
  }

  /** Writes the results of a plan, and makes the files durable. */
  void addResults(List<PartStatus> statuses, LateOutcomes late) throws IOException {
    parts = Stream.concat(statuses.stream(), late.listMissingParts().stream()).distinct().toList();
    lateLines = late.formatLines();
    for (ReportFile file : files.values()) {
      parts.forEach(file::writePart);
      late.listRefusals().forEach(file::writeDroppedOutcome);
      file.syncFile();
    }
  }

  /** Writes what a plan would do. */
  void addPreview(RecoveryPlan plan, LateOutcomes late) throws IOException {
    addResults(
        plan.getGroupsList().stream()
            .flatMap(
                group ->
                    group.getMissingPartsList().stream()
                        .map(
                            missing ->
                                new PartStatus(
                                    group.getGroup(),
                                    missing,
                                    PartStatus.predictState(missing),
                                    "")))
            .toList(),
        late);
    lateLines =
        plan.getDroppedOutcomesList().stream()
            .map(
                dropped ->
                    "DROPPED: %s is %s in a file, and is imported without its effects if it is still undecided"
                        .formatted(
                            describeDecision(dropped.getDecision()),
                            dropped.getOutcome().getKind()))
            .toList();
  }

  public void printSummary(PrintWriter output) {
    files.values().forEach(file -> file.printCounts(output, files.size() > 1));
    problems.forEach(
        problem ->
            output.printf(
                "  %s: %s: %s%n",
                problem.getType().toUpperCase(Locale.ROOT),
                problem.source().name(),
                problem.cause()));
    for (Waiver waiver : listRequiredWaivers()) {
      output.printf(
          waiverIds.contains(waiver.id())
              ? "  ACCEPTED LOSS: %s: %s%n"
              : "  LOSS: if no remedy is possible, --accept-loss %s gives up that source: %s%n",
          waiver.id(),
          waiver.consequence());
    }
    applicationConsumers.forEach(
        consumer ->
            output.printf(
                "  NOT ASKED: %s is an application and serves no record; it stops if it holds more"
                    + " than is imported%n",
                consumer));
    Map<Boolean, List<String>> linesByIsRepaired =
        parts.stream()
            .collect(
                Collectors.partitioningBy(
                    part -> part.state() == PartStatus.State.REPAIRED,
                    Collectors.mapping(PartStatus::formatLine, Collectors.toList())));
    printLines(output, linesByIsRepaired.getOrDefault(true, List.of()), "REPAIRED");
    printLines(output, linesByIsRepaired.getOrDefault(false, List.of()), "MISSING EFFECTS");
    printLines(output, lateLines, "OUTCOMES THAT A RESTORE HAS DROPPED");
    files.values().forEach(file -> output.println("  Each decision is listed in " + file.path));
  }

  private static void printLines(PrintWriter output, List<String> lines, String label) {
    lines.stream().limit(MAX_PRINTED_DECISIONS).forEach(line -> output.println("  " + line));
    if (lines.size() > MAX_PRINTED_DECISIONS) {
      output.printf("  %s: %d in all%n", label, lines.size());
    }
  }

  static String describeDecision(DecisionKey decision) {
    return "%s home=%s date=%d name=%s"
        .formatted(
            decision.getIsCompensation() ? "the compensation of" : "the decision",
            Names.quote(decision.getHome()),
            decision.getDate(),
            Names.quote(decision.getName()));
  }

  private ReportFile getFile(int group) {
    return Objects.requireNonNull(files.get(group));
  }

  @Override
  public void close() throws IOException {
    for (ReportFile file : files.values()) {
      try (file) {
        problems.forEach(problem -> file.writeProblem(problem, isWaived(problem)));
        applicationConsumers.forEach(file::writeApplicationConsumer);
      }
    }
  }
}
