package dev.fenceline.cli.restore;

import dev.fenceline.admin.restore.NetworkRecoveryAccess;
import dev.fenceline.cli.DirectoryOption;
import dev.fenceline.cli.verify.CertificateFiles;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.LockFile;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options and the connections that the commands after a restore share. */
abstract class RecoveryCommand implements Callable<Integer> {
  private static final String LOCK_FILE_NAME = "restore.lock";

  @Spec CommandSpec spec;
  @Mixin DirectoryOption directoryOption;
  @Mixin CertificateFiles files;

  @Option(names = "--group", required = true, paramLabel = "G", description = "The restored group.")
  int group;

  @Option(
      names = "--timeout-ms",
      paramLabel = "MS",
      description = "For each request. Default: ${DEFAULT-VALUE}.")
  long timeoutMs = 20_000;

  abstract void runCommand(ClusterDirectory directory, NetworkRecoveryAccess access)
      throws IOException;

  @Override
  public final Integer call() throws IOException {
    ClusterDirectory directory = directoryOption.open();
    int groupCount = directory.getConfig().groupCount();
    if (group < 0 || group >= groupCount) {
      throw new ParameterException(
          spec.commandLine(), "--group=%d; expected 0 to %d".formatted(group, groupCount - 1));
    }
    if (timeoutMs <= 0) {
      throw new ParameterException(
          spec.commandLine(), "--timeout-ms=" + timeoutMs + " is not positive");
    }
    try (LockFile _ = acquireLock(directory);
        var access =
            new NetworkRecoveryAccess(
                directory.reloadFiles(), group, Duration.ofMillis(timeoutMs))) {
      runCommand(directory, access);
    }
    return 0;
  }

  /** Two acceptances would stop each other, and write the same reports. */
  private LockFile acquireLock(ClusterDirectory directory) throws IOException {
    LockFile lock = LockFile.tryAcquire(directory.getRoot(), LOCK_FILE_NAME);
    while (lock == null) {
      spec.commandLine()
          .getErr()
          .println(
              "Waiting for another accept-restore or repair in " + directory.getRoot() + "...");
      lock = LockFile.tryAcquire(directory.getRoot(), LOCK_FILE_NAME, Duration.ofMinutes(1));
    }
    return lock;
  }
}
