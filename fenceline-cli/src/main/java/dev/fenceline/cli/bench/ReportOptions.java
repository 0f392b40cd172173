package dev.fenceline.cli.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.protocol.Names;
import dev.fenceline.testkit.bench.Measurements;
import dev.fenceline.testkit.bench.ReferenceFigures;
import dev.fenceline.testkit.bench.Report;
import dev.fenceline.testkit.bench.ReportFile;
import dev.fenceline.testkit.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options that shape a report. */
final class ReportOptions {
  @Option(
      names = "--report",
      paramLabel = "FILE",
      description = "Write the figures as JSON; see docs/benchmarking.md.")
  @Nullable Path file;

  @Option(
      names = "--window",
      paramLabel = "NAME=FROM:TO",
      converter = WindowConverter.class,
      description = "Also report the choices made in these seconds of the run. Repeatable.")
  List<Report.Window> windows = new ArrayList<>();

  @Option(
      names = "--no-reference",
      description = "Skip the serial reference, which needs about 500 bytes of heap a decision.")
  boolean isReferenceSkipped;

  @Option(
      names = "--reference-seconds",
      paramLabel = "S",
      description =
          "Estimate the reference's shares from the first S seconds after the warm-up. A million decisions take about a minute.")
  @Nullable Double referenceSeconds;

  static final class WindowConverter implements ITypeConverter<Report.Window> {
    @Override
    public Report.Window convert(String text) {
      if (!text.matches("[^=:]+=\\d{1,8}:\\d{1,8}")) {
        throw new TypeConversionException(
            "expected NAME=FROM:TO in whole seconds; found " + Names.quote(text));
      }
      String[] fields = text.split("[=:]", -1);
      return new Report.Window(fields[0], Integer.parseInt(fields[1]), Integer.parseInt(fields[2]));
    }
  }

  /** Fails before a run, rather than after it, if {@code outputFile} cannot be created. */
  static void checkOutputFile(@Nullable Path outputFile) throws IOException {
    if (outputFile == null) {
      return;
    }
    Path parent = outputFile.toAbsolutePath().getParent();
    if (Files.isDirectory(outputFile) || parent == null || !Files.isDirectory(parent)) {
      throw new IOException(
          "cannot write " + outputFile + ": it is a directory, or its parent is not one");
    }
  }

  /** Computes the reference too, unless it is skipped or {@code workload} is null. */
  ObjectNode createReport(Measurements measurements, @Nullable Workload workload) {
    ReferenceFigures reference = null;
    if (workload != null && !isReferenceSkipped) {
      reference =
          referenceSeconds == null
              ? ReferenceFigures.computeFigures(
                  measurements.getDescription(), workload, measurements.getCoordinators())
              : ReferenceFigures.computeSample(
                  measurements.getDescription(), workload, referenceSeconds);
    }
    return Report.createReport(measurements, reference, windows);
  }

  void writeReport(ObjectNode report, Measurements measurements) throws IOException {
    if (file != null) {
      ReportFile.writeReport(file, report, measurements);
    }
  }
}
