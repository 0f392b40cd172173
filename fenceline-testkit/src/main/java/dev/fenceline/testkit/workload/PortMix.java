package dev.fenceline.testkit.workload;

import org.jspecify.annotations.Nullable;

/**
 * The variable parameters of the port mix. docs/benchmarking.md describes them.
 *
 * @param span null if branches choose their zones without regard to groups
 * @param resourceCount in the whole cluster; null for 208 in each zone
 * @param revisionDelayMillis the time after its choice from which a booking may be revised
 * @param terminalSkew the Zipf exponent of the load over the terminals
 * @param burstTerminalCount the terminals that burst; 0 if a burst selects coordinators instead
 */
public record PortMix(
    @Nullable Span span,
    @Nullable Integer resourceCount,
    double revisionShare,
    double revisionDelayMillis,
    double terminalSkew,
    int burstTerminalCount) {

  /** The fixed mix of the {@code port} profile. */
  public static final PortMix DEFAULTS = new PortMix(null, null, 0.3, 500, 0, 0);

  /**
   * The groups and terminals of a branch.
   *
   * @param multiTerminalShare of all decisions; it is a part of {@code multiGroupShare}
   */
  public record Span(
      double multiGroupShare,
      int minGroupCount,
      int maxGroupCount,
      double multiTerminalShare,
      int terminalCount) {
    public static final Span DEFAULTS = new Span(0.5, 2, 3, 0.02, 2);

    /** Each group needs an effect, and the smallest branch has 10. */
    private static final int MAX_GROUP_COUNT = 10;

    public Span {
      ProfileOptions.checkRange("multi-group share", multiGroupShare, 0, 1);
      ProfileOptions.checkRange("minimum branch groups", minGroupCount, 2, MAX_GROUP_COUNT);
      ProfileOptions.checkRange(
          "maximum branch groups", maxGroupCount, minGroupCount, MAX_GROUP_COUNT);
      ProfileOptions.checkRange("multi-terminal share", multiTerminalShare, 0, multiGroupShare);
      ProfileOptions.checkRange("branch terminals", terminalCount, 2, MAX_GROUP_COUNT);
    }
  }

  public PortMix {
    if (resourceCount != null) {
      ProfileOptions.checkRange("resources", resourceCount, 1, 2e6);
    }
    // Each revision consumes the booking of one decision that is not a revision.
    ProfileOptions.checkRange("revision share", revisionShare, 0, 0.5);
    ProfileOptions.checkRange("revision delay", revisionDelayMillis, 0, 10_000);
    ProfileOptions.checkRange("terminal skew", terminalSkew, 0, 4);
    ProfileOptions.checkRange("burst terminals", burstTerminalCount, 0, 9_999);
  }
}
