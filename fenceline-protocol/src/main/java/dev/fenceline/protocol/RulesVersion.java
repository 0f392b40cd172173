package dev.fenceline.protocol;

/**
 * A version of the rules by which blocks execute. Each block names one, and a group never returns
 * to an older one, so a stored block always replays with the results that were certified for it.
 */
public enum RulesVersion {
  /** The rules of release 0.1.0, whose blocks and states name no version. */
  V1(0),
  V2(2),
  V3(3);

  /** The version of every new block. */
  public static final RulesVersion CURRENT = V3;

  private final int code;

  RulesVersion(int code) {
    this.code = code;
  }

  /** Throws {@link IllegalArgumentException} if {@code code} is that of a later release. */
  public static RulesVersion decodeVersion(int code) {
    for (RulesVersion version : values()) {
      if (version.code == code) {
        return version;
      }
    }
    throw new IllegalArgumentException(
        "rules_version=%d is unknown; this release has %d".formatted(code, CURRENT.code));
  }

  /** Returns the value of the field {@code rules_version}. */
  public int getCode() {
    return code;
  }

  public boolean isAtLeast(RulesVersion other) {
    return code >= other.code;
  }
}
