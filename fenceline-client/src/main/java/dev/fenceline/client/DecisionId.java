package dev.fenceline.client;

import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.wire.DecisionKey;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Names a decision. The caller chooses every field, so that a retry or a standby coordinator names
 * the same decision.
 *
 * <p>Two ids are equal if their home, date, name and {@code isCompensation} are equal.
 *
 * @param home the zone that records the outcome, as {@code terminal/zone}
 * @param date Unix seconds; a multiple of the setting {@code date_granularity_seconds}
 * @param isCompensation true for the decision that reverses the one with the same other fields
 * @param isDateImplicit true if the date came from a clock. Unless this date has an outcome, the id
 *     then stands for the decided one with the same home and name on another date within retention.
 */
public record DecisionId(
    String home, long date, String name, boolean isCompensation, boolean isDateImplicit) {
  public DecisionId {
    Names.checkZone(home);
    Names.checkDecisionName(name);
  }

  public DecisionId(String home, long date, String name, boolean isCompensation) {
    this(home, date, name, isCompensation, false);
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
    return new DecisionId(home, date, name, true, isDateImplicit);
  }

  /** Returns the id with the same home and name on an explicit date. */
  public DecisionId withDate(long explicitDate) {
    return new DecisionId(home, explicitDate, name, isCompensation);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof DecisionId id
        && home.equals(id.home)
        && date == id.date
        && name.equals(id.name)
        && isCompensation == id.isCompensation;
  }

  @Override
  public int hashCode() {
    return Objects.hash(home, date, name, isCompensation);
  }
}
