package dev.fenceline.cli.cluster;

import dev.fenceline.cli.ProcessFile;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Principal.Role;
import dev.fenceline.protocol.config.ClusterDirectory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Reports on the replicas: all of them with the operator's key, otherwise those of this bundle. */
final class ClusterMonitor implements AutoCloseable {
  private final ClusterDirectory directory;
  private final boolean isOperator;
  private final Map<Principal, StatusProbe> probes = new HashMap<>();

  ClusterMonitor(ClusterDirectory directory) {
    this.directory = directory;
    isOperator = directory.hasKeys(Principal.OPERATOR);
  }

  List<Principal> listReplicas() {
    return directory.getConfig().getPrincipals(Role.REPLICA).stream()
        .filter(replica -> isOperator || directory.hasKeys(replica))
        .toList();
  }

  /** Waits until all have answered, or until none has for {@code timeout}. */
  List<ReplicaReport> readReports(List<Principal> replicas, Duration timeout) {
    var replies =
        replicas.stream().map(replica -> getProbe(replica).requestStatus(replica)).toList();
    var allReplies = CompletableFuture.allOf(replies.toArray(CompletableFuture[]::new));
    long previousCount;
    long replyCount = replies.stream().filter(CompletableFuture::isDone).count();
    do {
      previousCount = replyCount;
      allReplies.copy().completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS).join();
      replyCount = replies.stream().filter(CompletableFuture::isDone).count();
    } while (replyCount < replies.size() && replyCount > previousCount);
    List<ReplicaReport> reports = new ArrayList<>();
    for (int index = 0; index < replicas.size(); index++) {
      reports.add(
          new ReplicaReport(
              replicas.get(index),
              findPid(directory, replicas.get(index)),
              replies.get(index).getNow(Optional.empty()),
              getProbe(replicas.get(index)).findFailureCause(replicas.get(index))));
    }
    return reports;
  }

  static OptionalLong findPid(ClusterDirectory directory, Principal member) {
    return ProcessFile.findProcess(directory, member).stream()
        .mapToLong(ProcessHandle::pid)
        .findFirst();
  }

  /** Without the operator's key, each replica is asked with its own. */
  private synchronized StatusProbe getProbe(Principal replica) {
    return probes.computeIfAbsent(
        isOperator ? Principal.OPERATOR : replica,
        principal -> new StatusProbe(directory, principal));
  }

  @Override
  public synchronized void close() {
    probes.values().forEach(StatusProbe::close);
    probes.clear();
  }
}
