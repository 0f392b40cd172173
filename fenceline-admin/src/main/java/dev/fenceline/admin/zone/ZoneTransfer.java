package dev.fenceline.admin.zone;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.certificate.VoteCertificates;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.ZoneFreeze;
import dev.fenceline.protocol.wire.ZoneMoveEnd;
import dev.fenceline.protocol.wire.ZoneMovePhase;
import dev.fenceline.protocol.wire.ZoneMoveRequest;
import dev.fenceline.protocol.wire.ZoneMoveStatus;
import dev.fenceline.protocol.wire.ZonePage;
import dev.fenceline.protocol.wire.ZoneSeal;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The steps of one move. Each is safe to repeat, and continues from the state of the two groups.
 */
public final class ZoneTransfer {
  /** Orders one step, and returns the certificate of its reply. */
  public interface StepRunner {
    Certificate runStep(int group, ZoneMoveRequest.Builder step) throws IOException;
  }

  private final StepRunner runner;
  private final ZoneMove move;

  public ZoneTransfer(StepRunner runner, ZoneMove move) {
    this.runner = runner;
    this.move = move;
  }

  public ZoneMoveStatus inspectSource() throws IOException {
    return runStep(move.source(), createStep().setInspect(true));
  }

  public ZoneMoveStatus inspectTarget() throws IOException {
    return runStep(move.target(), createStep().setInspect(true));
  }

  /** Returns the source's status, which has the seal if the cancellation is too late. */
  public ZoneMoveStatus cancelMove() throws IOException {
    return runStep(move.source(), createStep().setCancel(true));
  }

  /** Has the target delete any earlier copy, unless it has, and returns its status. */
  public ZoneMoveStatus prepareTarget() throws IOException {
    ZoneMoveStatus target = inspectTarget();
    while (target.getPhase() == ZoneMovePhase.ZONE_CLEARING) {
      target = clearNextRows(move.target());
    }
    return target;
  }

  public ZoneMoveStatus importPage(ZonePage page) throws IOException {
    return runStep(move.target(), createStep().setImportPage(page));
  }

  /** For a sealed move: copies the pages that the target lacks, and activates it. */
  public ZoneMoveStatus activateTarget(ZoneSeal seal, boolean isSealInLog) throws IOException {
    ZoneMoveStatus target = prepareTarget();
    while (target.getPhase() == ZoneMovePhase.ZONE_IMPORTING
        && target.getPageCount() < seal.getPageCount()) {
      ZoneMoveStatus source = exportPage(target.getPageCount());
      if (!source.hasExportedPage()) {
        throw new IOException(
            "group=%d lacks the copy of %s, and group=%d has purged or lost page %d of it. Restore group=%1$d from a backup that follows the move"
                .formatted(move.target(), move.selector(), move.source(), target.getPageCount()));
      }
      target = importPage(source.getExportedPage());
    }
    if (target.getPhase() != ZoneMovePhase.ZONE_IMPORTING) {
      return target;
    }
    return activateTarget(
        isSealInLog
            ? Certificate.getDefaultInstance()
            : runner.runStep(move.source(), createStep().setInspect(true)));
  }

  /** Returns the change that records {@code seal}, or for null the cancellation. */
  public MembershipChange.Builder createEnd(@Nullable ZoneSeal seal) {
    ZoneMoveEnd.Builder end = ZoneMoveEnd.newBuilder().setMoveId(move.id());
    return MembershipChange.newBuilder().setZoneMoveEnd(seal == null ? end : end.setSeal(seal));
  }

  ZoneMoveStatus activateTarget(Certificate seal) throws IOException {
    return runStep(move.target(), createStep().setActivate(seal));
  }

  ZoneMoveStatus exportPage(long index) throws IOException {
    return runStep(move.source(), createStep().setExportPageIndex(index));
  }

  ZoneMoveStatus freezeZone(int index, Duration duration) throws IOException {
    return runStep(
        move.source(),
        createStep()
            .setFreeze(
                ZoneFreeze.newBuilder().setIndex(index).setDurationMs((int) duration.toMillis())));
  }

  Certificate sealZone(ByteString digest) throws IOException {
    return runner.runStep(move.source(), createStep().setSealDigest(digest));
  }

  ZoneMoveStatus clearNextRows(int group) throws IOException {
    return runStep(group, createStep().setClear(true));
  }

  static ZoneMoveStatus parseStatus(Certificate certificate) {
    return VoteCertificates.parseAnyFormat(certificate).result().getZoneMove();
  }

  private ZoneMoveRequest.Builder createStep() {
    return ZoneMoveRequest.newBuilder().setMoveId(move.id());
  }

  private ZoneMoveStatus runStep(int group, ZoneMoveRequest.Builder step) throws IOException {
    return parseStatus(runner.runStep(group, step));
  }
}
