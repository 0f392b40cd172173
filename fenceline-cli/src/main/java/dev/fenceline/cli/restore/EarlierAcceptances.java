package dev.fenceline.cli.restore;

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
import java.util.stream.Stream;

/**
 * What the reports of every group's earlier acceptances show. They cover a history that the
 * external service has not recorded.
 */
final class EarlierAcceptances {
  /** A complete import. {@code line} is its report's resumption line. */
  private record Resumption(int group, Restore restore, JsonNode line, LongSet importedCommits) {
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

  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final int group;
  private final long keptRestartEpoch;
  private final List<Resumption> resumptions = new ArrayList<>();
  private final LongSet missingCommits = new LongOpenHashSet();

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
        Files.newDirectoryStream(currentReport.getParent(), "group-*-accept.jsonl")) {
      for (Path file : files) {
        if (!file.equals(currentReport)) {
          fileNames.add(String.valueOf(file.getFileName()));
          readReport(file);
        }
      }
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

  /** Returns whether an acceptance of any group has given up {@code part} in the restored group. */
  boolean isPartMissing(WinnerPart part) {
    long commit = computeFingerprint(part.getBranchId(), part.getCommitTimestamp());
    return missingCommits.contains(commit) || isUnnamedLoss(commit);
  }

  /** An earlier release named no part in a group that had resumed before the commit's import. */
  private boolean isUnnamedLoss(long commit) {
    return legacyResumptions.stream()
            .anyMatch(each -> each.group() != group && each.importedCommits().contains(commit))
        && legacyResumptions.stream()
            .anyMatch(
                each ->
                    each.group() == group
                        && each.restore().getRestartEpoch() > keptRestartEpoch
                        && !each.importedCommits().contains(commit));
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
          case "unreachable", "conflict" -> mayHaveResumed = false;
          case LossReport.RESUMPTION_TYPE -> {
            mayHaveResumed = true;
            isLegacy = false;
            resumptions.add(new Resumption(reportGroup, restore.build(), fields, imported));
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
          case "imported_commit", "voted_commit" -> imported.add(commit);
          case "outcome", "effects", "uncertified_effects" -> {
            if (fields.path("holder").asText().equals(LossSurvey.LEDGER)) {
              imported.add(commit);
            } else if (isLegacy) {
              listed.add(commit);
            }
          }
          default -> {}
        }
      }
    }
    if (isLegacy) {
      imported.addAll(listed);
      legacyResumptions.add(
          new Resumption(reportGroup, restore.build(), MAPPER.missingNode(), imported));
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
