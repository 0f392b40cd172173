package dev.fenceline.cli.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.protocol.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostListTest {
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
