package dev.fenceline.protocol;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An authenticated identity. {@code group} is 0 unless the role is {@link Role#REPLICA}. */
public record Principal(Role role, int group, int index) {
  /** What a principal may do. */
  public enum Role {
    REPLICA,
    COORDINATOR,
    CONSUMER,
    OPERATOR
  }

  public static final Principal OPERATOR = new Principal(Role.OPERATOR, 0, 0);

  private static final Pattern NAME =
      Pattern.compile("(replica|coordinator|consumer)-(?:([0-9]{1,5})-)?([0-9]{1,5})");

  public static Principal ofReplica(int group, int index) {
    return new Principal(Role.REPLICA, group, index);
  }

  public static Principal ofCoordinator(int index) {
    return new Principal(Role.COORDINATOR, 0, index);
  }

  public static Principal ofConsumer(int index) {
    return new Principal(Role.CONSUMER, 0, index);
  }

  /** Returns the wire form: 2 bits of role, 14 of group and 14 of index. */
  public int encode() {
    int roleCode =
        switch (role) {
          case REPLICA -> 0;
          case COORDINATOR -> 1;
          case CONSUMER -> 2;
          case OPERATOR -> 3;
        };
    return roleCode << 28 | group << 14 | index;
  }

  /** Reverses {@link #encode}. The result need not be a member of the cluster. */
  public static Principal decode(int encoded) {
    Role role =
        switch (encoded >>> 28) {
          case 0 -> Role.REPLICA;
          case 1 -> Role.COORDINATOR;
          case 2 -> Role.CONSUMER;
          default -> Role.OPERATOR;
        };
    return new Principal(role, encoded >>> 14 & 0x3fff, encoded & 0x3fff);
  }

  public boolean isReplicaOf(int replicaGroup) {
    return role == Role.REPLICA && group == replicaGroup;
  }

  /** Returns the name used in certificates, key file names and logs. */
  @Override
  public String toString() {
    return switch (role) {
      case REPLICA -> "replica-" + group + "-" + index;
      case COORDINATOR -> "coordinator-" + index;
      case CONSUMER -> "consumer-" + index;
      case OPERATOR -> "operator";
    };
  }

  /** Reverses {@link #toString}. Returns null if {@code name} is not the name of a principal. */
  public static @Nullable Principal parseName(String name) {
    Matcher matcher = NAME.matcher(name);
    if (!matcher.matches()) {
      return name.equals(OPERATOR.toString()) ? OPERATOR : null;
    }
    var principal =
        new Principal(
            Role.valueOf(matcher.group(1).toUpperCase(Locale.ROOT)),
            matcher.group(2) == null ? 0 : Integer.parseInt(matcher.group(2)),
            Integer.parseInt(matcher.group(3)));
    return decode(principal.encode()).toString().equals(name) ? principal : null;
  }
}
