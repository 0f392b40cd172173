package dev.fenceline.cli.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.testkit.bench.Measurements;
import dev.fenceline.testkit.bench.ReportFile;
import dev.fenceline.testkit.bench.Summary;
import dev.fenceline.testkit.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code fenceline bench merge}. */
@Command(name = "merge", description = "Combine the reports of one run's processes.")
final class MergeCommand implements Callable<Integer> {
  @Spec CommandSpec command;
  @Mixin ReportOptions reportOptions;

  @Option(
      names = "--directory",
      paramLabel = "D",
      description =
          "A directory with the run's cluster file. With it, the serial reference is computed.")
  @Nullable Path root;

  @Parameters(
      arity = "1..*",
      paramLabel = "REPORT",
      description = "Files that `bench --report` wrote.")
  List<Path> files = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    ReportOptions.checkOutputFile(reportOptions.file);
    Measurements merged = ReportFile.readMeasurements(files.getFirst());
    for (Path file : files.subList(1, files.size())) {
      try {
        merged.addMeasurements(ReportFile.readMeasurements(file));
      } catch (IllegalArgumentException exception) {
        throw new IOException("cannot merge " + file + ": " + exception.getMessage(), exception);
      }
    }
    Workload workload = null;
    if (root != null) {
      workload = merged.getDescription().createWorkload(ClusterDirectory.open(root).getConfig());
      List<Integer> missing = new ArrayList<>(workload.getCoordinators());
      missing.removeAll(merged.getCoordinators());
      if (!missing.isEmpty()) {
        command.commandLine().getErr().println("No report covers coordinators " + missing + ".");
      }
    }
    ObjectNode report = reportOptions.createReport(merged, workload);
    reportOptions.writeReport(report, merged);
    command.commandLine().getOut().println(Summary.formatReport(report));
    return 0;
  }
}
