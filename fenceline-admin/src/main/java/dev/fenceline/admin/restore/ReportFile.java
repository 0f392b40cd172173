package dev.fenceline.admin.restore;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.admin.receipt.LostReceipts;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.ImportedOutcome;
import dev.fenceline.protocol.wire.MissingPart;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.WinnerPart;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/** The JSON Lines report of one restored group. See docs/restore-reference.md. */
final class ReportFile implements Closeable {
  /** What a source holds of a lost commit. */
  enum Finding {
    OUTCOME,
    EFFECTS,
    /** Effects in a record of release 0.1.0, which no certificate covers. */
    UNCERTIFIED_EFFECTS
  }

  private static final int FORMAT_VERSION = 2;

  final Receipt head;
  final Path path;
  final LostReceipts lostReceipts;

  private final Writer writer;

  /** Fingerprints of the listed decisions, since a source can repeat one. */
  private final Map<RecoverySource, Map<Finding, LongSet>> listedBySource = new LinkedHashMap<>();

  ReportFile(Path clusterRoot, String command, Receipt head, boolean appends) throws IOException {
    this.head = head;
    Restore restore = Restores.getLastRestore(head);
    path =
        Files.createDirectories(clusterRoot.resolve(RecoveryReport.DIRECTORY_NAME))
            .resolve(
                "group-%d-%d-%s.jsonl"
                    .formatted(head.getGroup(), restore.getRestartEpoch(), command));
    writer =
        Files.newBufferedWriter(
            path,
            StandardOpenOption.CREATE,
            appends ? StandardOpenOption.APPEND : StandardOpenOption.TRUNCATE_EXISTING);
    lostReceipts = new LostReceipts(clusterRoot, head.getGroup());
    writeLine(
        createLine("restore")
            .put("format_version", FORMAT_VERSION)
            .put("group", head.getGroup())
            .put("restart_epoch", restore.getRestartEpoch())
            .put("kept_sequence", restore.getKeptSequence())
            .put("kept_receipt_hash", Digests.formatHex(restore.getKeptReceiptHash())));
  }

  void writeOutcome(RecoverySource source, Verdict verdict) {
    if (markListed(source, Finding.OUTCOME, verdict.getDecision())) {
      writeLine(
          createLine("outcome", verdict.getDecision(), verdict.getOutcome())
              .put("outcome", verdict.getOutcome().getKind().name())
              .put("holder", source.name()));
    }
  }

  void writeEffects(RecoverySource source, Finding finding, WinnerPart part) {
    if (markListed(source, finding, part.getDecision())) {
      DecisionOutcome commit =
          DecisionOutcome.newBuilder()
              .setBranchId(part.getBranchId())
              .setCommitTimestamp(part.getCommitTimestamp())
              .build();
      writeLine(
          createLine(finding.name().toLowerCase(Locale.ROOT), part.getDecision(), commit)
              .put("group", part.getPart().getGroup())
              .put("holder", source.name()));
    }
  }

  void writePart(PartStatus status) {
    MissingPart missing = status.missing();
    ObjectNode line =
        createLine(
                status.state() == PartStatus.State.REPAIRED
                    ? "repaired_effects"
                    : "missing_effects",
                missing.getDecision(),
                missing.getOutcome())
            .put("group", status.group())
            .put("state", status.state().name())
            .put("cause", status.describeCause());
    if (missing.hasRepair()) {
      line.put("repair_home", missing.getRepair().getHome())
          .put("repair_name", missing.getRepair().getName());
    }
    writeLine(line);
  }

  void writeDroppedOutcome(LateOutcomes.Refusal refusal) {
    ImportedOutcome dropped = refusal.dropped();
    writeLine(
        createLine("unimported_outcome", dropped.getDecision(), dropped.getOutcome())
            .put("outcome", dropped.getOutcome().getKind().name())
            .put("cause", refusal.cause()));
  }

  void writeProblem(RecoveryReport.Problem problem, boolean isWaived) {
    ObjectNode line =
        createLine(problem.getType())
            .put("holder", problem.source().name())
            .put("cause", problem.cause());
    if (problem.waiver() != null) {
      line.put("loss", problem.waiver().id()).put("is_accepted", isWaived);
    }
    writeLine(line);
  }

  void writeApplicationConsumer(Principal consumer) {
    writeLine(createLine("not_asked").put("holder", consumer.toString()));
  }

  void printCounts(PrintWriter output, boolean namesGroup) {
    listedBySource.forEach(
        (source, listed) -> {
          long uncertifiedCount =
              listed.getOrDefault(Finding.UNCERTIFIED_EFFECTS, LongSet.of()).size();
          output.printf(
              "  %s holds %d outcomes and %d parts of lost commits%s%s%n",
              source.name(),
              listed.getOrDefault(Finding.OUTCOME, LongSet.of()).size(),
              listed.getOrDefault(Finding.EFFECTS, LongSet.of()).size() + uncertifiedCount,
              namesGroup ? " of group=" + head.getGroup() : "",
              uncertifiedCount == 0
                  ? ""
                  : ", of which release 0.1.0 recorded "
                      + uncertifiedCount
                      + " without a certificate");
        });
  }

  void syncFile() throws IOException {
    writer.flush();
    DurableFiles.syncFile(path);
    lostReceipts.syncFile();
  }

  @Override
  public void close() throws IOException {
    try (lostReceipts) {
      writer.close();
    }
  }

  private boolean markListed(RecoverySource source, Finding finding, DecisionKey decision) {
    return listedBySource
        .computeIfAbsent(source, _ -> new EnumMap<>(Finding.class))
        .computeIfAbsent(finding, _ -> new LongOpenHashSet())
        .add(Restores.computeFingerprint(decision));
  }

  /** The exception is unchecked, so that no caller takes it for the failure of a source. */
  private void writeLine(ObjectNode line) {
    try {
      writer.write(line + "\n");
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot write " + path + ": " + exception.getMessage(), exception);
    }
  }

  private static ObjectNode createLine(String type) {
    return JsonNodeFactory.instance.objectNode().put("type", type);
  }

  private static ObjectNode createLine(String type, DecisionKey decision, DecisionOutcome outcome) {
    ObjectNode line =
        createLine(type)
            .put("home", decision.getHome())
            .put("date", decision.getDate())
            .put("name", decision.getName())
            .put("is_compensation", decision.getIsCompensation());
    return outcome.getBranchId().isEmpty()
        ? line
        : line.put("branch_id", Digests.formatHex(outcome.getBranchId()))
            .put("commit_timestamp", outcome.getCommitTimestamp());
  }
}
