package dev.fenceline.admin.restore;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.wire.DecisionKey;

/** A party that may know decisions which a restore has lost. */
public record RecoverySource(String name) {
  static final RecoverySource LEDGER = new RecoverySource("the external service");
  static final RecoverySource MEMBERSHIP_LOG = new RecoverySource("the membership log");

  static RecoverySource ofGroup(int group) {
    return new RecoverySource("group=" + group);
  }

  static RecoverySource ofShard(Principal consumer) {
    return new RecoverySource(consumer.toString());
  }

  static RecoverySource ofPlanner(DecisionKey decision) {
    return new RecoverySource("the planner of " + RecoveryReport.describeDecision(decision));
  }

  static RecoverySource ofZoneMove(ZoneMove move) {
    return new RecoverySource("the move of " + move.selector());
  }

  static RecoverySource ofFile(String fileName) {
    return new RecoverySource(fileName);
  }
}
