package dev.fenceline.protocol;

/**
 * A version of the rules by which blocks execute. A group never returns to an older one, so a
 * stored block always replays with the results that were certified for it.
 */
public enum RulesVersion {
  /** The rules of release 0.1.0, whose blocks and states name no version. */
  V1(0),
  V2(2),
  V3(3),
  V4(4),
  V5(5);

  /** The rules of {@link ProtocolVersion#LATEST}. */
  public static final RulesVersion CURRENT = V5;

  /** The version that every new block names. A group derives a later one from its state. */
  public static final RulesVersion NAMED_IN_BLOCKS = V3;

  private final int code;

  RulesVersion(int code) {
    this.code = code;
  }

  /** Throws {@link IllegalArgumentException} if {@code code} is none that a block may name. */
  public static RulesVersion decodeVersion(int code) {
    for (RulesVersion version : values()) {
      if (version.code == code && NAMED_IN_BLOCKS.isAtLeast(version)) {
        return version;
      }
    }
    throw new IllegalArgumentException(
        "rules_version=%d is unknown; expected at most %d".formatted(code, NAMED_IN_BLOCKS.code));
  }

  /** Returns the value of the field {@code rules_version}. */
  public int getCode() {
    return code;
  }

  public boolean isAtLeast(RulesVersion other) {
    return code >= other.code;
  }
}
