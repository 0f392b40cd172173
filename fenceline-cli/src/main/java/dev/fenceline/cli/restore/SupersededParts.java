package dev.fenceline.cli.restore;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.WinnerPart;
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
import java.util.Set;

/**
 * The parts in a restored group without which an earlier acceptance has resumed it. Their effects
 * may have been committed again under new decisions, so no import applies them.
 */
final class SupersededParts {
  /** A decision that a restore left undecided can commit again, even with the same branch. */
  private record ReportedCommit(String branchId, long timestamp) {}

  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final Set<DecisionKey> decisions = new HashSet<>();
  private final Set<ReportedCommit> reportedCommits = new HashSet<>();

  /**
   * Reads the acceptance reports other than {@code currentReport}. They cover a history that the
   * external service has not recorded. Another group's acceptance can name parts in {@code group}.
   */
  SupersededParts(Path currentReport, int group) throws IOException {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(currentReport.getParent(), "group-*-accept.jsonl")) {
      for (Path file : files) {
        if (!file.equals(currentReport)) {
          readReport(file, group);
        }
      }
    }
  }

  void addDecision(DecisionKey decision) {
    decisions.add(decision);
  }

  boolean containsPart(WinnerPart part) {
    return decisions.contains(part.getDecision()) || isReported(part);
  }

  boolean isReported(WinnerPart part) {
    return reportedCommits.contains(
        new ReportedCommit(Digests.formatHex(part.getBranchId()), part.getCommitTimestamp()));
  }

  /** An earlier release wrote neither the resumption nor the group of a missing part. */
  private void readReport(Path file, int group) throws IOException {
    List<ReportedCommit> commits = new ArrayList<>();
    int reportGroup = -1;
    boolean mayHaveResumed = true;
    try (var reader =
        new BufferedReader(
            new InputStreamReader(Files.newInputStream(file), StandardCharsets.UTF_8))) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        JsonNode fields = parseLine(line);
        switch (fields.path("type").asText()) {
          case "restore" -> reportGroup = fields.path("group").asInt();
          case "unreachable", "conflict" -> mayHaveResumed = false;
          case LossReport.RESUMPTION_TYPE -> mayHaveResumed = true;
          case "missing_effects" -> {
            if ((fields.has("group") ? fields.get("group").asInt(-1) : reportGroup) == group) {
              commits.add(
                  new ReportedCommit(
                      fields.path("branch_id").asText(), fields.path("commit_timestamp").asLong()));
            }
          }
          default -> {}
        }
      }
    }
    if (mayHaveResumed) {
      reportedCommits.addAll(commits);
    }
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
