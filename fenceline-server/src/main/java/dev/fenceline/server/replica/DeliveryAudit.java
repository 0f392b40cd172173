package dev.fenceline.server.replica;

import dev.fenceline.consensus.Consensus;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.DeliveryReport;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Suspects a leader that withholds votes or verdicts from another group. It compares this replica's
 * own blocks with what 3 replicas of that group have received from the leader itself. One of them
 * is honest, so no liar of either group can depose a leader that delivers.
 */
final class DeliveryAudit {
  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The first block may precede the subscription, and a reconnection may lose the second. */
  private static final int MAX_MISSED_BLOCKS = 2;

  private static final int SUBSCRIPTION_MS = 2_000;

  /** A replica of another group that is sending reports. */
  private static final class Reporter {
    long lastReportNanos;

    /** The block whose delivery is being timed, or 0. */
    long timedSequence;

    long timedSinceNanos;
    int missedBlockCount;
  }

  private final Scheduler scheduler;
  private final Consensus consensus;
  private final ResultForwarder forwarder;
  private final Map<Principal, Reporter> reporters = new LinkedHashMap<>();

  private long epoch;

  DeliveryAudit(Scheduler scheduler, Consensus consensus, ResultForwarder forwarder) {
    this.scheduler = scheduler;
    this.consensus = consensus;
    this.forwarder = forwarder;
  }

  void onBlockCommitted(CommittedBlock block) {
    long nowNanos = scheduler.getMonotonicNanos();
    reporters.values().removeIf(reporter -> nowNanos - reporter.lastReportNanos > TIMEOUT_NANOS);
    reporters.forEach(
        (peer, reporter) -> {
          if (reporter.timedSequence == 0
              && ResultRoute.collectGroups(block.routes()).get(peer.group())) {
            reporter.timedSequence = block.sequence();
            reporter.timedSinceNanos = nowNanos;
          }
        });
  }

  void onReport(Connection connection, DeliveryReport report) {
    if (consensus.isLeader()) {
      forwarder.addSubscriber(connection, SUBSCRIPTION_MS);
      return;
    }
    if (epoch != consensus.getEpoch() || !consensus.isActive()) {
      epoch = consensus.getEpoch();
      reporters.clear();
    }
    if (report.getSequencesCount() != Quorums.GROUP_SIZE) {
      return;
    }
    Reporter reporter = reporters.computeIfAbsent(connection.getPeer(), _ -> new Reporter());
    reporter.lastReportNanos = scheduler.getMonotonicNanos();
    if (reporter.timedSequence == 0) {
      return;
    }
    if (report.getSequences(Quorums.getLeaderIndex(epoch)) >= reporter.timedSequence) {
      reporter.timedSequence = 0;
      reporter.missedBlockCount = 0;
    } else if (reporter.lastReportNanos - reporter.timedSinceNanos > TIMEOUT_NANOS) {
      reporter.timedSequence = 0;
      reporter.missedBlockCount++;
    }
    int group = connection.getPeer().group();
    if (countUnservedReporters(group) >= Quorums.WEAK_QUORUM) {
      consensus.suspectLeader("it does not send its results to group=" + group);
    }
  }

  private long countUnservedReporters(int group) {
    return reporters.entrySet().stream()
        .filter(
            entry ->
                entry.getKey().group() == group
                    && entry.getValue().missedBlockCount > MAX_MISSED_BLOCKS)
        .count();
  }
}
