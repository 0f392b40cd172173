package dev.fenceline.testkit.bench;

import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.testkit.workload.PlannedDecision;
import dev.fenceline.testkit.workload.ProfileOptions;
import dev.fenceline.testkit.workload.ProfileWorkload;
import dev.fenceline.testkit.workload.TraceWorkload;
import dev.fenceline.testkit.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What every process of one run has in common, and all that the serial reference needs.
 *
 * @param profile null if the run replays {@code traceFile}
 * @param warmupSeconds decisions that are launched earlier count only in the timeline
 */
public record RunDescription(
    String runId,
    @Nullable ProfileOptions profile,
    @Nullable String traceFile,
    double warmupSeconds) {

  public RunDescription {
    if (!runId.matches("[A-Za-z0-9_.]{1,32}")) {
      throw new IllegalArgumentException(
          "run id " + Names.quote(runId) + " must be 1 to 32 letters, digits, dots or underscores");
    }
    if (!(warmupSeconds >= 0) || (profile != null && warmupSeconds >= profile.seconds())) {
      throw new IllegalArgumentException(
          "warm-up seconds=" + warmupSeconds + " must be at least 0 and less than the duration");
    }
  }

  public static String createRunId() {
    return Long.toString(new SecureRandom().nextLong(1L << 37, 1L << 41), 36);
  }

  /** Reads and validates the trace, or prepares the profile. */
  public Workload createWorkload(ClusterConfig config) throws IOException {
    return profile == null
        ? new TraceWorkload(Path.of(Objects.requireNonNull(traceFile)), config, runId)
        : new ProfileWorkload(config, profile, runId);
  }

  boolean isMeasured(PlannedDecision decision) {
    return (double) decision.firstLaunchNanos() >= warmupSeconds * 1e9;
  }
}
