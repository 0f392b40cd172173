package dev.fenceline.admin.restore;

import dev.fenceline.admin.zone.ZoneMoveAccess;
import dev.fenceline.admin.zone.ZoneMover;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.ZoneMoveRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Runs the production {@link ZoneMover} on an {@link EngineCluster}. */
final class EngineZoneMoveAccess implements ZoneMoveAccess {
  /** Selects the steps that time out. */
  Predicate<ZoneMoveRequest> isStepLost = _ -> false;

  /** The steps of each round trip so far. */
  final List<List<ZoneMoveRequest>> rounds = new ArrayList<>();

  private final EngineCluster cluster;

  EngineZoneMoveAccess(EngineCluster cluster) {
    this.cluster = cluster;
  }

  ZoneMover createMover() {
    return new ZoneMover(
        this,
        new ZoneMover.Options(1 << 20, Duration.ofSeconds(1), Duration.ofSeconds(20)),
        (_, _) -> {});
  }

  @Override
  public ClusterConfig getConfig() {
    return cluster.getVerifier().getConfig();
  }

  @Override
  public List<Certificate> submitSteps(int group, List<ZoneMoveRequest> steps) throws IOException {
    rounds.add(steps);
    List<Certificate> replies = new ArrayList<>();
    for (ZoneMoveRequest step : steps) {
      if (isStepLost.test(step)) {
        throw new IOException("timeout");
      }
      replies.add(cluster.awaitResult(cluster.submitZoneMoveStep(group, step)));
    }
    return replies;
  }

  @Override
  public Certificate submitRestoreStep(int group, RestoreRequest step) throws IOException {
    return cluster.awaitResult(cluster.submitStep(group, step));
  }

  @Override
  public RecoveryAccess.Page readPage(int group, long afterSequence) throws IOException {
    return cluster.readPage(group, afterSequence);
  }

  @Override
  public long createNonce() {
    return cluster.createNonce();
  }

  @Override
  public void synchronizeOutages(ZoneMove move) {}

  @Override
  public void removeStaleOutages(int group) {}

  @Override
  public void publishChange(MembershipChange.Builder change, Predicate<MembershipLog> isDue)
      throws IOException {
    if (isDue.test(cluster.getLog())) {
      cluster.publishChange(change, cluster.getLog().getRecoveryGeneration());
    }
  }

  @Override
  public void awaitMembership(int group) {
    cluster.awaitMembership(group);
  }

  @Override
  public long getNanos() {
    return cluster.timeMs * 1_000_000;
  }

  /** The consumer catches up meanwhile. */
  @Override
  public void sleep(Duration duration) {
    cluster.timeMs += duration.toMillis();
    cluster.groups.forEach(group -> cluster.recordBlocks(group.group));
  }
}
