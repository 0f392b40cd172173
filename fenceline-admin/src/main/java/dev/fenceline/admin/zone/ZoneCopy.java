package dev.fenceline.admin.zone;

import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.ZoneMovePhase;
import dev.fenceline.protocol.wire.ZoneMoveStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Copies the pages of an open move until its source is sealed, and freezes the zone if it must. */
final class ZoneCopy {
  private static final Duration POLL_DELAY = Duration.ofMillis(50);
  private static final Duration FROZEN_POLL_DELAY = Duration.ofMillis(5);

  /** The zone serves for this many freeze timeouts after a freeze without a seal. */
  private static final int FREEZE_INTERVAL_MULTIPLE = 8;

  /** Each page of a scan adds about 2 ms to a block of the source. */
  private static final int MAX_EXTRA_SCANNED_PAGES = 3;

  private final ZoneMoveAccess access;
  private final ZoneTransfer transfer;
  private final ZoneMove move;
  private final ZoneMover.Options options;
  private final ZoneMover.ProgressListener listener;
  private ZoneMoveStatus source = ZoneMoveStatus.getDefaultInstance();
  private ZoneMoveStatus target = ZoneMoveStatus.getDefaultInstance();
  private long nextScanNanos;
  private Duration roundDuration = Duration.ZERO;

  /** The count of uncopied pages at the last progress, and the duration of the rounds since. */
  private long minBacklogCount = Long.MAX_VALUE;

  private Duration stallDuration = Duration.ZERO;
  private long nextFreezeNanos;
  private long pauseStartNanos;
  private Duration pause = Duration.ZERO;

  /** Why the last freeze has not led to a seal, or empty. */
  private String freezeFailure = "";

  ZoneCopy(
      ZoneMoveAccess access,
      ZoneTransfer transfer,
      ZoneMove move,
      ZoneMover.Options options,
      ZoneMover.ProgressListener listener) {
    this.access = access;
    this.transfer = transfer;
    this.move = move;
    this.options = options;
    this.listener = listener;
    nextScanNanos = access.getNanos();
    nextFreezeNanos = nextScanNanos;
    pauseStartNanos = nextScanNanos;
  }

  /** Returns the source's status once it is sealed or cancelled. */
  ZoneMoveStatus copyAndSeal() throws IOException {
    source = transfer.inspectSource();
    if (isOpen()) {
      target = transfer.prepareTarget();
    }
    while (isOpen() && !isCaughtUp()) {
      copyNextPages();
      listener.onProgress(source, "copying");
    }
    long startNanos = access.getNanos();
    // A consumer that has yet to reach these would make a freeze fail.
    long sourceSequence = source.getLastChangeSequence();
    long targetSequence = target.getSequence();
    while (isOpen()) {
      String obstacle = findObstacle(sourceSequence, targetSequence);
      if (obstacle == null && access.getNanos() - nextFreezeNanos >= 0) {
        access.synchronizeOutages(move);
        if (!trySeal()) {
          sealDuringFreeze();
        }
        sourceSequence = source.getLastChangeSequence();
        continue;
      }
      if (obstacle == null && trySeal()) {
        break;
      }

      String activity = obstacle == null ? "waiting to freeze again; " + freezeFailure : obstacle;
      if (access.getNanos() - startNanos > options.timeout().toNanos()) {
        throw new IOException(
            "group=%d still serves %s, since the move is %s. Run this command again, or add --cancel"
                .formatted(move.source(), move.selector(), activity));
      }
      listener.onProgress(source, activity);
      access.sleep(POLL_DELAY);
      target = transfer.inspectTarget();
      copyClosedPages();
    }
    return source;
  }

  Duration getPause() {
    return pause;
  }

  static boolean isAcknowledged(ZoneMoveStatus status, long sequence) {
    return !status.hasAcknowledgedSequence() || status.getAcknowledgedSequence() >= sequence;
  }

  static String describeConsumer(int group, ZoneMoveStatus status, long sequence) {
    return "waiting for consumer-%d, which has acknowledged sequence=%d of group=%d; expected %d"
        .formatted(status.getSlowestConsumer(), status.getAcknowledgedSequence(), group, sequence);
  }

  private boolean isOpen() {
    return source.getPhase() == ZoneMovePhase.ZONE_EXPORTING
        || source.getPhase() == ZoneMovePhase.ZONE_FROZEN;
  }

  private boolean isCaughtUp() {
    return source.getIsScanComplete() && target.getPageCount() == source.getPageCount();
  }

  private @Nullable String findObstacle(long sourceSequence, long targetSequence) {
    // The members can have changed since the move began.
    String missing =
        ZoneMovePreflight.findMissingConsumer(access.getConfig(), move.source(), move.target());
    if (missing != null) {
      return "waiting for a change of members: " + missing;
    }
    String delivery = findUnfinishedDelivery(sourceSequence);
    if (delivery != null) {
      return delivery;
    }
    if (source.hasFinishedSequence() && !target.hasFinishedSequence()) {
      return "waiting for an executor to start in group=%d, since one runs the commands of group=%d"
          .formatted(move.target(), move.source());
    }
    if (!isAcknowledged(target, targetSequence)) {
      return describeConsumer(move.target(), target, targetSequence);
    }
    return source.getOldestReservationAgeMs() > options.freezeTimeout().toMillis()
        ? "waiting for a reservation in the zone with age_ms=%d, which `fenceline cluster status` lists"
            .formatted(source.getOldestReservationAgeMs())
        : null;
  }

  /** Describes a consumer or an executor of the source that has not reached {@code sequence}. */
  private @Nullable String findUnfinishedDelivery(long sequence) {
    if (!isAcknowledged(source, sequence)) {
      return describeConsumer(move.source(), source, sequence);
    }
    return source.hasFinishedSequence() && source.getFinishedSequence() < sequence
        ? "waiting for an executor of shared consumer %d, which has finished sequence=%d of group=%d; expected %d"
            .formatted(
                source.getSlowestSharedConsumer(),
                source.getFinishedSequence(),
                move.source(),
                sequence)
        : null;
  }

  private void sealDuringFreeze() throws IOException {
    pauseStartNanos = access.getNanos();
    source = transfer.freezeZone(source.getFreezeCount(), options.freezeTimeout());
    while (source.getPhase() == ZoneMovePhase.ZONE_FROZEN) {
      copyClosedPages();
      if (source.getPhase() == ZoneMovePhase.ZONE_FROZEN && !trySeal()) {
        freezeFailure = "the last freeze has expired " + describeFreezeFailure();
        access.sleep(FROZEN_POLL_DELAY);
      }
    }
    if (freezeFailure.isEmpty()) {
      freezeFailure = "the last freeze has expired during the copy of its pages";
    }
    nextFreezeNanos =
        access.getNanos() + FREEZE_INTERVAL_MULTIPLE * options.freezeTimeout().toNanos();
  }

  private String describeFreezeFailure() {
    String delivery = findUnfinishedDelivery(source.getLastChangeSequence());
    return source.getUnsettledCount() > 0 || delivery == null
        ? "with unsettled_count=%d in the zone".formatted(source.getUnsettledCount())
        : delivery;
  }

  /** Seals the zone and activates the target, unless the last status rules that out. */
  private boolean trySeal() throws IOException {
    if (!isCaughtUp()
        || source.getHasOpenPage()
        || source.getUnsettledCount() > 0
        || findUnfinishedDelivery(source.getLastChangeSequence()) != null) {
      return false;
    }
    long startNanos =
        source.getPhase() == ZoneMovePhase.ZONE_FROZEN ? pauseStartNanos : access.getNanos();
    Certificate certificate = transfer.sealZone(target.getDigest());
    source = ZoneTransfer.parseStatus(certificate);
    if (source.hasSeal()) {
      target = transfer.activateTarget(certificate);
      pause = Duration.ofNanos(access.getNanos() - startNanos);
    }
    return source.hasSeal();
  }

  private void copyClosedPages() throws IOException {
    do {
      copyNextPages();
    } while (isOpen() && !isCaughtUp());
  }

  /** Throws if the zone's commits have added pages as fast as they were copied, for the timeout. */
  private void checkProgress(boolean hasScanned) throws IOException {
    long backlogCount = source.getPageCount() - target.getPageCount();
    if (hasScanned || backlogCount < minBacklogCount) {
      minBacklogCount = backlogCount > 0 ? backlogCount : Long.MAX_VALUE;
      stallDuration = Duration.ZERO;
      return;
    }
    stallDuration = stallDuration.plus(roundDuration);
    if (isOpen() && stallDuration.compareTo(options.timeout()) > 0) {
      throw new IOException(
          "%s changes faster than it is copied: %d pages remain, and %d did %d s ago. Run this command again under less load, or add --cancel, which frees those pages"
              .formatted(
                  move.selector(), backlogCount, minBacklogCount, stallDuration.toSeconds()));
    }
  }

  /** The open page of a frozen zone may be followed by pages of deferred records. */
  private int countDeferredPages() {
    return source.getPhase() == ZoneMovePhase.ZONE_FROZEN && source.getHasOpenPage()
        ? MAX_EXTRA_SCANNED_PAGES
        : 0;
  }

  private void copyNextPages() throws IOException {
    long delayNanos = nextScanNanos - access.getNanos();
    if (delayNanos > 0 && !source.getIsScanComplete()) {
      access.sleep(Duration.ofNanos(delayNanos));
    }
    long startNanos = access.getNanos();
    long scannedByteCount = source.getScannedByteCount();
    // The closed pages, and as many new ones as the rate allows in the time of one round.
    double scannedPageCount =
        source.getIsScanComplete()
            ? countDeferredPages()
            : roundDuration.toMillis() / 1e3 * options.bytesPerSecond() / Limits.ZONE_PAGE_BYTES;
    long pageCount =
        source.getPageCount()
            - target.getPageCount()
            + 1
            + Math.min((long) scannedPageCount, MAX_EXTRA_SCANNED_PAGES);
    ZoneTransfer.Round round =
        transfer.copyPages(
            target.getPageCount(), Math.clamp(pageCount, 1, ZoneTransfer.MAX_PAGES_PER_ROUND));
    source = round.source();
    target = Objects.requireNonNullElse(round.target(), target);
    roundDuration = Duration.ofNanos(access.getNanos() - startNanos);
    nextScanNanos =
        startNanos
            + Duration.ofSeconds(Math.max(0, source.getScannedByteCount() - scannedByteCount))
                .dividedBy(options.bytesPerSecond())
                .toNanos();
    checkProgress(source.getScannedByteCount() > scannedByteCount);

    if (isOpen()
        && (target.getPhase() != ZoneMovePhase.ZONE_IMPORTING
            || target.getPageCount() > source.getPageCount())) {
      // Another command may have copied further pages since the source's status.
      source = transfer.inspectSource();
      if (isOpen()
          && (target.getPhase() != ZoneMovePhase.ZONE_IMPORTING
              || target.getPageCount() > source.getPageCount())) {
        throw new IOException(
            "group=%d has phase=%s and page_count=%d, but group=%d has page_count=%d. Run this command with --cancel"
                .formatted(
                    move.target(),
                    target.getPhase(),
                    target.getPageCount(),
                    move.source(),
                    source.getPageCount()));
      }
    }
  }
}
