package dev.fenceline.protocol;

import java.util.List;
import java.util.stream.Stream;

/**
 * The version of a cluster's frames, rules and files. The membership log holds it, and only the
 * operator raises it. A release runs every version up to its own. See docs/upgrades.md.
 */
public enum ProtocolVersion {
  /** The version of release 0.2.0. Files of earlier releases count as this version too. */
  V3(RulesVersion.V3),
  /** The version of release 0.3.0. */
  V4(RulesVersion.V4),
  V5(RulesVersion.V5);

  /** The version of a new cluster, and the highest that this release supports. */
  public static final ProtocolVersion LATEST = V5;

  private final RulesVersion rules;

  ProtocolVersion(RulesVersion rules) {
    this.rules = rules;
  }

  /** Throws {@link IllegalArgumentException} if this release does not support {@code number}. */
  public static ProtocolVersion fromNumber(int number) {
    for (ProtocolVersion version : values()) {
      if (version.getNumber() == number) {
        return version;
      }
    }
    throw new IllegalArgumentException(
        "protocol_version=%d is not supported; this release runs versions %d to %d"
            .formatted(number, V3.getNumber(), LATEST.getNumber()));
  }

  public int getNumber() {
    return rules.getCode();
  }

  /** Lists the versions after this one through {@code target}. Each takes one change. */
  public List<ProtocolVersion> listUpgradesTo(ProtocolVersion target) {
    return Stream.of(values())
        .filter(version -> !isAtLeast(version) && target.isAtLeast(version))
        .toList();
  }

  /**
   * Returns the format of a data directory and of a file of learned changes. Each version has its
   * own, so that an earlier release refuses the files instead of ignoring the switch.
   */
  public int getFileFormat() {
    return getNumber() - V3.getNumber() + 1;
  }

  public RulesVersion getRules() {
    return rules;
  }

  public boolean recordsSites() {
    return isAtLeast(V4);
  }

  public boolean hasSealedVotes() {
    return isAtLeast(V4);
  }

  public boolean reportsAppliedSequence() {
    return isAtLeast(V4);
  }

  public boolean answersScans() {
    return isAtLeast(V4);
  }

  public boolean reportsRoundTrips() {
    return isAtLeast(V4);
  }

  public boolean namesRefusedRelayRequest() {
    return isAtLeast(V5);
  }

  public boolean reportsSyncLatency() {
    return isAtLeast(V5);
  }

  /** Whether a leader may lengthen its block interval, and replicas report their stolen time. */
  public boolean adaptsToCpuContention() {
    return isAtLeast(V5);
  }

  public boolean reportsPreferredLeader() {
    return isAtLeast(V5);
  }

  public boolean hasConsumerFailover() {
    return isAtLeast(V4);
  }

  /** The state tells shards from applications, and an executor's updates have a scope. */
  public boolean replicatesConsumerRoles() {
    return isAtLeast(V5);
  }

  public boolean sealsAfterFinishedCommands() {
    return isAtLeast(V5);
  }

  /** Whether a recovered ledger shard copies the results of earlier commands from another. */
  public boolean sharesLedgerResults() {
    return isAtLeast(V5);
  }

  /** Whether a group lists its resources for a copy that includes the pages of an open move. */
  public boolean listsResourcesDuringImport() {
    return isAtLeast(V5);
  }

  /** Whether a grant names the position at which a stream starts a group that has pruned. */
  public boolean hasGrantPositions() {
    return isAtLeast(V5);
  }

  /** Whether an outage change names the state that its sender has seen. */
  public boolean fencesOutageChanges() {
    return isAtLeast(V5);
  }

  /** Whether the shard of a move's target refuses reads of the zone before its activation. */
  public boolean refusesImportingZoneInLedger() {
    return isAtLeast(V5);
  }

  public boolean holdsUndeliveredBlocks() {
    return isAtLeast(V4);
  }

  public boolean defaultsToParallelVotes() {
    return isAtLeast(V4);
  }

  public boolean hasReplanningEffects() {
    return isAtLeast(V4);
  }

  /** Late certificates, the commits of moved zones, and shards that leave without a hold. */
  public boolean usesEveryRestoreSource() {
    return isAtLeast(V5);
  }

  public boolean addsGroups() {
    return isAtLeast(V4);
  }

  /** Returns whether a batch of Resolve requests is within its limits for any valid attempts. */
  public boolean exemptsResolvedFencesFromValueLimit() {
    return isAtLeast(V5);
  }

  public boolean isAtLeast(ProtocolVersion other) {
    return getNumber() >= other.getNumber();
  }

  /** Returns the message of {@code UPGRADE_PENDING} for a feature that needs this version. */
  public String describeRequirement(String feature) {
    return "%s needs protocol_version=%d. Once every member runs this release, run `fenceline cluster finalize-upgrade --version %d`"
        .formatted(feature, getNumber(), LATEST.getNumber());
  }

  /** Returns whether a replica that supports this version knows {@code include_peer_versions}. */
  public boolean reportsPeerVersions() {
    return isAtLeast(V4);
  }

  /** Returns whether files and a group's configuration state the version. 0.2.0 refuses those. */
  public boolean isRecorded() {
    return isAtLeast(V4);
  }
}
