package dev.fenceline.admin.restore;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.AcceptedRestore;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.protocol.wire.RestoreResumption;
import dev.fenceline.protocol.wire.WinnerPart;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * What the reports of every group's earlier acceptances show. They cover a history that the
 * external service has not recorded.
 */
final class EarlierAcceptances {
  /** A complete import. {@code line} is its report's resumption line. */
  private record Resumption(
      int group,
      Restore restore,
      JsonNode line,
      LongSet importedCommits,
      LongSet listedCommits,
      Set<String> reservedBranchIds,
      Set<String> ignoredHolders) {
    /** Returns whether nothing shows that the acceptance knew {@code commit}, or preceded it. */
    boolean mayHaveMissed(WinnerPart commit) {
      long timestamp = commit.getCommitTimestamp();
      long fingerprint = computeFingerprint(commit.getBranchId(), timestamp);
      return timestamp > line.path("kept_timestamp").asLong()
          && timestamp <= getRestartTimestamp(restore)
          && !importedCommits.contains(fingerprint)
          && !listedCommits.contains(fingerprint)
          && !reservedBranchIds.contains(Digests.formatHex(commit.getBranchId()));
    }

    /** An earlier release listed no reservation. */
    boolean mayHaveReserved(DecisionOutcome outcome) {
      return line.isMissingNode()
          || reservedBranchIds.contains(Digests.formatHex(outcome.getBranchId()));
    }

    boolean hasImported(DecisionOutcome outcome) {
      return importedCommits.contains(
          computeFingerprint(outcome.getBranchId(), outcome.getCommitTimestamp()));
    }

    boolean hasLost(DecisionOutcome outcome) {
      return Restores.isLost(restore, outcome.getEpoch(), outcome.getSequence())
          && outcome.getEpoch() >= getKeptRestartEpoch();
    }

    long getKeptRestartEpoch() {
      return line.path("kept_restart_epoch").asLong();
    }
  }

  /** A commit by votes that its home had in the history with {@code homeRestartEpoch}. */
  private record VotedCommit(long fingerprint, long homeRestartEpoch) {}

  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final int group;
  private final long keptRestartEpoch;
  private final List<Resumption> resumptions = new ArrayList<>();
  private final LongSet unimportedCommits = new LongOpenHashSet();
  private final LongSet missingCommits = new LongOpenHashSet();

  private final Set<VotedCommit> votedCommits = new HashSet<>();

  /** The commits for which an earlier release's report in another group has a certified outcome. */
  private final LongSet legacyCertifiedCommits = new LongOpenHashSet();

  /** The file names of the current report, and of those that are intact up to a resumption. */
  private final Set<String> reportNames = new HashSet<>();

  private final Set<String> fileNames = new HashSet<>();

  /** The acceptances by an earlier release, each of which may have resumed its group. */
  private final List<Resumption> legacyResumptions = new ArrayList<>();

  EarlierAcceptances(int group, long keptRestartEpoch) {
    this.keptRestartEpoch = keptRestartEpoch;
    this.group = group;
  }

  /** Reads the acceptance reports other than {@code currentReport}, the restored group's. */
  void readReports(Path currentReport) throws IOException {
    reportNames.add(String.valueOf(currentReport.getFileName()));
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(currentReport.getParent(), "group-*-{accept,repeat}.jsonl")) {
      for (Path file : files) {
        if (!file.equals(currentReport)) {
          fileNames.add(String.valueOf(file.getFileName()));
          readReport(file);
        }
      }
    }
  }

  /** Returns whether {@code report} exists, and names no holder as unreachable. */
  static boolean hasReadEveryHolder(Path report) throws IOException {
    if (Files.notExists(report)) {
      return false;
    }
    try (Stream<String> lines = Files.lines(report, StandardCharsets.ISO_8859_1)) {
      return lines
          .map(EarlierAcceptances::parseLine)
          .noneMatch(fields -> fields.path("type").asText().equals("unreachable"));
    }
  }

  boolean hasReport(RestoreResumption logged) {
    AcceptedRestore restore = logged.getRestore();
    return reportNames.contains(
            LossReport.formatFileName(restore.getGroup(), restore.getRestartEpoch(), "accept"))
        && findResumption(restore.getGroup(), restore.getRestartEpoch()).stream()
            .allMatch(each -> each.line().path("run_id").asInt() == logged.getRunId());
  }

  /** Returns whether a report exists, with or without a resumption. */
  boolean hasFile(int restoredGroup, long restartEpoch) {
    return fileNames.contains(LossReport.formatFileName(restoredGroup, restartEpoch, "accept"));
  }

  /** Returns the time of {@code restore} in the unit of a commit timestamp. */
  static long getRestartTimestamp(Restore restore) {
    return TimeUnit.MILLISECONDS.toMicros(restore.getRestartEpoch());
  }

  /** Returns whether an acceptance of any group has given up {@code part} in the restored group. */
  boolean isPartMissing(WinnerPart part) {
    long commit = computeFingerprint(part.getBranchId(), part.getCommitTimestamp());
    return missingCommits.contains(commit) || isUnnamedLoss(commit);
  }

  /**
   * An earlier release named no part in a group that had resumed before the commit's import. A
   * compensation omits such a part of a reconstructed outcome, so no clock decides about it.
   */
  private boolean isUnnamedLoss(long commit) {
    return !legacyCertifiedCommits.contains(commit)
        && legacyResumptions.stream()
            .anyMatch(each -> each.group() != group && each.importedCommits().contains(commit))
        && streamLostResumptions()
            .anyMatch(
                each -> each.line().isMissingNode() && !each.importedCommits().contains(commit));
  }

  /**
   * Returns whether the restored group may have resumed after {@code commit} without knowing it.
   */
  boolean mayHaveMissed(WinnerPart commit) {
    return streamLostResumptions().anyMatch(each -> each.mayHaveMissed(commit));
  }

  /** The same for a commit that a holder knows, which only an incomplete survey can miss. */
  boolean mayHaveIgnored(WinnerPart commit) {
    return streamLostResumptions()
        .anyMatch(each -> !each.ignoredHolders().isEmpty() && each.mayHaveMissed(commit));
  }

  /**
   * Lists the restart epochs with which a home has resumed while its vote for {@code outcome} had
   * no verdict, unless a report shows the commit in that history. It may have released the attempt.
   */
  List<Long> listUndecidedEpochs(int homeGroup, DecisionOutcome outcome) {
    long commit = computeFingerprint(outcome.getBranchId(), outcome.getCommitTimestamp());
    return Stream.concat(resumptions.stream(), legacyResumptions.stream())
        .filter(
            each ->
                each.group() == homeGroup
                    && each.mayHaveReserved(outcome)
                    && !each.hasImported(outcome))
        .map(each -> each.restore().getRestartEpoch())
        .filter(restartEpoch -> !votedCommits.contains(new VotedCommit(commit, restartEpoch)))
        .toList();
  }

  /** Streams the restored group's resumptions that its backup lacks. */
  private Stream<Resumption> streamLostResumptions() {
    return Stream.concat(resumptions.stream(), legacyResumptions.stream())
        .filter(
            each -> each.group() == group && each.restore().getRestartEpoch() > keptRestartEpoch);
  }

  /** Returns whether the restored group has lost its commit {@code outcome}, and resumed so. */
  boolean hasResumedWithout(DecisionOutcome outcome) {
    return outcome.getKind() == OutcomeKind.COMMITTED
        && Stream.concat(resumptions.stream(), legacyResumptions.stream())
            .anyMatch(
                each ->
                    each.group() == group && each.hasLost(outcome) && !each.hasImported(outcome));
  }

  /** Returns whether {@code resumedGroup} resumed at {@code restartEpoch} with {@code outcome}. */
  boolean hasImported(int resumedGroup, long restartEpoch, DecisionOutcome outcome) {
    return findResumption(resumedGroup, restartEpoch)
        .filter(resumption -> resumption.hasImported(outcome))
        .isPresent();
  }

  /**
   * Returns whether that resumption took {@code outcome} from a file while it ignored the home, and
   * no report says that the home lacks it.
   */
  boolean hasImportedWithoutHome(
      int resumedGroup, long restartEpoch, int homeGroup, DecisionOutcome outcome) {
    long commit = computeFingerprint(outcome.getBranchId(), outcome.getCommitTimestamp());
    return !unimportedCommits.contains(commit)
        && findResumption(resumedGroup, restartEpoch)
            .filter(
                each ->
                    each.ignoredHolders().contains(LossReport.describeGroup(homeGroup))
                        && each.listedCommits().contains(commit))
            .isPresent();
  }

  /**
   * Returns the restart epoch with which {@code otherGroup} was suspended when {@code resumedGroup}
   * resumed with {@code restartEpoch}, or 0.
   */
  long findSuspendedEpoch(int resumedGroup, long restartEpoch, int otherGroup) {
    return findResumption(resumedGroup, restartEpoch)
        .map(each -> each.line().path("suspended_groups").path(String.valueOf(otherGroup)).asLong())
        .orElse(0L);
  }

  /** Returns the restart epoch of the history whose backup that resumption started from, or 0. */
  long findKeptRestartEpoch(int resumedGroup, long restartEpoch) {
    return findResumption(resumedGroup, restartEpoch)
        .map(Resumption::getKeptRestartEpoch)
        .orElse(0L);
  }

  /** An earlier release's report proves an import only for the decisions of its own group. */
  boolean hasHomeImported(int homeGroup, long restartEpoch, DecisionOutcome outcome) {
    return Stream.concat(resumptions.stream(), legacyResumptions.stream())
        .anyMatch(
            each ->
                each.group() == homeGroup
                    && each.restore().getRestartEpoch() == restartEpoch
                    && each.hasImported(outcome));
  }

  List<Restore> listLegacyRestores(int restoredGroup) {
    return legacyResumptions.stream()
        .filter(each -> each.group() == restoredGroup)
        .map(Resumption::restore)
        .toList();
  }

  private Optional<Resumption> findResumption(int resumedGroup, long restartEpoch) {
    return resumptions.stream()
        .filter(
            each ->
                each.group() == resumedGroup && each.restore().getRestartEpoch() == restartEpoch)
        .findAny();
  }

  /** An earlier release wrote neither the resumption nor the group of a missing part. */
  private void readReport(Path file) throws IOException {
    LongSet missing = new LongOpenHashSet();
    LongSet imported = new LongOpenHashSet();
    Restore.Builder restore = Restore.newBuilder();
    int reportGroup = -1;
    boolean mayHaveResumed = true;
    boolean isIntact = true;
    boolean isLegacy = false;
    LongSet listed = new LongOpenHashSet();
    Set<String> reservedBranchIds = new HashSet<>();
    Set<String> ignoredHolders = new HashSet<>();
    try (var reader =
        new BufferedReader(
            new InputStreamReader(Files.newInputStream(file), StandardCharsets.UTF_8))) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        JsonNode fields = parseLine(line);
        isIntact &= fields.has("type");
        long commit =
            computeFingerprint(
                fields.path("branch_id").asText(), fields.path("commit_timestamp").asLong());
        switch (fields.path("type").asText()) {
          case "restore" -> {
            reportGroup = fields.path("group").asInt();
            isLegacy = !fields.has("declares_resumption");
            restore
                .setRestartEpoch(fields.path("restart_epoch").asLong())
                .setKeptSequence(fields.path("kept_sequence").asLong());
          }
          case "unreachable", "conflict" -> {
            mayHaveResumed = false;
            ignoredHolders.add(fields.path("holder").asText());
          }
          case "kept_reservation" ->
              fields.path("branch_ids").forEach(id -> reservedBranchIds.add(id.asText()));
          case LossReport.RESUMPTION_TYPE -> {
            mayHaveResumed = true;
            isLegacy = false;
            resumptions.add(
                new Resumption(
                    reportGroup,
                    restore.build(),
                    fields,
                    imported,
                    listed,
                    reservedBranchIds,
                    ignoredHolders));
            if (isIntact) {
              reportNames.add(String.valueOf(file.getFileName()));
            }
          }
          case "missing_effects" -> {
            if ((fields.has("group") ? fields.get("group").asInt(-1) : reportGroup) == group) {
              missing.add(commit);
            }
          }
          case "superseded_commit" -> missing.add(commit);
          case "unimported_outcome" -> unimportedCommits.add(commit);
          case "imported_commit" -> imported.add(commit);
          case "voted_commit" -> {
            imported.add(commit);
            long homeRestartEpoch = fields.path("home_restart_epoch").asLong();
            if (homeRestartEpoch != 0) {
              votedCommits.add(new VotedCommit(commit, homeRestartEpoch));
            }
          }
          case "outcome", "effects", "uncertified_effects" -> {
            if (fields.path("holder").asText().equals(LossSurvey.LEDGER)) {
              imported.add(commit);
            } else {
              listed.add(commit);
            }
            if (isLegacy && reportGroup != group && fields.has("outcome")) {
              legacyCertifiedCommits.add(commit);
            }
          }
          default -> {}
        }
      }
    }
    if (isLegacy) {
      imported.addAll(listed);
      legacyResumptions.add(
          new Resumption(
              reportGroup,
              restore.build(),
              MAPPER.missingNode(),
              imported,
              listed,
              reservedBranchIds,
              ignoredHolders));
    }
    if (mayHaveResumed || isLegacy) {
      missingCommits.addAll(missing);
    }
  }

  private static long computeFingerprint(ByteString branchId, long commitTimestamp) {
    return computeFingerprint(Digests.formatHex(branchId), commitTimestamp);
  }

  /** A decision that a restore left undecided can commit again, even with the same branch. */
  private static long computeFingerprint(String branchId, long commitTimestamp) {
    return branchId.chars().asLongStream().reduce(0, (hash, digit) -> hash * 1_000_003 + digit)
        ^ commitTimestamp;
  }

  /** A killed run can leave an incomplete last line. */
  private static JsonNode parseLine(String line) {
    try {
      return MAPPER.readTree(line);
    } catch (JsonProcessingException _) {
      return MAPPER.missingNode();
    }
  }
}
