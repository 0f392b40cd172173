package dev.fenceline.engine;

import dev.fenceline.protocol.RulesVersion;

/** The rules of the block under execution. The state's format version records them. */
public final class ExecutionRules {
  private RulesVersion version;

  ExecutionRules(RulesVersion version) {
    this.version = version;
  }

  /** Throws {@link IllegalStateException} if this release cannot read {@code formatVersion}. */
  static ExecutionRules restoreRules(int formatVersion) {
    for (RulesVersion version : RulesVersion.values()) {
      if (getFormatVersion(version) == formatVersion) {
        return new ExecutionRules(version);
      }
    }
    throw new IllegalStateException(
        "the state has format_version=%d; expected %d to %d"
            .formatted(
                formatVersion,
                getFormatVersion(RulesVersion.V1),
                getFormatVersion(RulesVersion.CURRENT)));
  }

  RulesVersion getVersion() {
    return version;
  }

  public boolean isAtLeast(RulesVersion other) {
    return version.isAtLeast(other);
  }

  /** Adopts the version that a block names, unless it is older. */
  void advanceVersion(RulesVersion blockVersion) {
    if (blockVersion.isAtLeast(version)) {
      version = blockVersion;
    }
  }

  int getFormatVersion() {
    return getFormatVersion(version);
  }

  private static int getFormatVersion(RulesVersion version) {
    return switch (version) {
      case V1 -> 3;
      case V2 -> 4;
      case V3 -> 5;
    };
  }
}
