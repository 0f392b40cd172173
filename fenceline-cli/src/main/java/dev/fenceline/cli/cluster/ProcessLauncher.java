package dev.fenceline.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import dev.fenceline.cli.DirectoryOption;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Starts a member through bin/fenceline, with this JVM's JDK and jars. */
final class ProcessLauncher {
  /** The size of the host for each of its replicas from which multicore.options applies. */
  private static final int MULTICORE_CORE_COUNT = 2;

  private static final long MULTICORE_MEMORY_BYTES = 6L << 30;

  /** With less memory for each replica, a host relies on heaps that are only partly resident. */
  private static final long PRETOUCH_MEMORY_BYTES = 1536L << 20;

  private final ClusterDirectory directory;
  private final boolean isDetached;
  private final List<String> addedJvmOptions = new ArrayList<>();

  /** A detached process gets its own session, so that it outlives this one's terminal. */
  ProcessLauncher(ClusterDirectory directory, boolean isDetached) {
    this.directory = directory;
    this.isDetached = isDetached;
  }

  /** Returns the {@code fenceline} arguments that run {@code member}. */
  List<String> getArguments(Principal member) {
    String root = directory.getRoot().toString();
    String index = Integer.toString(member.index());
    return switch (member.role()) {
      case REPLICA ->
          List.of(
              "replica",
              "--directory",
              root,
              "--group",
              Integer.toString(member.group()),
              "--index",
              index);
      case CONSUMER -> List.of("ledger", "--directory", root, "--index", index);
      case COORDINATOR -> List.of("gateway", "--directory", root, "--coordinator", index);
      case OPERATOR -> throw new IllegalArgumentException("the operator has no process");
    };
  }

  void addJvmOption(String option) {
    addedJvmOptions.add(option);
  }

  /** Returns the file for what a process of several replicas logs outside of any of them. */
  Path getSharedLogFile() {
    return directory.getLogRoot().resolve("replicas.log");
  }

  Process startProcess(Principal member, List<String> arguments) throws IOException {
    return startProcess(member, arguments, directory.getLogFile(member));
  }

  Process startSharedProcess(List<Principal> replicas) throws IOException {
    String names = ProcessLayout.joinNames(replicas);
    String root = directory.getRoot().toString();
    return startProcess(
        replicas.getFirst(),
        List.of("replica", "--directory", root, "--members", names, "--log-files"),
        getSharedLogFile());
  }

  private Process startProcess(Principal member, List<String> arguments, Path logFile)
      throws IOException {
    List<String> command = new ArrayList<>();
    if (isDetached) {
      command.add("setsid");
    }
    Path launcher = findLauncher();
    command.add(launcher.toString());
    getJvmOptions(member, launcher).forEach(option -> command.add("-J" + option));
    command.addAll(arguments);
    Files.createDirectories(directory.getLogRoot());
    var builder =
        new ProcessBuilder(command)
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()));
    builder
        .environment()
        .put(DirectoryOption.DATA_ROOT_VARIABLE, directory.getDataRoot().toString());
    builder.environment().put(DirectoryOption.LOG_ROOT_VARIABLE, directory.getLogRoot().toString());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("FENCELINE_NO_BUILD", "1");
    return builder.start();
  }

  private List<String> getJvmOptions(Principal member, Path launcher) {
    List<String> options = new ArrayList<>();
    if (member.role() == Principal.Role.REPLICA && isHostLarge(member)) {
      options.add("@" + launcher.resolveSibling("jvm/multicore.options"));
    }
    if (!hasMemoryForEachReplica(member, PRETOUCH_MEMORY_BYTES)) {
      options.add("-Dfenceline.populateHeap=false");
    }
    options.addAll(addedJvmOptions);
    return options;
  }

  private boolean isHostLarge(Principal replica) {
    long replicaCount = directory.getConfig().countHostReplicas(replica);
    return Runtime.getRuntime().availableProcessors() >= MULTICORE_CORE_COUNT * replicaCount
        && hasMemoryForEachReplica(replica, MULTICORE_MEMORY_BYTES);
  }

  private boolean hasMemoryForEachReplica(Principal member, long byteCount) {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
        >= byteCount * directory.getConfig().countHostReplicas(member);
  }

  /** Searches above the class path, since a class from a moved AOT cache has no location. */
  private static Path findLauncher() throws IOException {
    String classPath = System.getProperty("java.class.path");
    return Stream.of(classPath.split(File.pathSeparator))
        .map(entry -> Path.of(entry).toAbsolutePath())
        .flatMap(entry -> Stream.iterate(entry, Objects::nonNull, Path::getParent))
        .map(parent -> parent.resolve("bin/fenceline"))
        .filter(Files::isRegularFile)
        .findFirst()
        .orElseThrow(() -> new IOException("no parent of " + classPath + " has bin/fenceline"));
  }
}
