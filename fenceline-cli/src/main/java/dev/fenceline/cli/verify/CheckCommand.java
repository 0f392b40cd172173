package dev.fenceline.cli.verify;

import dev.fenceline.cli.DirectoryOption;
import dev.fenceline.cli.PrincipalOption;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.testkit.check.CheckOptions;
import dev.fenceline.testkit.check.CheckReport;
import dev.fenceline.testkit.check.CheckSummary;
import dev.fenceline.testkit.check.Checker;
import dev.fenceline.testkit.check.SummaryMerger;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Checks a run against the promises. */
@Command(
    name = "check",
    description =
        "Check histories, the replicas' streams and reads, and the external service's record against P1 to P6.")
public final class CheckCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin DirectoryOption directoryOption;
  @Mixin PrincipalOption principalOption;

  /** The input of a check. */
  static final class Input {
    @Option(
        names = "--history",
        arity = "1..*",
        paramLabel = "FILE",
        description = "Every history of the run, or of this shard.")
    List<Path> historyFiles = new ArrayList<>();

    @Option(
        names = "--merge",
        arity = "1..*",
        paramLabel = "FILE",
        description = "Complete a sharded check from the summaries of all shards, offline.")
    List<Path> summaryFiles = new ArrayList<>();
  }

  @ArgGroup(multiplicity = "1")
  Input input = new Input();

  @Option(names = "--shard-index", paramLabel = "I", description = "This shard's index, from 0.")
  int shardIndex;

  @Option(
      names = "--shard-count",
      paramLabel = "N",
      description = "The number of shards. Above 1, it needs --summary.")
  int shardCount = 1;

  @Option(
      names = "--summary",
      paramLabel = "FILE",
      description = "Write this shard's summary, for --merge.")
  @Nullable Path summaryFile;

  @Option(
      names = "--settle-seconds",
      paramLabel = "S",
      description =
          "How long to wait for a group or the service to catch up. Default: ${DEFAULT-VALUE}.")
  long settleSeconds = CheckOptions.DEFAULTS.settleTimeout().toSeconds();

  // A value of 16 saves most of a one-core check's time. It is off by default because it can miss a
  // forged signature on a true result; see journal/history-check.md.
  @Option(
      names = "--signature-interval",
      paramLabel = "N",
      description =
          "Verify the signatures of one certificate in N; the others are matched with the verified stream. Default: 1.")
  int signatureInterval = 1;

  @Override
  public Integer call() throws IOException, InterruptedException {
    CheckOptions options = createOptions();
    ClusterDirectory directory = directoryOption.open();
    CheckReport report =
        input.summaryFiles.isEmpty()
            ? checkHistories(directory, options)
            : mergeSummaries(directory);
    report.formatLines().forEach(spec.commandLine().getOut()::println);
    return report.isPassed() ? 0 : 1;
  }

  private CheckOptions createOptions() {
    if (shardCount > 1 && summaryFile == null) {
      throw new ParameterException(
          spec.commandLine(), "--shard-count=" + shardCount + " needs --summary");
    }
    try {
      return new CheckOptions(
          Duration.ofSeconds(settleSeconds),
          shardIndex,
          shardCount,
          signatureInterval,
          CheckOptions.DEFAULTS.threadCount());
    } catch (IllegalArgumentException exception) {
      throw new ParameterException(spec.commandLine(), exception.getMessage(), exception);
    }
  }

  private CheckReport checkHistories(ClusterDirectory directory, CheckOptions options)
      throws IOException, InterruptedException {
    if (summaryFile != null && Files.isRegularFile(summaryFile, LinkOption.NOFOLLOW_LINKS)) {
      // If this check fails, a merge must not find the result of an earlier one.
      Files.delete(summaryFile);
    }
    PrintWriter progress = spec.commandLine().getErr();
    CheckSummary summary =
        Checker.checkShard(
            directory,
            principalOption.selectPrincipal(directory),
            input.historyFiles,
            options,
            progress::println);
    if (summaryFile != null) {
      summary.writeFile(summaryFile);
    }
    if (shardCount == 1) {
      return SummaryMerger.mergeSummaries(List.of(summary));
    }
    progress.println("This is one shard's result; `check --merge` completes the check.");
    return summary.createReport();
  }

  private CheckReport mergeSummaries(ClusterDirectory directory) throws IOException {
    List<CheckSummary> summaries = new ArrayList<>();
    for (Path file : input.summaryFiles) {
      summaries.add(CheckSummary.readFile(file));
      if (!summaries
          .getLast()
          .clusterId()
          .equals(Digests.formatHex(directory.getConfig().clusterId()))) {
        throw new IOException(file + " is of another cluster than " + directory.getClusterFile());
      }
    }
    return SummaryMerger.mergeSummaries(summaries);
  }
}
