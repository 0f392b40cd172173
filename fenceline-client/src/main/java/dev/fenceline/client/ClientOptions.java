package dev.fenceline.client;

import dev.fenceline.protocol.wire.Evidence;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The options of one client. Start from {@link #DEFAULTS}.
 *
 * @param timeout the default timeout of a commit, an abort or a read
 * @param maxDecisionCount the limit on launched decisions that have not ended
 * @param maxRequestCount the limit on unfinished commits, aborts and reads
 * @param isSpeculationEnabled if false, branches are sent only after the choice. That saves the
 *     replicas their provisional memory and about doubles the commit latency; use it if the planner
 *     does not think between launch and choice (journal/speculation-on-off.md)
 * @param evidenceListener receives, on the client's thread, the proof that a group has forked
 * @param certificateFormat the format of a commit that names none, or null for {@link
 *     CertificateFormat#getDefault}. {@code VERDICT} costs a second round in several groups; use it
 *     if a verifier reads only format 1 (journal/default-certificate-format.md)
 */
public record ClientOptions(
    Duration timeout,
    int maxDecisionCount,
    int maxRequestCount,
    boolean isSpeculationEnabled,
    FallbackPolicy fallbackPolicy,
    Consumer<Evidence> evidenceListener,
    @Nullable CertificateFormat certificateFormat) {

  public static final ClientOptions DEFAULTS =
      new ClientOptions(
          Duration.ofSeconds(10),
          100_000,
          4096,
          true,
          FallbackPolicy.ADAPTIVE,
          evidence -> {},
          /* certificateFormat= */ null);

  /** Which branches an attempt names below the first that speculation found feasible. */
  public enum FallbackPolicy {
    /**
     * None. It logs a third fewer parts, but a stale hint costs a second attempt, which raises p99.
     * Use it if the log is the bottleneck and conflicts are rare (journal/fallback-candidates.md).
     */
    BEST_ONLY,
    /** The default: one that needs no further group, and more once a hint has proved stale. */
    ADAPTIVE,
    /**
     * All, in every group that they use. It lowers a hot resource's p99, but doubles the median of
     * single-group decisions. Use it for a coordinator that mostly bids for hot resources
     * (journal/fallback-candidates.md).
     */
    ALL
  }

  public ClientOptions {
    if (timeout.isNegative() || timeout.isZero() || maxDecisionCount < 1 || maxRequestCount < 1) {
      throw new IllegalArgumentException(
          "timeout=%s, maxDecisionCount=%d and maxRequestCount=%d must be positive"
              .formatted(timeout, maxDecisionCount, maxRequestCount));
    }
  }

  public ClientOptions withTimeout(Duration value) {
    return new ClientOptions(
        value,
        maxDecisionCount,
        maxRequestCount,
        isSpeculationEnabled,
        fallbackPolicy,
        evidenceListener,
        certificateFormat);
  }

  public ClientOptions withMaxDecisionCount(int value) {
    return new ClientOptions(
        timeout,
        value,
        maxRequestCount,
        isSpeculationEnabled,
        fallbackPolicy,
        evidenceListener,
        certificateFormat);
  }

  public ClientOptions withMaxRequestCount(int value) {
    return new ClientOptions(
        timeout,
        maxDecisionCount,
        value,
        isSpeculationEnabled,
        fallbackPolicy,
        evidenceListener,
        certificateFormat);
  }

  public ClientOptions withSpeculationEnabled(boolean value) {
    return new ClientOptions(
        timeout,
        maxDecisionCount,
        maxRequestCount,
        value,
        fallbackPolicy,
        evidenceListener,
        certificateFormat);
  }

  public ClientOptions withFallbackPolicy(FallbackPolicy value) {
    return new ClientOptions(
        timeout,
        maxDecisionCount,
        maxRequestCount,
        isSpeculationEnabled,
        value,
        evidenceListener,
        certificateFormat);
  }

  public ClientOptions withEvidenceListener(Consumer<Evidence> value) {
    return new ClientOptions(
        timeout,
        maxDecisionCount,
        maxRequestCount,
        isSpeculationEnabled,
        fallbackPolicy,
        value,
        certificateFormat);
  }

  public ClientOptions withCertificateFormat(CertificateFormat value) {
    return new ClientOptions(
        timeout,
        maxDecisionCount,
        maxRequestCount,
        isSpeculationEnabled,
        fallbackPolicy,
        evidenceListener,
        value);
  }
}
