package dev.fenceline.client;

import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.wire.DecisionKey;
import java.time.LocalDate;
import java.time.ZoneOffset;

/**
 * Names a decision. The caller chooses every field, so that a retry or a standby coordinator names
 * the same decision.
 *
 * @param home the zone that records the outcome, as {@code terminal/zone}
 * @param date Unix seconds; a multiple of the setting {@code date_granularity_seconds}
 * @param isCompensation true for the decision that reverses the one with the same other fields
 */
public record DecisionId(String home, long date, String name, boolean isCompensation) {
  public DecisionId {
    Names.checkZone(home);
    Names.checkText("decision name", name, 1, Limits.MAX_NAME_BYTES);
  }

  public DecisionId(String home, long date, String name) {
    this(home, date, name, false);
  }

  /** Names a decision on a UTC day. */
  public DecisionId(String home, LocalDate date, String name) {
    this(home, date.atStartOfDay(ZoneOffset.UTC).toEpochSecond(), name);
  }

  public static DecisionId fromKey(DecisionKey key) {
    return new DecisionId(key.getHome(), key.getDate(), key.getName(), key.getIsCompensation());
  }

  public DecisionKey toKey() {
    return DecisionKey.newBuilder()
        .setHome(home)
        .setDate(date)
        .setName(name)
        .setIsCompensation(isCompensation)
        .build();
  }

  /** Returns the id of the decision that reverses this one. */
  public DecisionId toCompensationId() {
    return new DecisionId(home, date, name, true);
  }
}
