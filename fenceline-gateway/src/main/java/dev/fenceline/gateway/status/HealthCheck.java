package dev.fenceline.gateway.status;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.crypto.Ed25519Keyring;
import dev.fenceline.protocol.evidence.ForkDetector;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.transport.NettyNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks once that every group can commit, and that every consumer is current. */
public final class HealthCheck {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** By group, its last block with an effect at the first poll in which it had a quorum. */
  private final Map<Integer, Long> targetSequences = new HashMap<>();

  private HealthCheck() {}

  /**
   * Polls until the cluster is healthy or {@code timeout} has passed, since consumers acknowledge
   * only every 5 s. Returns the alarms of the last poll.
   */
  public static List<String> checkCluster(
      ClusterDirectory directory, Principal principal, Duration timeout)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    ClusterDirectory current = NettyNode.fetchCurrentConfig(directory, principal);
    ClusterConfig config = current.getConfig();
    var forks =
        new ForkDetector(
            new CertificateVerifier(config, Ed25519Keyring.createVerifier(config)), _ -> {});
    var consumerAlarms = new ConsumerAlarms(new Membership(config));
    var check = new HealthCheck();
    try (var poller = new GroupPoller(current, principal, forks)) {
      while (true) {
        List<GroupReport> reports = poller.pollGroups();
        List<String> alarms = new ArrayList<>();
        forks.listForks().forEach(fork -> alarms.add(fork.formatAlarm()));
        reports.forEach(report -> alarms.addAll(report.listAlarms(forks.isForked(report.group()))));
        alarms.addAll(poller.listConnectionAlarms(reports));
        alarms.addAll(consumerAlarms.updateAlarms(reports));
        alarms.addAll(check.listLateConsumers(config, reports));
        if (alarms.isEmpty()
            || Duration.ofNanos(System.nanoTime() - startNanos).compareTo(timeout) >= 0) {
          return alarms;
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private List<String> listLateConsumers(ClusterConfig config, List<GroupReport> reports) {
    List<String> alarms = new ArrayList<>();
    for (Principal consumer : config.getPrincipals(Principal.Role.CONSUMER)) {
      for (int group : config.getMember(consumer).consumedGroups()) {
        GroupReport report = reports.get(group);
        if (!report.canOrderRequests()) {
          continue;
        }
        long targetSequence =
            targetSequences.computeIfAbsent(
                group, _ -> report.computeMedian(ReplicaStatus::getLastAppliedSequence));
        long sequence = report.getAcknowledgedSequence(consumer);
        if (sequence < targetSequence) {
          alarms.add(
              "%s has acknowledged sequence=%d of group=%d; expected at least %d"
                  .formatted(consumer, sequence, group, targetSequence));
        }
      }
    }
    return alarms;
  }
}
