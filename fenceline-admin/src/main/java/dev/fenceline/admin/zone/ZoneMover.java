package dev.fenceline.admin.zone;

import dev.fenceline.admin.restore.GroupScanner;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.RestoreInspection;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.ZoneMoveRequest;
import dev.fenceline.protocol.wire.ZoneMoveStart;
import dev.fenceline.protocol.wire.ZoneMoveStatus;
import dev.fenceline.protocol.wire.ZoneSeal;
import dev.fenceline.server.storage.backup.BackupManifest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Starts, continues, cancels and purges zone moves. See docs/zone-move-protocol.md. */
public final class ZoneMover {
  /**
   * The limits of one command.
   *
   * @param bytesPerSecond limits the scan and the purge; the zone's new changes are never delayed
   * @param timeout the longest time without progress
   */
  public record Options(long bytesPerSecond, Duration freezeTimeout, Duration timeout) {
    public static final long DEFAULT_BYTES_PER_SECOND = 1 << 20;
    public static final long DEFAULT_FREEZE_TIMEOUT_MS = 600;
  }

  /** Receives the source's status after each step of the copy, and what the move is waiting for. */
  public interface ProgressListener {
    void onProgress(ZoneMoveStatus source, String activity);
  }

  /**
   * A move that has ended.
   *
   * @param pause from the last freeze, or else the seal, to the activation; zero if an earlier
   *     command has sealed the zone
   */
  public record Report(ZoneMove move, long byteCount, Duration pause) {}

  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /** About what one step of a purge deletes. */
  private static final long CLEARED_BYTES_PER_STEP = 128 << 10;

  private final ZoneMoveAccess access;
  private final Options options;
  private final ProgressListener listener;

  public ZoneMover(ZoneMoveAccess access, Options options, ProgressListener listener) {
    this.access = access;
    this.options = options;
    this.listener = listener;
  }

  /** Signs the start of a move that {@link ZoneMovePreflight} has accepted. */
  public ZoneMove startMove(ZoneMoveStart start) throws IOException {
    int generation = access.getConfig().getGeneration();
    checkSourceHasZone(start);
    Certificate head =
        inspectGroup(
            start.getTarget(), RestoreInspection.newBuilder().setAfterTimestamp(Long.MAX_VALUE));
    Position position = Position.parseReceipt(head.getProof().getReceipts(0).toByteArray());
    access.publishChange(
        MembershipChange.newBuilder()
            .setZoneMoveStart(start.toBuilder().setTargetPosition(position.toString())),
        log -> log.getGeneration() == generation);
    ZoneMove move = access.getConfig().log().findOpenZoneMove();
    if (move == null
        || !move.selector().equals(start.getSelector())
        || move.target() != start.getTarget()) {
      throw new IOException(
          "another command has changed the cluster meanwhile; run this command again");
    }
    return move;
  }

  private Certificate inspectGroup(int group, RestoreInspection.Builder inspection)
      throws IOException {
    return access.submitRestoreStep(
        group,
        RestoreRequest.newBuilder().setInspect(inspection.setNonce(access.createNonce())).build());
  }

  /** A move of a zone that a restore has given up would make it look empty. */
  private void checkSourceHasZone(ZoneMoveStart start) throws IOException {
    MembershipLog log = access.getConfig().log();
    for (ZoneMove earlier : log.listZoneMoves()) {
      if (earlier.state() == ZoneMove.State.COMPLETED
          && earlier.target() == start.getSource()
          && earlier.overlapsSelector(start.getSelector())
          && log.listZoneMoves().stream().noneMatch(earlier::isSupersededBy)
          && !new ZoneTransfer(this::runSteps, earlier).inspectTarget().hasSeal()) {
        throw new IOException(
            "a restore of group=%d has lost %s, so %s cannot be moved"
                .formatted(earlier.target(), earlier.selector(), start.getSelector()));
      }
    }
  }

  /**
   * Runs the open {@code move} to its end, which is a cancellation if the source has ordered one.
   */
  public Report finishMove(ZoneMove move) throws IOException {
    // The source must have applied this version before its pages can be relied on to name commits.
    ClusterConfig appliedConfig = access.getConfig();
    // Each group must accept the target's verdicts before the target gives one.
    awaitAllGroups();
    ZoneTransfer transfer = new ZoneTransfer(this::runSteps, move);
    if (MovedCommitCopy.isNeeded(appliedConfig, transfer.inspectTarget())) {
      copyCommitNames(move, transfer);
    }
    ZoneCopy copy = new ZoneCopy(access, transfer, move, options, listener);
    ZoneMoveStatus source = copy.copyAndSeal();
    return endMove(move, transfer, source, copy.getPause());
  }

  /** It precedes the seal, so that a source which fails after the seal takes no name along. */
  private void copyCommitNames(ZoneMove move, ZoneTransfer transfer) throws IOException {
    ZoneMoveStatus source = transfer.inspectSource();
    GroupScanner.PageReader reader =
        (group, afterSequence) -> {
          listener.onProgress(
              source,
              "copying the names of the zone's commits, at sequence=%d of %d"
                  .formatted(afterSequence, source.getSequence()));
          return access.readPage(group, afterSequence);
        };
    MovedCommitCopy commits = createCommitCopy(reader, move, transfer);
    // The source stores each change from the start of the export, so the long read comes first.
    commits.copyCommits(source.getSequence());
    commits.finishCopy(transfer.startExport().getSequence());
  }

  private MovedCommitCopy createCommitCopy(
      GroupScanner.PageReader reader, ZoneMove move, ZoneTransfer transfer) {
    return new MovedCommitCopy(
        reader, inspection -> inspectGroup(move.source(), inspection), transfer, move);
  }

  /** Gives the target of each completed move of protocol version 4 the names of its commits. */
  public void copyMissingNames() throws IOException {
    MembershipLog log = access.getConfig().log();
    for (ZoneMove move : log.listZoneMoves()) {
      ZoneSeal seal = log.findZoneSeal(move.id());
      if (seal != null && !log.isExcluded(move.source()) && !log.isExcluded(move.target())) {
        access.awaitMembership(move.source());
        access.awaitMembership(move.target());
        createCommitCopy(access, move, new ZoneTransfer(this::runSteps, move))
            .copyMissingNames(access.getConfig(), seal);
      }
    }
  }

  /** Cancels the open {@code move}, or completes it if its zone is already sealed. */
  public Report cancelMove(ZoneMove move) throws IOException {
    access.awaitMembership(move.source());
    ZoneTransfer transfer = new ZoneTransfer(this::runSteps, move);
    return endMove(move, transfer, transfer.cancelMove(), Duration.ZERO);
  }

  /** Returns the group with the copy that an ended move has left behind. */
  public static int getCopyGroup(ZoneMove move) {
    return move.state() == ZoneMove.State.COMPLETED ? move.source() : move.target();
  }

  /**
   * Deletes the source's copy of a completed move, or the target's of a cancelled one.
   *
   * @return false if the zone has returned and replaced that copy, and the source keeps the move's
   *     pages since none of {@code backups} is of the target
   * @throws ConfigException if a completed move's target has none of {@code backups} from after it
   */
  public boolean purgeCopy(ZoneMove move, List<BackupManifest> backups) throws IOException {
    int group = getCopyGroup(move);
    access.awaitMembership(group);
    ZoneTransfer transfer = new ZoneTransfer(this::runSteps, move);
    if (move.state() == ZoneMove.State.COMPLETED && !transfer.inspectSource().getIsCleared()) {
      if (hasZoneReturned(move)
          && backups.stream().noneMatch(backup -> backup.group() == move.target())) {
        return false;
      }
      ZoneMoveStatus target = transfer.inspectTarget();
      ZoneMovePreflight.checkBackups(
          access.getConfig(),
          move,
          target.hasSeal() ? target.getActivationSequence() : Long.MAX_VALUE,
          backups);
    }
    while (!transfer.clearNextRows(group).getIsCleared()) {
      access.sleep(Duration.ofSeconds(CLEARED_BYTES_PER_STEP).dividedBy(options.bytesPerSecond()));
    }
    removeStaleOutages(move);
    return true;
  }

  /** Returns whether later moves have brought all zones of {@code move} back to its source. */
  private boolean hasZoneReturned(ZoneMove move) {
    ZoneMove last = move;
    for (ZoneMove later : access.getConfig().log().listZoneMoves()) {
      if (last.target() != move.source() && last.isSupersededBy(later)) {
        last = later;
      }
    }
    return last.target() == move.source();
  }

  private void removeStaleOutages(ZoneMove move) throws IOException {
    int group = getCopyGroup(move);
    try {
      access.removeStaleOutages(group);
    } catch (IOException exception) {
      throw new IOException(
          "move %d is %s, but the shard of group=%d may still list outages of %s: %s. They have no effect, and `fenceline zone purge` removes them"
              .formatted(move.id(), move.state(), group, move.selector(), exception.getMessage()),
          exception);
    }
  }

  private Report endMove(
      ZoneMove move, ZoneTransfer transfer, ZoneMoveStatus source, Duration pause)
      throws IOException {
    if (source.hasSeal()) {
      awaitTargetConsumers(move, transfer, source);
      // Only a move that began under protocol version 4 can be sealed without the names.
      createCommitCopy(access, move, transfer)
          .copyMissingNames(access.getConfig(), source.getSeal());
    }
    access.publishChange(
        transfer.createEnd(source.hasSeal() ? source.getSeal() : null),
        log -> move.equals(log.findOpenZoneMove()));
    awaitAllGroups();
    // The acceptance of a restore may have ended the move first.
    ZoneMove ended =
        access.getConfig().log().listZoneMoves().stream()
            .filter(other -> other.id() == move.id())
            .findFirst()
            .orElseThrow();
    if (ended.state() == ZoneMove.State.CANCELLED) {
      purgeCopy(ended, List.of());
    } else {
      removeStaleOutages(ended);
    }
    return new Report(ended, source.getByteCount(), pause);
  }

  /**
   * From the end on, a restore of both groups needs the pages in the record of the target's shard.
   */
  private void awaitTargetConsumers(ZoneMove move, ZoneTransfer transfer, ZoneMoveStatus source)
      throws IOException {
    ZoneMoveStatus target = transfer.activateTarget(source.getSeal(), /* isSealInLog= */ false);
    long startNanos = access.getNanos();
    while (!ZoneCopy.isAcknowledged(target, target.getActivationSequence())) {
      String activity =
          ZoneCopy.describeConsumer(move.target(), target, target.getActivationSequence());
      if (hasTimedOut(startNanos)) {
        throw new IOException(
            "group=%d serves %s, but the move stays open: it is %s. Run this command again"
                .formatted(move.target(), move.selector(), activity));
      }
      listener.onProgress(source, activity);
      access.sleep(RETRY_DELAY);
      target = transfer.inspectTarget();
    }
  }

  private void awaitAllGroups() throws IOException {
    for (int group = 0; group < access.getConfig().getActiveGroupCount(); group++) {
      if (!access.getConfig().log().isExcluded(group)) {
        access.awaitMembership(group);
      }
    }
  }

  /** Repeats the steps if a group refuses one for now, since a copy can take hours. */
  private List<Certificate> runSteps(int group, List<ZoneMoveRequest> steps) throws IOException {
    long startNanos = access.getNanos();
    while (true) {
      try {
        return access.submitSteps(group, steps);
      } catch (IOException exception) {
        if (!(exception.getCause() instanceof FencelineException failure)
            || !failure.isRetryable()
            || failure.getCode() == FencelineException.Code.RESTORE_PENDING
            || hasTimedOut(startNanos)) {
          throw exception;
        }
        access.sleep(RETRY_DELAY);
      }
    }
  }

  private boolean hasTimedOut(long startNanos) {
    return access.getNanos() - startNanos > options.timeout().toNanos();
  }
}
