package dev.fenceline.admin.restore;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.AcceptedRestore;
import dev.fenceline.protocol.wire.RecoveryRecord;
import dev.fenceline.protocol.wire.ZoneSeal;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;

/** Names the zones that may have taken effects of a lost part to another group. */
final class MovedZones {
  private MovedZones() {}

  /**
   * Lists those that have left {@code group} after a commit. {@code part} is empty if it is
   * unknown.
   */
  static List<String> listSelectors(
      MembershipLog log, int group, long commitTimestamp, ByteString part) {
    return listSelectors(
        log,
        group,
        commitTimestamp,
        (move, _) ->
            part.isEmpty()
                || PartCodec.decodePart(part.toByteArray()).stream()
                    .map(Effect::resource)
                    .anyMatch(move::matchesName));
  }

  /**
   * No group has applied a late outcome since its loss, so only a lost seal can have copied its
   * effects. If the recovery from that loss had named the move's commits, it would not be late.
   */
  static List<String> listLateSelectors(
      MembershipLog log, List<RecoveryRecord> recoveries, int group, long commitTimestamp) {
    return listSelectors(
        log,
        group,
        commitTimestamp,
        (move, seal) ->
            recoveries.stream()
                .filter(recovery -> !recovery.getNamedMoveIdsList().contains(move.id()))
                .flatMap(recovery -> recovery.getRestoresList().stream())
                .anyMatch(restore -> restore.getGroup() == group && isSealLost(restore, seal)));
  }

  /** Returns whether {@code recovery} lacks the names of a move that has followed a commit. */
  static boolean hasUnnamedMove(
      MembershipLog log, RecoveryRecord recovery, int group, long commitTimestamp) {
    return !listSelectors(
            log,
            group,
            commitTimestamp,
            (move, _) -> !recovery.getNamedMoveIdsList().contains(move.id()))
        .isEmpty();
  }

  private static boolean isSealLost(AcceptedRestore restore, ZoneSeal seal) {
    return seal.getEpoch() < restore.getRestartEpoch()
        && seal.getSequence() > restore.getKeptSequence();
  }

  private static List<String> listSelectors(
      MembershipLog log,
      int group,
      long commitTimestamp,
      BiPredicate<ZoneMove, ZoneSeal> isSelected) {
    Set<String> selectors = new TreeSet<>();
    for (ZoneMove move : log.listZoneMoves()) {
      ZoneSeal seal = move.source() == group ? log.findZoneSeal(move.id()) : null;
      if (seal != null && commitTimestamp <= seal.getTimestamp() && isSelected.test(move, seal)) {
        selectors.add(move.selector());
      }
    }
    return List.copyOf(selectors);
  }
}
