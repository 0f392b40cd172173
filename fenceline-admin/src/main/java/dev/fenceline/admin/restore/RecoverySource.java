package dev.fenceline.admin.restore;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.wire.DecisionKey;

/**
 * A party that may know decisions which a restore has lost.
 *
 * @param isOptional whether the operator may accept a restore although it cannot be read completely
 */
public record RecoverySource(String name, boolean isOptional) {
  static final RecoverySource LEDGER = new RecoverySource("the external service", true);
  static final RecoverySource MEMBERSHIP_LOG = new RecoverySource("the membership log", false);

  static RecoverySource ofGroup(int group) {
    return new RecoverySource("group=" + group, false);
  }

  static RecoverySource ofPrunedBlocks(int group) {
    return new RecoverySource("group=" + group, true);
  }

  static RecoverySource ofShard(Principal consumer) {
    return new RecoverySource(consumer.toString(), true);
  }

  static RecoverySource ofPlanner(DecisionKey decision) {
    return new RecoverySource("the planner of " + RecoveryReport.describeDecision(decision), true);
  }

  static RecoverySource ofZoneMove(ZoneMove move) {
    return new RecoverySource("the move of " + move.selector(), true);
  }

  static RecoverySource ofFile(String fileName) {
    return new RecoverySource(fileName, false);
  }
}
