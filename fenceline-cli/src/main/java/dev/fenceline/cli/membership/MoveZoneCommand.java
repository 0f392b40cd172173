package dev.fenceline.cli.membership;

import dev.fenceline.admin.zone.NetworkZoneMoveAccess;
import dev.fenceline.admin.zone.ZoneMovePreflight;
import dev.fenceline.admin.zone.ZoneMover;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.wire.ZoneMoveStart;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Starts, continues or cancels a zone move. */
@Command(
    name = "move",
    description =
        "Move a zone to another group while the cluster runs. Run it again to continue an"
            + " interrupted move.")
final class MoveZoneCommand extends ZoneTransferCommand {
  private static final int MIN_FREEZE_TIMEOUT_MS = 50;

  @Option(
      names = "--to",
      paramLabel = "GROUP",
      description = "The target group. Required, except with --cancel.")
  @Nullable Integer target;

  @Option(
      names = "--from",
      paramLabel = "GROUP",
      description = "The source, if 'TERMINAL/*' is in several groups.")
  @Nullable Integer source;

  @Option(
      names = "--cancel",
      description = "Cancel the open move, unless its source has sealed the zone.")
  boolean isCancellation;

  @Option(
      names = "--freeze-timeout-ms",
      paramLabel = "MS",
      description = "The longest pause before the seal. Default: ${DEFAULT-VALUE}.")
  long freezeTimeoutMs = ZoneMover.Options.DEFAULT_FREEZE_TIMEOUT_MS;

  @Option(
      names = "--end-streams",
      description = "Move the zone although a coordinator then lacks a grant to stream the target.")
  boolean endsStreams;

  @Override
  void checkOptions() {
    super.checkOptions();
    checkUsage(isCancellation || target != null, "Missing required option: '--to=GROUP'");
    checkUsage(
        freezeTimeoutMs >= MIN_FREEZE_TIMEOUT_MS && freezeTimeoutMs <= Limits.MAX_ZONE_FREEZE_MS,
        "--freeze-timeout-ms=%d; expected %d to %d"
            .formatted(freezeTimeoutMs, MIN_FREEZE_TIMEOUT_MS, Limits.MAX_ZONE_FREEZE_MS));
  }

  @Override
  void runCommand(NetworkZoneMoveAccess access) throws IOException {
    ZoneMover mover = createMover(access, freezeTimeoutMs);
    ZoneMove move = access.getConfig().log().findOpenZoneMove();
    if (move != null && !isNamed(move)) {
      throw new IOException(
          "the move of %s from group=%d to group=%d is open; finish it with `fenceline zone move '%1$s' --to %3$d`, or add --cancel to that"
              .formatted(move.selector(), move.source(), move.target()));
    }
    if (isCancellation) {
      cancelMove(access.getConfig(), mover, move);
      return;
    }
    if (move == null) {
      Optional<ZoneMoveStart.Builder> start =
          ZoneMovePreflight.createStart(
              access.getConfig(), selector, source, Objects.requireNonNull(target));
      if (start.isEmpty()) {
        printLine("%s is in group %d.".formatted(selector, target));
        return;
      }
      move = startMove(access, mover, start.get());
    } else {
      printNote("Continuing move %d.".formatted(move.id()));
    }
    ZoneMover.Report report = mover.finishMove(move);
    if (report.move().state() == ZoneMove.State.CANCELLED) {
      throw new IOException(
          "the move was cancelled, and %s stays in group=%d; run this command again for a new move"
              .formatted(selector, move.source()));
    }
    printReport(report);
  }

  private void printReport(ZoneMover.Report report) {
    ZoneMove move = report.move();
    if (report.byteCount() == 0) {
      printLine(
          "%s had no data in group %d, so nothing was copied. Group %d gets its future data."
              .formatted(selector, move.source(), move.target()));
      printNote("If the name is wrong, `fenceline zone list` shows the zones that are in use.");
      return;
    }
    printLine(
        "Moved %s from group %d to group %d: %s%s."
            .formatted(
                selector,
                move.source(),
                move.target(),
                formatSize(report.byteCount()),
                report.pause().isZero()
                    ? ""
                    : ", with a pause of %d ms".formatted(report.pause().toMillis())));
    printNote(
        "Back up groups %d and %d. `fenceline zone purge '%s' --backup PATH`, with the backup of group %2$d, then frees the space in group %1$d."
            .formatted(move.source(), move.target(), selector));
  }

  private boolean isNamed(ZoneMove move) {
    return move.selector().equals(selector)
        && (target == null || target == move.target())
        && (source == null || source == move.source());
  }

  private ZoneMove startMove(
      NetworkZoneMoveAccess access, ZoneMover mover, ZoneMoveStart.Builder start)
      throws IOException {
    ClusterConfig config = access.getConfig();
    ZoneMovePreflight.checkConsumers(config, start);
    if (!endsStreams) {
      ZoneMovePreflight.checkStreamGrants(config, start);
    }
    long zoneBytes =
        ZoneMovePreflight.checkGroups(
            start, access.readStatuses(ZoneMovePreflight.createStatusRequest(start)));
    ZoneMove move = mover.startMove(start.build());
    printNote(
        "Move %d copies %s, about %s on disk, from group %d to group %d."
            .formatted(move.id(), selector, formatSize(zoneBytes), move.source(), move.target()));
    return move;
  }

  /** Throws if a later one of {@code moves} has moved a zone of {@code completed} again. */
  static void checkLatestMove(ZoneMove completed, List<ZoneMove> moves) throws IOException {
    for (ZoneMove later : moves.reversed()) {
      if (later.id() > completed.id()
          && later.state() == ZoneMove.State.COMPLETED
          && later.overlapsSelector(completed.selector())) {
        throw new IOException(
            "no move of %s is open. The last one has moved %s from group=%d to group=%d"
                .formatted(completed.selector(), later.selector(), later.source(), later.target()));
      }
    }
  }

  private void cancelMove(ClusterConfig config, ZoneMover mover, @Nullable ZoneMove open)
      throws IOException {
    ZoneMove move;
    if (open != null) {
      move = mover.cancelMove(open).move();
    } else {
      move =
          config.log().listZoneMoves().reversed().stream()
              .filter(this::isNamed)
              .findFirst()
              .orElseThrow(() -> new IOException(selector + " has no such move"));
      if (move.state() == ZoneMove.State.CANCELLED) {
        mover.purgeCopy(move, List.of());
      } else {
        checkLatestMove(move, config.log().listZoneMoves());
      }
    }
    if (move.state() == ZoneMove.State.COMPLETED) {
      throw new IOException(
          "group=%d had already sealed %s, so the move to group=%d is complete; move the zone back instead"
              .formatted(move.source(), selector, move.target()));
    }
    printLine("Cancelled the move of %s to group %d.".formatted(selector, move.target()));
  }
}
