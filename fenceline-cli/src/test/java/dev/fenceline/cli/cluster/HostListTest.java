package dev.fenceline.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostListTest {
  @Test
  void prefersLedgerHostsWithoutAShard(@TempDir Path root) throws IOException {
    List<String> lines = new ArrayList<>();
    IntStream.range(0, 8).forEach(index -> lines.add("l" + index + " ledger site=s" + index % 4));
    IntStream.range(0, 7).forEach(index -> lines.add("replica-" + index + " site=s0"));
    HostList hosts = HostList.readFile(Files.write(root.resolve("hosts.txt"), lines));

    assertThat(IntStream.range(0, 4).mapToObj(Principal::ofConsumer))
        .map(shard -> hosts.placeStandby(shard, 4))
        .containsExactlyInAnyOrder("l4", "l5", "l6", "l7");
  }

  @ParameterizedTest
  @CsvSource({"4,5,false", "4,5,true", "2,3,false", "1,6,false"})
  void givesEachLedgerHostOneStandby(
      int siteCount, int hostsPerSite, boolean areSitesAlternating, @TempDir Path root)
      throws IOException {
    int shardCount = siteCount * hostsPerSite;
    List<String> lines = new ArrayList<>();
    for (int index = 0; index < shardCount; index++) {
      int site = areSitesAlternating ? index % siteCount : index / hostsPerSite;
      lines.add("ledger-" + index + " ledger site=s" + site);
    }
    IntStream.range(0, 7).forEach(index -> lines.add("replica-" + index + " site=s0"));
    HostList hosts = HostList.readFile(Files.write(root.resolve("hosts.txt"), lines));

    List<String> standbyHosts =
        IntStream.range(0, shardCount)
            .mapToObj(index -> hosts.placeStandby(Principal.ofConsumer(index), shardCount))
            .toList();

    assertThat(standbyHosts).containsExactlyInAnyOrderElementsOf(hosts.ledgerHosts());
    for (int index = 0; index < shardCount; index++) {
      assertThat(standbyHosts.get(index)).isNotEqualTo("ledger-" + index);
      if (siteCount > 1) {
        assertThat(hosts.getSite(standbyHosts.get(index)))
            .isNotEqualTo(hosts.getSite("ledger-" + index));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "Column1, host-, may be a header",
    "IPv4, host-, may be a header",
    "Spalte1, 10.0.0., may be a header",
    "010.0.0.1, 10.0.0., leading zeros",
    "10.1, 10.0.0., leading zeros",
    "10.0.0.300, 10.0.0., 10.0.0.300",
    "fd00:0::1, fd00::, is already on line 1"
  })
  void refusesALineThatWouldInventAHost(
      String firstLine, String hostPrefix, String expectedError, @TempDir Path root)
      throws IOException {
    String hosts =
        IntStream.range(1, 8)
            .mapToObj(index -> "\n" + hostPrefix + index)
            .collect(Collectors.joining());
    Path file = Files.writeString(root.resolve("hosts.txt"), firstLine + hosts);

    assertThatThrownBy(() -> HostList.readFile(file))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedError);
  }

  @ParameterizedTest
  @CsvSource({"Inventory host, 2", "host 10.0.1.1 Host, 3"})
  void refusesAHeaderAfterTheFirstLine(String firstLines, int lineNumber, @TempDir Path root)
      throws IOException {
    String hosts =
        IntStream.range(1, 8).mapToObj(index -> " 10.0.0." + index).collect(Collectors.joining());
    Path file =
        Files.writeString(root.resolve("hosts.txt"), (firstLines + hosts).replace(' ', '\n'));

    assertThatThrownBy(() -> HostList.readFile(file))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("line " + lineNumber + ": \"host\" may be a header");
  }
}
