package dev.fenceline.admin.restore;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.RecoveryRecord;

/**
 * The operator's consent to resume one group without one source.
 *
 * @param id the value of {@code --accept-loss}
 * @param consequence what the missing source can cause
 */
public record Waiver(String id, String consequence) {
  private static final String SECOND_WINNER =
      "a decision that only this source has can get a second winner";

  static Waiver ofShard(int group, Principal shard) {
    return ofRecord(group, shard.toString());
  }

  /** For a record that no known shard has. */
  static Waiver ofExternalService(int group) {
    return ofRecord(group, "external-service");
  }

  static Waiver ofBackup(int group) {
    return new Waiver(
        group + ":backup", "the leases, balances and outcomes of those blocks are lost");
  }

  static Waiver ofPrunedBlocks(int restoredGroup, int prunedGroup) {
    return new Waiver(
        restoredGroup + ":group-" + prunedGroup,
        SECOND_WINNER
            + ", and its retry applies its effects in group=%d twice".formatted(prunedGroup));
  }

  static Waiver ofPlan(int group, RecoveryRecord recovery) {
    return new Waiver(
        group + ":plan-" + recovery.getStartGeneration(),
        SECOND_WINNER + ", and no part gets a repair");
  }

  static Waiver ofVotes(int homeGroup, DecisionKey decision) {
    return new Waiver(
        "%d:votes-%016x".formatted(homeGroup, Restores.computeFingerprint(decision)),
        "the effects of any winner are lost, and every call on the decision fails with EFFECTS_LOST until its certificate is imported");
  }

  static Waiver ofMovedCommits(ZoneMove move) {
    return new Waiver(
        move.source() + ":move-" + move.id(),
        "those decisions are undecided although group=%d has their effects in the zone, so a retry applies them twice"
            .formatted(move.target()));
  }

  static Waiver ofZonePages(ZoneMove move) {
    return new Waiver(
        move.target() + ":move-" + move.id(),
        "the leases, balances and outcomes of %s are lost, and group=%d refuses every request in it for good"
            .formatted(move.selector(), move.target()));
  }

  private static Waiver ofRecord(int group, String source) {
    return new Waiver(
        group + ":" + source,
        SECOND_WINNER
            + ", its effects are lost, and its commands can run again. An outage that only this source has is lost too");
  }
}
