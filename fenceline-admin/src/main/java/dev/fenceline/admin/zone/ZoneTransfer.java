package dev.fenceline.admin.zone;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.certificate.VoteCertificates;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.MovedCommits;
import dev.fenceline.protocol.wire.ZoneFreeze;
import dev.fenceline.protocol.wire.ZoneMoveEnd;
import dev.fenceline.protocol.wire.ZoneMovePhase;
import dev.fenceline.protocol.wire.ZoneMoveRequest;
import dev.fenceline.protocol.wire.ZoneMoveStatus;
import dev.fenceline.protocol.wire.ZonePage;
import dev.fenceline.protocol.wire.ZoneSeal;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The steps of one move. Each is safe to repeat, and continues from the state of the two groups.
 */
public final class ZoneTransfer {
  /** Sends steps together, and returns the certificates of their replies. */
  public interface StepRunner {
    List<Certificate> runSteps(int group, List<ZoneMoveRequest> steps) throws IOException;
  }

  /** The latest status of each group after a copy; {@code target} is null if no page was copied. */
  record Round(ZoneMoveStatus source, @Nullable ZoneMoveStatus target) {}

  /** About 1 MiB, which bounds the work that one round adds to a block. */
  public static final int MAX_PAGES_PER_ROUND = 16;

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

  /** Gives a suspended source a page that it had exported. */
  public void reinstatePage(ZonePage page) throws IOException {
    runStep(move.source(), createStep().setImportPage(page));
  }

  /** Has the source append each later change to the pages, unless it already does. */
  ZoneMoveStatus startExport() throws IOException {
    return runStep(move.source(), createStep().setExportPageIndex(0));
  }

  /** The target may order {@code pages} in any way. */
  void recordCommits(List<MovedCommits> pages) throws IOException {
    runSteps(
        move.target(),
        pages.stream().map(page -> createStep().setRecordCommits(page).build()).toList());
  }

  /** For a sealed move: copies the pages that the target lacks, and activates it. */
  public ZoneMoveStatus activateTarget(ZoneSeal seal, boolean isSealInLog) throws IOException {
    ZoneMoveStatus target = prepareTarget();
    while (target.getPhase() == ZoneMovePhase.ZONE_IMPORTING
        && target.getPageCount() < seal.getPageCount()) {
      Round round = copyPages(target.getPageCount(), MAX_PAGES_PER_ROUND);
      if (round.target() == null) {
        throw new IOException(
            "group=%d lacks the copy of %s, and group=%d has purged or lost page %d of it. Run this command again"
                .formatted(move.target(), move.selector(), move.source(), target.getPageCount()));
      }
      target = round.target();
    }
    if (target.getPhase() != ZoneMovePhase.ZONE_IMPORTING) {
      return target;
    }
    return activateTarget(
        isSealInLog
            ? Certificate.getDefaultInstance()
            : certifyStep(move.source(), createStep().setInspect(true)));
  }

  /** Returns the change that records {@code seal}, or for null the cancellation. */
  public MembershipChange.Builder createEnd(@Nullable ZoneSeal seal) {
    ZoneMoveEnd.Builder end = ZoneMoveEnd.newBuilder().setMoveId(move.id());
    return MembershipChange.newBuilder().setZoneMoveEnd(seal == null ? end : end.setSeal(seal));
  }

  ZoneMoveStatus activateTarget(Certificate seal) throws IOException {
    return runStep(move.target(), createStep().setActivate(seal));
  }

  /**
   * Copies up to {@code count} pages in two round trips. The target skips any that it gets early.
   */
  Round copyPages(long firstIndex, int count) throws IOException {
    List<ZoneMoveStatus> exports =
        runSteps(
            move.source(),
            LongStream.range(firstIndex, firstIndex + count)
                .mapToObj(index -> createStep().setExportPageIndex(index).build())
                .toList());
    List<ZoneMoveRequest> imports =
        exports.stream()
            .takeWhile(ZoneMoveStatus::hasExportedPage)
            .map(status -> createStep().setImportPage(status.getExportedPage()).build())
            .toList();
    return new Round(
        selectLatest(exports),
        imports.isEmpty() ? null : selectLatest(runSteps(move.target(), imports)));
  }

  private static ZoneMoveStatus selectLatest(List<ZoneMoveStatus> statuses) {
    return Collections.max(
        statuses.reversed(),
        Comparator.comparingLong(ZoneMoveStatus::getSequence)
            .thenComparingLong(ZoneMoveStatus::getPageCount));
  }

  ZoneMoveStatus freezeZone(int index, Duration duration) throws IOException {
    return runStep(
        move.source(),
        createStep()
            .setFreeze(
                ZoneFreeze.newBuilder().setIndex(index).setDurationMs((int) duration.toMillis())));
  }

  Certificate sealZone(ByteString digest) throws IOException {
    return certifyStep(move.source(), createStep().setSealDigest(digest));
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
    return parseStatus(certifyStep(group, step));
  }

  private Certificate certifyStep(int group, ZoneMoveRequest.Builder step) throws IOException {
    return runner.runSteps(group, List.of(step.build())).getFirst();
  }

  private List<ZoneMoveStatus> runSteps(int group, List<ZoneMoveRequest> steps) throws IOException {
    return runner.runSteps(group, steps).stream().map(ZoneTransfer::parseStatus).toList();
  }
}
