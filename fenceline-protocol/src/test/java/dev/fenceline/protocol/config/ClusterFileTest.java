package dev.fenceline.protocol.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.crypto.Digests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterFileTest {
  private static final ClusterConfig CONFIG =
      new ClusterGenerator(
              ClusterLayout.createLocal(2, 3, 2, 1, 7000), Map.of(Setting.RETENTION_SECONDS, 600L))
          .getConfig();
  private static final String TEXT = ClusterFileWriter.formatFile(CONFIG);

  @TempDir Path directory;

  @Test
  void readsWhatItWrites() throws IOException {
    assertThat(readText(TEXT)).isEqualTo(CONFIG);
  }

  @Test
  void ignoresRemovedSettings() throws IOException {
    String key = "\"retention_seconds\"";
    String removed = "\"handover_steal_percent\": 100, \"all_to_all_votes\": 1, ";
    assertThat(readText(TEXT.replace(key, removed + key))).isEqualTo(CONFIG);
  }

  @Test
  void acceptsByteOrderMarkCrlfAndBlankLines() throws IOException {
    assertThat(readText("\uFEFF\r\n" + TEXT.replace("\n", "\r\n\r\n"))).isEqualTo(CONFIG);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      "version": 1             | "version": 3                 | version=3 is not supported
      "retention_seconds": 600 | "retension_seconds": 600     | unknown setting "retension_seconds"
      "retention_seconds": 600 | "retention_seconds": 0       | outside the range
      "retention_seconds": 600 | "retention_seconds": "600"   | expected an integer
      "retention_seconds": 600 | "retention_seconds": 6e2     | expected an integer
      "port":7004              | "port":7004,"port":7100      | Duplicate
      "port":7004              | "port":7004,"weight":1       | unknown key "weight"
      "port":7004              | "port":70000                 | port=70000 is outside the range
      "port":7004              | "port":99999999999999999999  | does not fit
      "port":7004              | "port":7002                  | already assigned to replica-0-1
      "port":7004,             | "port":7004                  | expecting comma
      "port":7004,             | ''                           | missing key "port"
      "group":1,"index":3      | "group":1,"index":2          | replica-1-2 is listed twice
      "index":5,"host":"127    | "index":5,"host":"a b        | not a host name
      "T02": {"groups":[1,0]   | "T02": {"groups":[1,2]       | groups=2 is outside the range 0 to 1
      "T02": {"groups":[1,0]   | "T02": {"groups":[]          | groups is empty
      "T02": {                 | "T/2": {                     | has a slash
      ["T01",                  | ["T09",                      | unknown terminal "T09"
      """)
  void namesTheLineOfAnError(String original, String replacement, String expectedMessage) {
    assertThatThrownBy(() -> readText(TEXT.replace(original, replacement)))
        .isInstanceOf(ConfigException.class)
        .hasMessageContainingAll("cluster.json, line " + findLine(original) + ":", expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        // The identity, a point of order 8, a point of order 8 times the prime, and y = p + 1.
        "0100000000000000000000000000000000000000000000000000000000000000",
        "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
        "0300000000000000000000000000000000000000000000000000000000000000",
        "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"
      })
  void rejectsAKeyOutsideThePrimeOrderSubgroup(String key) {
    String original = getKey(Principal.ofReplica(1, 4));
    assertThatThrownBy(() -> readText(TEXT.replace(original, key)))
        .hasMessageContainingAll("line " + findLine(original) + ":", "prime order");
  }

  @Test
  void rejectsAKeyThatTwoMembersShare() {
    assertThatThrownBy(
            () ->
                readText(
                    TEXT.replace(
                        getKey(Principal.ofReplica(0, 1)), getKey(Principal.ofReplica(0, 0)))))
        .hasMessageContaining("replica-0-1 has the public_key of replica-0-0");
  }

  @Test
  void rejectsAnIncompleteGroup() {
    assertThatThrownBy(() -> readText(TEXT.replaceAll(".*\"group\":0,\"index\":3.*\n", "")))
        .hasMessageContaining("no entry with group=0 and index=3");
  }

  @Test
  void rejectsEveryTruncation() {
    for (int length = 0; length < TEXT.strip().length(); length += 7) {
      String truncated = TEXT.substring(0, length);
      assertThatThrownBy(() -> readText(truncated))
          .isInstanceOf(ConfigException.class)
          .hasMessageContaining("line");
    }
  }

  @ParameterizedTest
  @CsvSource({"1,4,1,1", "2,4,2,2", "4,2,2,2", "5,4,2,2", "4,60,2,2", "200,60,3,4"})
  void assignsEveryGroupToATerminal(
      int groupCount, int terminalCount, int minimumSpan, int maximumSpan) {
    var terminals =
        ClusterLayout.createLocal(groupCount, terminalCount, 1, 1, 7000).terminals().values();
    List<Integer> groups =
        terminals.stream().flatMap(terminal -> terminal.groups().stream()).toList();

    assertThat(terminals)
        .hasSize(terminalCount)
        .allSatisfy(
            terminal -> assertThat(terminal.groups()).hasSizeBetween(minimumSpan, maximumSpan));
    assertThat(Set.copyOf(groups)).hasSize(groupCount);
    if (groupCount >= 2 * terminalCount) {
      assertThat(groups).doesNotHaveDuplicates();
    }
  }

  private ClusterConfig readText(String text) throws IOException {
    return ClusterFileReader.readFile(Files.writeString(directory.resolve("cluster.json"), text));
  }

  private static String getKey(Principal principal) {
    return Digests.formatHex(CONFIG.getMember(principal).publicKey());
  }

  private static long findLine(String text) {
    assertThat(TEXT).contains(text);
    return TEXT.lines().takeWhile(line -> !line.contains(text)).count() + 1;
  }
}
