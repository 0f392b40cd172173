package dev.fenceline.cli.cluster;

import dev.fenceline.cli.ProcessFile;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Principal.Role;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.config.Setting;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The processes of a cluster directory on this host. A replica's process is named by its principal,
 * a ledger shard's by its consumer and a gateway's by its coordinator.
 */
public final class LocalCluster implements AutoCloseable {
  public static final Duration DEFAULT_START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration STATUS_TIMEOUT = Duration.ofMillis(1_500);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final int LOG_TAIL_LINES = 10;

  private final ClusterDirectory directory;
  private final ProcessLauncher launcher;
  private final ClusterMonitor monitor;
  private final boolean isDetached;
  private final Map<Principal, Process> children = new ConcurrentHashMap<>();

  /** The launch time of each child that runs several replicas, any of which can leave it. */
  private final Map<Process, Instant> sharedLaunchTimes = new ConcurrentHashMap<>();

  /** The processes that it starts end with {@link #close}, or when this JVM exits. */
  public LocalCluster(ClusterDirectory directory) {
    this(directory, false);
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> children.values().forEach(Process::destroyForcibly)));
  }

  private LocalCluster(ClusterDirectory directory, boolean isDetached) {
    this.directory = directory;
    this.isDetached = isDetached;
    launcher = new ProcessLauncher(directory, isDetached);
    monitor = new ClusterMonitor(directory);
  }

  /** Returns a cluster whose processes outlive {@link #close} and this JVM. */
  public static LocalCluster openDetached(ClusterDirectory directory) {
    return new LocalCluster(directory, true);
  }

  /** Creates a cluster with one ledger shard, on free loopback ports. It starts nothing. */
  public static LocalCluster initialize(
      Path root,
      int groupCount,
      int terminalCount,
      int coordinatorCount,
      Map<Setting, Long> settings)
      throws IOException {
    int basePort =
        FreePorts.findRange(
            new ClusterLayout.Size(groupCount, terminalCount, coordinatorCount, 1)
                .getLocalPortCount());
    return initialize(
        root,
        ClusterLayout.createLocal(groupCount, terminalCount, coordinatorCount, 1, basePort),
        settings);
  }

  public static LocalCluster initialize(
      Path root, ClusterLayout layout, Map<Setting, Long> settings) throws IOException {
    return new LocalCluster(
        ClusterInitializer.writeLocalCluster(root, new ClusterGenerator(layout, settings)));
  }

  /**
   * Returns the loopback address on which the gateway of {@code coordinator} listens by default.
   */
  public static String getGatewayHost(ClusterConfig config, Principal coordinator) {
    String host = config.getMember(coordinator).host();
    return host.matches("127(\\.\\d+){3}") ? host : ClusterLayout.LOOPBACK_HOST;
  }

  /** Adds an option for the processes started from now on. The environment's options still win. */
  public void addJvmOption(String option) {
    launcher.addJvmOption(option);
  }

  /** Returns the {@code fenceline} arguments that run {@code member}. */
  public List<String> getArguments(Principal member) {
    return launcher.getArguments(member);
  }

  public ClusterDirectory getDirectory() {
    return directory;
  }

  /** Returns the members that have a process and whose keys are in the directory. */
  public List<Principal> listMembers() {
    ClusterConfig config = directory.getConfig();
    return Stream.of(Role.REPLICA, Role.CONSUMER, Role.COORDINATOR)
        .flatMap(role -> config.getPrincipals(role).stream())
        .filter(member -> config.getMember(member).port() != 0 && directory.hasKeys(member))
        .toList();
  }

  /** Like {@link #listMembers}, with the revoked and replaced members that have run here. */
  List<Principal> listStoppableMembers() {
    return Stream.concat(listMembers().stream(), ProcessFile.listPrincipals(directory).stream())
        .distinct()
        .toList();
  }

  /** Starts every process that is not running, and waits until all are ready. */
  public void start() throws IOException, InterruptedException {
    start(listMembers());
  }

  /** Like {@link #start}, but without a gateway, which costs a JVM. */
  public void startWithoutGateway() throws IOException, InterruptedException {
    start(listMembers().stream().filter(member -> member.role() != Role.COORDINATOR).toList());
  }

  public void start(List<Principal> members) throws IOException, InterruptedException {
    for (Principal member : members) {
      startMember(member);
    }
    waitUntilReady(members, member -> true, DEFAULT_START_TIMEOUT);
  }

  /**
   * Assigns those of {@code members} that are not running to processes. Up to {@code
   * replicasPerProcess} replicas of different groups share one.
   */
  public List<List<Principal>> planProcesses(List<Principal> members, int replicasPerProcess) {
    return ProcessLayout.assignProcesses(
        members.stream().filter(member -> getProcess(member).isEmpty()).toList(),
        replicasPerProcess);
  }

  /** Starts a process for each list of members, without waiting. */
  public void startProcesses(List<List<Principal>> processes) throws IOException {
    for (List<Principal> processMembers : processes) {
      if (processMembers.size() == 1) {
        startMember(processMembers.getFirst());
      } else {
        Instant launchTime = Instant.now();
        Process child = launcher.startSharedProcess(processMembers);
        sharedLaunchTimes.put(child, launchTime);
        processMembers.forEach(replica -> children.put(replica, child));
      }
    }
  }

  /** Starts {@code member} unless it is running, without waiting. Returns whether it did. */
  public boolean startMember(Principal member) throws IOException {
    return startMember(member, launcher.getArguments(member));
  }

  /** Runs other {@code fenceline} arguments as {@code member}, such as a faulty test replica. */
  public boolean startMember(Principal member, List<String> arguments) throws IOException {
    if (getProcess(member).isPresent()) {
      return false;
    }
    children.put(member, launcher.startProcess(member, arguments));
    return true;
  }

  /** Sends SIGKILL and waits for the exit. */
  public void killMember(Principal member) throws InterruptedException {
    kill(List.of(member));
  }

  /** Sends SIGKILL to all of {@code members} first, and then waits for their exits. */
  public void kill(List<Principal> members) throws InterruptedException {
    endMembers(members, Duration.ZERO);
  }

  /** Sends SIGTERM, on which a leader hands over, and waits for the exit. */
  public void stopMember(Principal member) throws InterruptedException {
    stop(List.of(member));
  }

  public void stop() throws InterruptedException {
    stop(listStoppableMembers());
  }

  /**
   * Sends SIGTERM, and SIGKILL to any process that remains after 20 seconds. A process that also
   * runs other replicas gets no signal, and stops only those among {@code members}.
   */
  public void stop(List<Principal> members) throws InterruptedException {
    endMembers(members, STOP_TIMEOUT);
  }

  /** Returns the running process of {@code member}, whoever started it. */
  public Optional<ProcessHandle> getProcess(Principal member) {
    Process child = children.get(member);
    return child != null && child.isAlive() && !hasLeft(member, child)
        ? Optional.of(child.toHandle())
        : ProcessFile.findProcess(directory, member);
  }

  /** Returns the members outside {@code members} that share a process with one of them. */
  public List<Principal> listNeighbors(List<Principal> members) {
    List<ProcessHandle> processes = listProcesses(members);
    return listStoppableMembers().stream()
        .filter(member -> !members.contains(member))
        .filter(member -> getProcess(member).filter(processes::contains).isPresent())
        .toList();
  }

  /** Returns a report for each replica, ordered by group and index. */
  public List<ReplicaReport> getStatus() {
    return monitor.readReports(monitor.listReplicas(), STATUS_TIMEOUT);
  }

  /** Returns the active replica of {@code group} that leads the highest epoch, if there is one. */
  public Optional<Principal> findLeader(int group) {
    List<Principal> replicas =
        monitor.listReplicas().stream().filter(replica -> replica.isReplicaOf(group)).toList();
    return monitor.readReports(replicas, STATUS_TIMEOUT).stream()
        .filter(report -> report.isLeader() && report.getState() == ReplicaReport.State.ACTIVE)
        .max(Comparator.comparingLong(report -> report.status().orElseThrow().getEpoch()))
        .map(ReplicaReport::replica);
  }

  /**
   * Waits until each of {@code members} answers, and is {@code ACTIVE} if it is a replica that
   * satisfies {@code mustBeActive}.
   *
   * @throws IOException on timeout, or with the end of its log if a process exits
   */
  public void waitUntilReady(
      List<Principal> members, Predicate<Principal> mustBeActive, Duration timeout)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    Set<Principal> pending = new LinkedHashSet<>(members);
    while (true) {
      List<Principal> registered = new ArrayList<>();
      for (Principal member : pending) {
        if (ProcessFile.findProcess(directory, member).isPresent()) {
          registered.add(member);
        } else if (getProcess(member).isEmpty()) {
          throw new IOException(member + " is not running. " + describeLog(member));
        }
      }
      listReadyMembers(registered, mustBeActive).forEach(pending::remove);
      if (pending.isEmpty()) {
        return;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(
            "not ready after %d s: %s. %s"
                .formatted(timeout.toSeconds(), pending, describeLog(pending.iterator().next())));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Kills the processes that this object started, unless it is detached. */
  @Override
  public void close() {
    monitor.close();
    if (!isDetached) {
      children.values().forEach(Process::destroyForcibly);
      children.values().forEach(child -> child.onExit().join());
    }
  }

  private List<Principal> listReadyMembers(
      List<Principal> members, Predicate<Principal> mustBeActive) {
    List<Principal> replicas =
        members.stream().filter(member -> member.role() == Role.REPLICA).toList();
    return Stream.concat(
            monitor.readReports(replicas, STATUS_TIMEOUT).stream()
                .filter(
                    report ->
                        mustBeActive.test(report.replica())
                            ? report.getState() == ReplicaReport.State.ACTIVE
                            : report.status().isPresent())
                .map(ReplicaReport::replica),
            members.stream()
                .filter(
                    member ->
                        member.role() != Role.REPLICA
                            && ProcessFile.isListening(directory, member)))
        .toList();
  }

  private boolean hasLeft(Principal member, Process child) {
    Instant launchTime = sharedLaunchTimes.get(child);
    return launchTime != null && ProcessFile.isReleasedSince(directory, member, launchTime);
  }

  private void endMembers(List<Principal> members, Duration gracePeriod)
      throws InterruptedException {
    List<ProcessHandle> continuing = listProcesses(listNeighbors(members));
    Map<Boolean, List<Principal>> byContinuation =
        members.stream()
            .collect(
                Collectors.partitioningBy(
                    member -> getProcess(member).filter(continuing::contains).isPresent()));
    endProcesses(Objects.requireNonNull(byContinuation.get(false)), gracePeriod);
    for (Principal replica : Objects.requireNonNull(byContinuation.get(true))) {
      if (!ProcessFile.stopReplica(directory, replica, gracePeriod.isZero(), STOP_TIMEOUT)) {
        throw new IllegalStateException(
            "%s has not stopped within %d s. To kill its process, stop it together with %s."
                .formatted(
                    replica,
                    STOP_TIMEOUT.toSeconds(),
                    ProcessLayout.joinNames(listNeighbors(List.of(replica)))));
      }
    }
  }

  private void endProcesses(List<Principal> members, Duration gracePeriod)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + gracePeriod.toNanos();
    if (gracePeriod.isPositive()) {
      listProcesses(members).forEach(ProcessHandle::destroy);
    }
    for (var remaining = listProcesses(members);
        !remaining.isEmpty();
        remaining = listProcesses(members)) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        remaining.forEach(ProcessHandle::destroyForcibly);
      }
      Thread.sleep(10);
    }
  }

  List<ProcessHandle> listProcesses(List<Principal> members) {
    return members.stream().flatMap(member -> getProcess(member).stream()).distinct().toList();
  }

  private String describeLog(Principal member) throws IOException {
    Process child = children.get(member);
    String description = describeFile(directory.getLogFile(member));
    return child != null && sharedLaunchTimes.containsKey(child) && !child.isAlive()
        ? description + "\n" + describeFile(launcher.getSharedLogFile())
        : description;
  }

  private static String describeFile(Path file) throws IOException {
    if (!Files.exists(file)) {
      return "It has no log.";
    }
    List<String> lines =
        new String(Files.readAllBytes(file), StandardCharsets.UTF_8).lines().toList();
    return file
        + " ends with:\n  "
        + String.join(
            "\n  ", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size()));
  }
}
