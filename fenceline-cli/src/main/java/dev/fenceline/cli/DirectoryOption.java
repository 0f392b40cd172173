package dev.fenceline.cli;

import dev.fenceline.protocol.config.ClusterDirectory;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that locate a cluster directory. */
public final class DirectoryOption {
  public static final String DATA_ROOT_VARIABLE = "FENCELINE_DATA_ROOT";
  public static final String LOG_ROOT_VARIABLE = "FENCELINE_LOG_ROOT";

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "D",
      description = "The cluster directory, which holds cluster.json and the private keys.")
  Path root = Path.of("");

  @Option(
      names = "--data-root",
      paramLabel = "PATH",
      defaultValue = "${env:" + DATA_ROOT_VARIABLE + "}",
      description =
          "The parent of the data directories. Default: $" + DATA_ROOT_VARIABLE + ", or D/data.")
  @Nullable Path dataRoot;

  @Option(
      names = "--log-root",
      paramLabel = "PATH",
      defaultValue = "${env:" + LOG_ROOT_VARIABLE + "}",
      description =
          "The directory of the log files. Default: $" + LOG_ROOT_VARIABLE + ", or D/logs.")
  @Nullable Path logRoot;

  /** The data root of the directory that {@link #open} has returned. */
  @Nullable Path openedDataRoot;

  public ClusterDirectory open() {
    ClusterDirectory directory = ClusterDirectory.open(root);
    if (dataRoot != null) {
      directory = directory.withDataRoot(dataRoot);
    }
    openedDataRoot = directory.getDataRoot();
    return logRoot == null ? directory : directory.withLogRoot(logRoot);
  }
}
