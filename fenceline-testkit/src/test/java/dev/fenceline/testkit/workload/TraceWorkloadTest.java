package dev.fenceline.testkit.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.effect.Effect;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TraceWorkloadTest {
  private static final ClusterConfig CONFIG = ProfileWorkloadTest.createConfig(2, 2, 2);

  @TempDir Path directory;

  @Test
  void readsGzipWithByteOrderMarkCrlfAndBlankLines() throws IOException {
    String text =
        "\ufeff" + createLine(1.5, "a", 400, "commit", createLease(0, 9)) + "\r\n \r\n\r\n";
    text += createLine(2, "a", 0, "abandon", createLease(1, 2));
    Path file = directory.resolve("trace");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write(text.getBytes(StandardCharsets.UTF_8));
    }
    List<PlannedDecision> lines =
        ProfileWorkloadTest.readDecisions(
            new TraceWorkload(file, CONFIG, "run").openSource(1, 1000));
    assertThat(lines).hasSize(2).allMatch(line -> line.name().equals("run-a"));
    assertThat(lines)
        .allMatch(line -> line.lineCount() == 2 && line.firstLaunchNanos() == 1_500_000);
    assertThat(lines.getFirst().getChoiceNanos()).isEqualTo(401_500_000);
    assertThat(lines.getFirst().branches().getFirst().effects())
        .containsExactly(new Effect.AcquireLease("T01/quay-1/berth-1", 1000, 1009, "call"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "at_ms":5.0      | "at_ms":4        | sort the trace by at_ms
          "at_ms":5.0      | "at_ms":"5"      | at_ms must be a number, found the string "5"
          "coordinator":1  | "coordinator":2  | coordinator=2 is not in the cluster file
          "T01/quay-1"     | "T02/quay-1"     | on an earlier line
          T01/quay-1/berth | T09/quay-1/berth | branches[0]: unknown terminal "T09"
          "end":9          | "end":0          | branches[0]: effects[0]: lease window is empty
          "end":9          | "end":9.5        | end must be a signed 64-bit integer
          "end":9          | "end":9,"end":9  | Duplicate field
          berth-1          | 'berth-1 '       | U+0020 at index 18 is a trailing space
          "decision":"a"   | "decision":" a"  | U+0020 at index 0 is a leading space
          "end":9          | "end":1896076800000 | not milliseconds
          think_ms         | thinkms          | unknown field "thinkms"
          acquire_lease    | acquire          | unknown op "acquire"
          "commit"         | "Commit"         | unknown action "Commit"
          ]}]}             | ]}               | malformed JSON
          """)
  void namesTheLineAndTheCause(String original, String replacement, String message) {
    String line = createLine(5, "a", 0, "commit", createLease(0, 9));
    assertThatThrownBy(() -> readTrace(line, "", line.replace(original, replacement)))
        .hasMessageContaining("line 3: ")
        .hasMessageContaining(message);
  }

  @Test
  void referenceDecidesInChoiceOrderAndOncePerName() throws IOException {
    String overdraft = createLedgerLine(-1, 0);
    Workload trace =
        readTrace(
            createLine(0, "slow", 100, "commit", createLease(0, 10), createLease(10, 20)),
            createLine(
                1, "fast", 0, "commit", createLease(30, 40) + "," + overdraft, createLease(9, 10)),
            createLine(2, "undone", 0, "commit", createLease(30, 40)),
            createLine(3, "aborted", 0, "abort", createLease(50, 60)),
            createLine(4, "aborted", 0, "commit", createLease(50, 60)),
            createLine(5, "standby", 0, "abandon", overdraft),
            createLine(6, "standby", 0, "commit", createLedgerLine(Long.MAX_VALUE, 0)),
            createLine(7, "overflow", 0, "commit", createLedgerLine(1, Long.MIN_VALUE)),
            createLine(8, "gone", 0, "abandon", overdraft),
            createLine(9, "gone", 0, "abandon", overdraft));
    List<String> dispositions = new ArrayList<>();
    new SerialReference()
        .applyAll(
            trace.openAllSources(0),
            (decision, disposition, rank) ->
                dispositions.add(decision.name() + " " + disposition + " " + rank));
    assertThat(dispositions)
        .containsExactly(
            "run-fast COMMITTED 2",
            "run-undone COMMITTED 1",
            "run-aborted ABORTED 0",
            "run-standby COMMITTED 1",
            "run-overflow INFEASIBLE 0",
            "run-gone ABANDONED 0",
            "run-slow COMMITTED 2");
  }

  private Workload readTrace(String... lines) throws IOException {
    return new TraceWorkload(
        Files.write(directory.resolve("trace"), List.of(lines)), CONFIG, "run");
  }

  private static String createLine(
      double atMillis, String name, int thinkMillis, String action, String... branches) {
    return """
    {"at_ms":%s,"coordinator":1,"decision":"%s","home":"T01/quay-1","think_ms":%d,\
    "action":"%s","branches":[{"effects":[%s]}]}\
    """
        .formatted(atMillis, name, thinkMillis, action, String.join("]},{\"effects\":[", branches));
  }

  private static String createLease(long start, long end) {
    return """
    {"op":"acquire_lease","resource":"T01/quay-1/berth-1","start":%d,"end":%d,"holder":"call"}\
    """
        .formatted(start, end);
  }

  private static String createLedgerLine(long amount, long minBalance) {
    return """
    {"op":"post_ledger_line","resource":"T01/finance/a","amount":%d,"min_balance":%d}\
    """
        .formatted(amount, minBalance);
  }
}
