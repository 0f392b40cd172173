package dev.fenceline.server.replica;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.DiskReport;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.server.storage.StateStore;
import java.util.Arrays;
import java.util.function.Predicate;

/**
 * Tells whether a quorum lacks disk space. Followers store whatever the leader orders, so a
 * replica's own disk is not enough. Only replicas that are nearly full send reports.
 */
final class GroupDiskSpace {
  private static final int CRITICAL_SPACE_DIVISOR = 4;
  private static final long MAX_CRITICAL_BYTES = 256L << 20;
  private static final long REPORT_INTERVAL_NANOS = 500_000_000;
  private static final long REPORT_LIFETIME_NANOS = 10 * REPORT_INTERVAL_NANOS;

  final long criticalBytes;

  private final Environment environment;
  private final StateStore store;
  private final Principal self;
  private final DiskReport[] reports = new DiskReport[Quorums.GROUP_SIZE];
  private final long[] reportNanos = new long[Quorums.GROUP_SIZE];

  GroupDiskSpace(Environment environment, StateStore store) {
    this.environment = environment;
    this.store = store;
    self = environment.keyring().getPrincipal();
    long reserveBytes = environment.config().getSetting(Setting.MIN_FREE_DISK_BYTES);
    criticalBytes = Math.min(reserveBytes / CRITICAL_SPACE_DIVISOR, MAX_CRITICAL_BYTES);
    Arrays.fill(reports, DiskReport.getDefaultInstance());
  }

  boolean isNearlyFull() {
    return store.isNearlyFull() || isQuorumAffected(DiskReport::getIsNearlyFull);
  }

  boolean isCritical() {
    return isOwnDiskCritical() || isQuorumAffected(DiskReport::getIsCritical);
  }

  /** Returns whether the own disk is nearly full, but has half of {@code criticalBytes} left. */
  boolean needsPruningBlocks() {
    return store.isNearlyFull() && store.getFreeDiskBytes() >= criticalBytes / 2;
  }

  void onReport(Principal peer, DiskReport report) {
    if (!peer.equals(self)) {
      reports[peer.index()] = report;
      reportNanos[peer.index()] = environment.scheduler().getMonotonicNanos();
    }
  }

  void onTick(long nowNanos) {
    boolean isNearlyFull = store.isNearlyFull();
    if (isNearlyFull == reports[self.index()].getIsNearlyFull()
        && (!isNearlyFull || nowNanos - reportNanos[self.index()] < REPORT_INTERVAL_NANOS)) {
      return;
    }
    DiskReport report =
        DiskReport.newBuilder()
            .setIsNearlyFull(isNearlyFull)
            .setIsCritical(isOwnDiskCritical())
            .build();
    if (!isNearlyFull) {
      // The same pruning or operator may have freed the peers' disks. The others report again.
      Arrays.fill(reports, report);
    }
    reports[self.index()] = report;
    reportNanos[self.index()] = nowNanos;
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      if (index != self.index()) {
        getConnection(index).send(Frame.newBuilder().setDiskReport(report).build());
      }
    }
  }

  private boolean isOwnDiskCritical() {
    return store.isNearlyFull() && store.getAvailableDiskBytes() < criticalBytes;
  }

  /** Returns whether a peer reports {@code condition}, and fewer than 5 others are connected. */
  private boolean isQuorumAffected(Predicate<DiskReport> condition) {
    long nowNanos = environment.scheduler().getMonotonicNanos();
    if (reports[self.index()].getIsNearlyFull() && !store.isNearlyFull()) {
      onTick(nowNanos);
    }
    int affectedMask = 0;
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      if (index != self.index()
          && condition.test(reports[index])
          && nowNanos - reportNanos[index] < REPORT_LIFETIME_NANOS) {
        affectedMask |= 1 << index;
      }
    }
    if (affectedMask == 0) {
      return false;
    }
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      if (index != self.index() && !getConnection(index).isConnected()) {
        affectedMask |= 1 << index;
      }
    }
    return Integer.bitCount(affectedMask) >= Quorums.WEAK_QUORUM;
  }

  private Connection getConnection(int index) {
    return environment.network().getConnection(Principal.ofReplica(self.group(), index));
  }
}
