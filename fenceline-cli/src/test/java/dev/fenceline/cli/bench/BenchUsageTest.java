package dev.fenceline.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.cli.CommandResult;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BenchUsageTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --rate 1                                               | either --trace or --profile
          --trace t --rate 1                                     | --rate applies to --profile
          --profile port --rate 1                                | needs --rate and --seconds
          --profile harbour --rate 1 --seconds 1                 | unknown profile "harbour"
          --profile port --rate NaN --seconds 1                  | rate=NaN is outside
          --profile port --rate 0 --seconds 1                    | the workload is empty
          --profile port --rate 1 --seconds 1 --warmup-seconds 1 | less than the duration
          --profile port --rate 1 --seconds 1 --burst 1:2        | --burst needs 3 numbers
          --profile port --rate 1 --seconds 1 --window a=5:5     | expected 0 <= from < to
          --profile port --rate 1 --seconds 1 --run-id a/b       | run id "a/b"
          --profile port --rate 1 --seconds 1 --timeout-ms 0     | must be positive
          """)
  void rejectsBadUsageBeforeItOpensTheCluster(String options, String message) {
    CommandResult result =
        CommandResult.runCommand((Object[]) ("bench --directory absent " + options).split(" ", -1));
    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.errors()).hasLineCount(2).contains(message);
  }
}
