package dev.fenceline.cli.replica;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The standard error of a process with several replicas. A line belongs to the replica that names
 * the thread group of its writer. Other lines go to the original stream unchanged.
 */
final class ReplicaLogs extends OutputStream {
  private final PrintStream processLog = System.err;
  private final Map<String, PrintStream> logsByThreadGroup = new HashMap<>();
  private final boolean hasPrefix;
  private boolean isAtLineStart = true;

  private ReplicaLogs(boolean hasPrefix) {
    this.hasPrefix = hasPrefix;
  }

  /** Sends each replica's lines to its log file, or else starts them with its name. */
  static void install(ClusterDirectory directory, List<Principal> replicas, boolean usesFiles)
      throws IOException {
    var logs = new ReplicaLogs(!usesFiles);
    for (Principal replica : replicas) {
      logs.logsByThreadGroup.put(
          replica.toString(), usesFiles ? openLogFile(directory, replica) : logs.processLog);
    }
    System.setErr(new PrintStream(logs, false, StandardCharsets.UTF_8));
  }

  private static PrintStream openLogFile(ClusterDirectory directory, Principal replica)
      throws IOException {
    Files.createDirectories(directory.getLogRoot());
    return new PrintStream(
        new FileOutputStream(directory.getLogFile(replica).toFile(), true),
        false,
        StandardCharsets.UTF_8);
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  /** The enclosing {@link PrintStream} serializes the calls. */
  @Override
  public void write(byte[] bytes, int offset, int length) {
    if (length == 0) {
      return;
    }
    String owner = Thread.currentThread().getThreadGroup().getName();
    PrintStream log = logsByThreadGroup.getOrDefault(owner, processLog);
    if (hasPrefix && isAtLineStart && logsByThreadGroup.containsKey(owner)) {
      log.print(owner + " ");
    }
    log.write(bytes, offset, length);
    log.flush();
    isAtLineStart = bytes[offset + length - 1] == '\n';
  }
}
