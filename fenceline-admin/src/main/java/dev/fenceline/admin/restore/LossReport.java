package dev.fenceline.admin.restore;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import dev.fenceline.admin.receipt.LostReceipts;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.AcceptedRestore;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.protocol.wire.RestoreResumption;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.WinnerPart;
import dev.fenceline.server.storage.DurableFiles;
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
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Lists in a JSON Lines file what each holder has of a restore's loss, and prints a summary. */
public final class LossReport implements Closeable {
  /** What a line says about a decision. */
  enum Finding {
    OUTCOME,
    EFFECTS,
    /** Effects in a record of release 0.1.0, which no certificate covers. */
    UNCERTIFIED_EFFECTS,
    /** The decision has committed, but its effects in the restored group cannot be reinstated. */
    MISSING_EFFECTS,
    /** The import has given the group a commit that the external service lacks. */
    IMPORTED_COMMIT,
    /** A commit of another home stands, even if the restored group has lost its vote. */
    VOTED_COMMIT,
    /** The home had resumed without an imported commit, so no group may apply a part of it. */
    SUPERSEDED_COMMIT,
    /**
     * A file has an outcome that its home has lost in an earlier restore, and does not get back.
     */
    UNIMPORTED_OUTCOME,
    KEPT_RESERVATION
  }

  static final String REPEAT_COMMAND = "repeat";
  static final String RESUMPTION_TYPE = "resumption";

  private static final int FORMAT_VERSION = 1;
  private static final int MAX_PRINTED_DECISIONS = 20;

  final LostReceipts lostReceipts;

  private final Path file;
  private final Writer writer;

  /** Fingerprints of the listed decisions, since a holder can repeat one. */
  private final Map<String, Map<Finding, LongSet>> listedByHolder = new LinkedHashMap<>();

  private final List<String> notes = new ArrayList<>();
  private final Set<String> unreachableNotes = new HashSet<>();
  private final Set<DecisionKey> missingDecisions = new HashSet<>();
  private final Set<Integer> missingPartGroups = new TreeSet<>();
  private int unimportedCount;
  private long maxMissingTimestamp;
  private boolean hasConflict;

  /** Replaces the file of {@code command} for this restore, or extends that of a repetition. */
  public LossReport(Path clusterRoot, String command, int group, Restore restore)
      throws IOException {
    file =
        Files.createDirectories(clusterRoot.resolve("restores"))
            .resolve(formatFileName(group, restore.getRestartEpoch(), command));
    writer =
        command.equals(REPEAT_COMMAND)
            ? Files.newBufferedWriter(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)
            : Files.newBufferedWriter(file);
    lostReceipts = new LostReceipts(clusterRoot, group);
    writeLine(
        createLine("restore")
            .put("format_version", FORMAT_VERSION)
            .put("declares_resumption", true)
            .put("group", group)
            .put("restart_epoch", restore.getRestartEpoch())
            .put("kept_sequence", restore.getKeptSequence())
            .put("kept_receipt_hash", Digests.formatHex(restore.getKeptReceiptHash())));
  }

  static String formatFileName(int group, long restartEpoch, String command) {
    return "group-%d-%d-%s.jsonl".formatted(group, restartEpoch, command);
  }

  void addOutcome(String holder, DecisionKey decision, DecisionOutcome outcome) {
    if (!markListed(holder, Finding.OUTCOME, decision)) {
      return;
    }
    writeLine(
        createLine(Finding.OUTCOME, decision, outcome.getBranchId(), outcome.getCommitTimestamp())
            .put("outcome", outcome.getKind().name())
            .put("holder", holder));
  }

  void addEffects(String holder, Finding finding, WinnerPart part) {
    if (!markListed(holder, finding, part.getDecision())) {
      return;
    }
    writeLine(
        createLine(finding, part.getDecision(), part.getBranchId(), part.getCommitTimestamp())
            .put("group", part.getPart().getGroup())
            .put("holder", holder));
  }

  void addCommit(Finding finding, WinnerPart commit) {
    writeLine(
        createLine(
            finding, commit.getDecision(), commit.getBranchId(), commit.getCommitTimestamp()));
  }

  void addVotedCommit(WinnerPart commit, long homeRestartEpoch) {
    writeLine(
        createLine(
                Finding.VOTED_COMMIT,
                commit.getDecision(),
                commit.getBranchId(),
                commit.getCommitTimestamp())
            .put("home_restart_epoch", homeRestartEpoch));
  }

  void addSupersededCommit(Verdict verdict) {
    WinnerPart commit = Restores.describeCommit(verdict);
    addCommit(Finding.SUPERSEDED_COMMIT, commit);
    verdict
        .getOutcome()
        .getBranch()
        .getPartsList()
        .forEach(part -> recordMissingPart(commit, part.getGroup()));
  }

  private void recordMissingPart(WinnerPart commit, int group) {
    missingPartGroups.add(group);
    maxMissingTimestamp = Math.max(maxMissingTimestamp, commit.getCommitTimestamp());
  }

  /** {@code group} has lost the part; null if no holder names it. */
  void addMissingEffects(WinnerPart part, @Nullable Integer group, String cause) {
    DecisionKey decision = part.getDecision();
    writeLine(
        createLine(Finding.MISSING_EFFECTS, decision, part.getBranchId(), part.getCommitTimestamp())
            .put("group", group)
            .put("cause", cause));
    if (group != null) {
      recordMissingPart(part, group);
    }
    missingDecisions.add(decision);
    if (missingDecisions.size() <= MAX_PRINTED_DECISIONS) {
      notes.add(
          "MISSING EFFECTS: %s has committed, but %s".formatted(describeDecision(decision), cause));
    }
  }

  /** Records an outcome of a file that the acceptance leaves out. */
  void addUnimportedOutcome(String holder, Verdict verdict, String cause) {
    DecisionKey decision = verdict.getDecision();
    DecisionOutcome outcome = verdict.getOutcome();
    writeLine(
        createLine(
                Finding.UNIMPORTED_OUTCOME,
                decision,
                outcome.getBranchId(),
                outcome.getCommitTimestamp())
            .put("outcome", outcome.getKind().name())
            .put("holder", holder)
            .put("cause", cause));
    if (++unimportedCount <= MAX_PRINTED_DECISIONS) {
      notes.add(
          "NOT IMPORTED: %s is %s in %s, but %s"
              .formatted(describeDecision(decision), outcome.getKind(), holder, cause));
    }
  }

  private static String describeDecision(DecisionKey decision) {
    return "%s home=%s date=%d name=%s"
        .formatted(
            decision.getIsCompensation() ? "the compensation of" : "the decision",
            Names.quote(decision.getHome()),
            decision.getDate(),
            Names.quote(decision.getName()));
  }

  /** Records an attempt that the backup holds without a verdict. */
  void addKeptReservation(ParsedAttempt attempt) {
    ObjectNode line =
        createLine(Finding.KEPT_RESERVATION, attempt.attempt().getDecision(), ByteString.EMPTY, 0);
    attempt.branchIds().stream().map(Digests::formatHex).forEach(line.putArray("branch_ids")::add);
    writeLine(line);
  }

  void addReservations(String holder, int reservationCount) {
    if (reservationCount > 0) {
      writeLine(createLine("reservations").put("holder", holder).put("count", reservationCount));
      notes.add(
          "%s has %d reservations that wait for the restored group"
              .formatted(holder, reservationCount));
    }
  }

  /** Records that {@code holder} may have more of the loss than this report shows. */
  void addUnreachable(String holder, IOException failure) {
    boolean isConflict = failure instanceof RestoreLineage.ConflictException;
    hasConflict |= isConflict;
    addFailure(
        isConflict ? "conflict" : "unreachable", holder, String.valueOf(failure.getMessage()));
  }

  void addUnreachable(String holder, String cause) {
    addFailure("unreachable", holder, cause);
  }

  /** Records that the import depends on the absent acceptance report of {@code restore}. */
  void addAbsentReport(AcceptedRestore restore) {
    addUnreachable(
        file.resolveSibling(formatFileName(restore.getGroup(), restore.getRestartEpoch(), "accept"))
            .toString(),
        "this report is absent or incomplete, and only it shows which commits and effects that acceptance gave up. Copy it from the directory in which that acceptance ended. If it is lost, --ignore-unreachable names the effects in doubt as missing; they may already have been committed under new decisions");
  }

  private void addFailure(String type, String holder, String cause) {
    String note = type.toUpperCase(Locale.ROOT) + ": " + holder + ": " + cause;
    if (unreachableNotes.add(note)) {
      writeLine(createLine(type).put("holder", holder).put("cause", cause));
      notes.add(note);
    }
  }

  void addApplicationConsumer(String holder) {
    writeLine(createLine("not_asked").put("holder", holder));
    notes.add(
        "NOT ASKED: "
            + holder
            + " is an application and serves no record; it stops if it holds more than is imported");
  }

  static String describeGroup(int group) {
    return "group=" + group;
  }

  /** Returns whether a holder contradicts the restore itself, which no option overrides. */
  public boolean hasConflict() {
    return hasConflict;
  }

  boolean isComplete() {
    return unreachableNotes.isEmpty();
  }

  public void printSummary(PrintWriter output) {
    if (listedByHolder.isEmpty()) {
      output.println("  No holder that was reached has a lost decision.");
    }
    listedByHolder.forEach(
        (holder, listed) -> {
          long uncertifiedCount =
              listed.getOrDefault(Finding.UNCERTIFIED_EFFECTS, LongSet.of()).size();
          output.printf(
              "  %s holds %d outcomes and %d parts of lost commits%s%n",
              holder,
              listed.getOrDefault(Finding.OUTCOME, LongSet.of()).size(),
              listed.getOrDefault(Finding.EFFECTS, LongSet.of()).size() + uncertifiedCount,
              uncertifiedCount == 0
                  ? ""
                  : ", of which release 0.1.0 recorded "
                      + uncertifiedCount
                      + " without a certificate");
        });
    printNotes(output);
  }

  void printNotes(PrintWriter output) {
    notes.forEach(note -> output.println("  " + note));
    if (missingDecisions.size() > MAX_PRINTED_DECISIONS) {
      output.printf("  MISSING EFFECTS: %d decisions in all%n", missingDecisions.size());
    }
    if (unimportedCount > MAX_PRINTED_DECISIONS) {
      output.printf("  NOT IMPORTED: %d outcomes in all%n", unimportedCount);
    }
    output.println("  Each decision is listed in " + file);
  }

  @Override
  public void close() throws IOException {
    try (lostReceipts) {
      writer.close();
    }
  }

  void syncFile() throws IOException {
    writer.flush();
    DurableFiles.syncFile(file);
  }

  Path getFile() {
    return file;
  }

  /**
   * Records that the group resumes with the missing effects so far, and makes the file durable.
   * Returns the summary for the membership log.
   */
  RestoreResumption addResumption(Receipt head, long keptTimestamp, Collection<Receipt> otherHeads)
      throws IOException {
    ObjectNode line =
        createLine(RESUMPTION_TYPE).put("kept_restart_epoch", Restores.getKeptRestartEpoch(head));
    int runId = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);
    line.put("run_id", runId).put("kept_timestamp", keptTimestamp);
    ObjectNode suspendedGroups = line.putObject("suspended_groups");
    for (Receipt other : otherHeads) {
      if (other.getIsSuspended()) {
        suspendedGroups.put(String.valueOf(other.getGroup()), Restores.getRestartEpoch(other));
      }
    }
    writeLine(line);
    syncFile();
    lostReceipts.syncFile();
    if (!isComplete()) {
      // An ignored holder may know any lost commit, whose part the group resumes without.
      missingPartGroups.add(head.getGroup());
      maxMissingTimestamp =
          Math.max(
              maxMissingTimestamp,
              EarlierAcceptances.getRestartTimestamp(Restores.getLastRestore(head)));
    }
    return RestoreResumption.newBuilder()
        .setRestore(
            AcceptedRestore.newBuilder()
                .setGroup(head.getGroup())
                .setRestartEpoch(Restores.getRestartEpoch(head))
                .setKeptSequence(Restores.getLastRestore(head).getKeptSequence()))
        .setRunId(runId)
        .addAllMissingPartGroups(missingPartGroups)
        .setMaxMissingTimestamp(maxMissingTimestamp)
        .build();
  }

  private boolean markListed(String holder, Finding finding, DecisionKey decision) {
    return listedByHolder
        .computeIfAbsent(holder, _ -> new EnumMap<>(Finding.class))
        .computeIfAbsent(finding, _ -> new LongOpenHashSet())
        .add(Restores.computeFingerprint(decision));
  }

  /** The exception is unchecked, so that no caller takes it for the failure of a holder. */
  private void writeLine(ObjectNode line) {
    try {
      writer.write(line + "\n");
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot write " + file + ": " + exception.getMessage(), exception);
    }
  }

  private static ObjectNode createLine(String type) {
    return JsonNodeFactory.instance.objectNode().put("type", type);
  }

  private static ObjectNode createLine(
      Finding finding, DecisionKey decision, ByteString branchId, long commitTimestamp) {
    ObjectNode line =
        createLine(finding.name().toLowerCase(Locale.ROOT))
            .put("home", decision.getHome())
            .put("date", decision.getDate())
            .put("name", decision.getName())
            .put("is_compensation", decision.getIsCompensation());
    return branchId.isEmpty()
        ? line
        : line.put("branch_id", Digests.formatHex(branchId))
            .put("commit_timestamp", commitTimestamp);
  }
}
