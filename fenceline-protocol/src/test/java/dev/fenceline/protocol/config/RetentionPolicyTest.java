package dev.fenceline.protocol.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Verdict;
import org.junit.jupiter.api.Test;

final class RetentionPolicyTest {
  private static final long DATE = 86_400;

  private final RetentionPolicy policy = new RetentionPolicy(7 * 86_400, 86_400);

  @Test
  void promisesALateCompensationNoLongerThanItsOriginal() {
    assertThat(computeRetainedUntil(true, DATE + 80_000, 0))
        .isLessThanOrEqualTo(computeRetainedUntil(false, DATE + 10, 0));
    assertThat(computeRetainedUntil(true, DATE + 80_000, 30 * DATE))
        .isEqualTo(computeRetainedUntil(false, DATE + 10, 30 * DATE));
  }

  private long computeRetainedUntil(boolean isCompensation, long commitTime, long lastLeaseEnd) {
    Verdict.Builder verdict = Verdict.newBuilder().setLastLeaseEnd(lastLeaseEnd);
    verdict.getDecisionBuilder().setDate(DATE).setIsCompensation(isCompensation);
    verdict
        .getOutcomeBuilder()
        .setKind(OutcomeKind.COMMITTED)
        .setCommitTimestamp(commitTime * 1_000_000);
    return policy.computeRetainedUntil(verdict.build());
  }
}
