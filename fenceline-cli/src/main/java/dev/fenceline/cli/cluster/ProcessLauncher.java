package dev.fenceline.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import dev.fenceline.cli.DirectoryOption;
import dev.fenceline.cli.Main;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Starts a member's JVM with this JVM's class path and the option files in bin/jvm. */
final class ProcessLauncher {
  private static final List<String> OPTION_VARIABLES =
      List.of("FENCELINE_JAVA_OPTIONS", "FENCELINE_SERVER_JAVA_OPTIONS");
  private static final Pattern WHITESPACE = Pattern.compile("\\s+");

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

  Process startProcess(Principal member, List<String> arguments) throws IOException {
    List<String> command = new ArrayList<>();
    if (isDetached) {
      command.add("setsid");
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(getJvmOptions(member));
    command.addAll(List.of("-cp", getClassPath(arguments.getFirst()), Main.class.getName()));
    command.addAll(arguments);
    Files.createDirectories(directory.getLogRoot());
    var builder =
        new ProcessBuilder(command)
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(directory.getLogFile(member).toFile()));
    builder
        .environment()
        .put(DirectoryOption.DATA_ROOT_VARIABLE, directory.getDataRoot().toString());
    builder.environment().put(DirectoryOption.LOG_ROOT_VARIABLE, directory.getLogRoot().toString());
    // Each further glibc arena retains freed memory.
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
    builder.environment().putIfAbsent("MALLOC_MMAP_THRESHOLD_", "524288");
    return builder.start();
  }

  /** Only a faulty replica gets the testkit. */
  private static String getClassPath(String command) {
    return Pattern.compile(File.pathSeparator)
        .splitAsStream(System.getProperty("java.class.path"))
        .filter(entry -> command.equals("faulty-replica") || !entry.contains("/fenceline-testkit"))
        .collect(Collectors.joining(File.pathSeparator));
  }

  private List<String> getJvmOptions(Principal member) throws IOException {
    Path optionDirectory = findOptionDirectory();
    List<String> options = new ArrayList<>();
    options.add("@" + optionDirectory.resolve("common.options"));
    options.add("@" + optionDirectory.resolve("compiler.options"));
    options.add("@" + optionDirectory.resolve("server.options"));
    if (member.role() == Principal.Role.CONSUMER) {
      options.add("@" + optionDirectory.resolve("ledger.options"));
    } else if (member.role() == Principal.Role.COORDINATOR) {
      options.add("@" + optionDirectory.resolve("gateway.options"));
    } else if (isHostLarge(member)) {
      options.add("@" + optionDirectory.resolve("multicore.options"));
    }
    if (!hasMemoryForEachReplica(member, PRETOUCH_MEMORY_BYTES)) {
      options.add("-XX:-AlwaysPreTouch");
    }
    options.addAll(addedJvmOptions);
    for (String variable : OPTION_VARIABLES) {
      WHITESPACE
          .splitAsStream(System.getenv().getOrDefault(variable, ""))
          .filter(option -> !option.isEmpty())
          .forEach(options::add);
    }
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

  /** Finds bin/jvm above this class's jar, in a checkout or in an unpacked release. */
  private static Path findOptionDirectory() throws IOException {
    Path location;
    try {
      location = Path.of(Main.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    } catch (URISyntaxException exception) {
      throw new IOException(exception);
    }
    for (Path parent = location.getParent(); parent != null; parent = parent.getParent()) {
      if (Files.isDirectory(parent.resolve("bin/jvm"))) {
        return parent.resolve("bin/jvm");
      }
    }
    throw new IOException("no parent directory of " + location + " contains bin/jvm");
  }
}
