package dev.fenceline.server.replica;

import dev.fenceline.consensus.Consensus;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.DeliveryReport;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Receipt;
import java.util.Map;
import java.util.TreeMap;

/**
 * Records which replicas of other groups deliver results. If a follower of such a group delivers
 * what its leader does not, every replica of this group reports to that group's {@link
 * DeliveryAudit} for a while.
 */
final class DeliveryReporter {
  private static final long REPORT_INTERVAL_NANOS = DeliveryAudit.TIMEOUT_NANOS / 4;
  private static final long REPORTING_NANOS = 10 * DeliveryAudit.TIMEOUT_NANOS;

  /** Bounds the reports and connections that a lying leader of this group can cause. */
  private static final long RESTART_INTERVAL_NANOS = 3 * REPORTING_NANOS;

  /** What one group has delivered since its highest known epoch. */
  private static final class Deliveries {
    final long epoch;
    final long[] sequencesBySender = new long[Quorums.GROUP_SIZE];

    /** A block that only a follower has delivered, or 0. */
    long missingSequence;

    long missingSinceNanos;

    Deliveries(long epoch) {
      this.epoch = epoch;
    }
  }

  private final Environment environment;
  private final Principal self;
  private final Consensus consensus;
  private final GroupLinks links;
  private final Map<Integer, Deliveries> deliveriesByGroup = new TreeMap<>();

  private int reportedGroup;
  private long startNanos;
  private long lastReportNanos;

  DeliveryReporter(Environment environment, Consensus consensus, GroupLinks links) {
    this.environment = environment;
    this.self = environment.keyring().getPrincipal();
    this.consensus = consensus;
    this.links = links;
    this.startNanos = environment.scheduler().getMonotonicNanos() - RESTART_INTERVAL_NANOS;
    this.lastReportNanos = startNanos;
  }

  /** {@code receipt} is verified, and from the group of {@code sender}. */
  void recordDelivery(Principal sender, Receipt receipt) {
    Deliveries deliveries = deliveriesByGroup.get(sender.group());
    if (deliveries == null || receipt.getEpoch() > deliveries.epoch) {
      deliveries = new Deliveries(receipt.getEpoch());
      deliveriesByGroup.put(sender.group(), deliveries);
    }
    long[] sequences = deliveries.sequencesBySender;
    sequences[sender.index()] = Math.max(sequences[sender.index()], receipt.getSequence());
    long leaderSequence = sequences[Quorums.getLeaderIndex(deliveries.epoch)];
    if (deliveries.missingSequence <= leaderSequence) {
      deliveries.missingSequence =
          receipt.getSequence() > leaderSequence ? receipt.getSequence() : 0;
      deliveries.missingSinceNanos = environment.scheduler().getMonotonicNanos();
    }
  }

  void onReportRequest(Principal peer, int group) {
    if (peer.index() == Quorums.getLeaderIndex(consensus.getEpoch())
        && group != self.group()
        && Integer.compareUnsigned(group, environment.config().groupCount()) < 0) {
      tryStartReporting(group, environment.scheduler().getMonotonicNanos());
    }
  }

  void onTick(long nowNanos) {
    if (consensus.isLeader()) {
      deliveriesByGroup.forEach(
          (group, deliveries) -> checkMissingBlock(group, deliveries, nowNanos));
    }
    if (nowNanos - startNanos < REPORTING_NANOS
        && nowNanos - lastReportNanos >= REPORT_INTERVAL_NANOS) {
      lastReportNanos = nowNanos;
      sendReports();
    }
  }

  private void checkMissingBlock(int group, Deliveries deliveries, long nowNanos) {
    if (deliveries.missingSequence == 0
        || nowNanos - deliveries.missingSinceNanos < DeliveryAudit.TIMEOUT_NANOS) {
      return;
    }
    deliveries.missingSequence = 0;
    if (tryStartReporting(group, nowNanos)) {
      Frame request =
          Frame.newBuilder().setDeliveryReport(DeliveryReport.newBuilder().setGroup(group)).build();
      for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
        if (index != self.index()) {
          environment
              .network()
              .getConnection(Principal.ofReplica(self.group(), index))
              .send(request);
        }
      }
    }
  }

  private boolean tryStartReporting(int group, long nowNanos) {
    if (nowNanos - startNanos < RESTART_INTERVAL_NANOS) {
      return false;
    }
    reportedGroup = group;
    startNanos = nowNanos;
    return true;
  }

  private void sendReports() {
    DeliveryReport.Builder report = DeliveryReport.newBuilder().setGroup(reportedGroup);
    for (long sequence :
        deliveriesByGroup.getOrDefault(reportedGroup, new Deliveries(0)).sequencesBySender) {
      report.addSequences(sequence);
    }
    Frame frame = Frame.newBuilder().setDeliveryReport(report).build();
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      links.sendFrame(Principal.ofReplica(reportedGroup, index), frame);
    }
  }
}
