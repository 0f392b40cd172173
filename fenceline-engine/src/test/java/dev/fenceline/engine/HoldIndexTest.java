package dev.fenceline.engine;

import static dev.fenceline.engine.TestCluster.acquireLease;
import static dev.fenceline.engine.TestCluster.releaseLease;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.engine.resource.Holds;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.CandidateVote;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HoldIndexTest {
  private static final String BERTH = "T01/z1/berth";

  /** The checksums come from release 0.1.0, which compared each part with every hold. */
  @ParameterizedTest
  @CsvSource({"1, 3890207774", "6, 990594511"})
  void votesAsAScanOfAllHoldsDoes(long seed, long expectedChecksum) {
    CRC32 checksum = new CRC32();
    new HoldWorkload(seed)
        .runAttempts(1000)
        .forEach(vote -> checksum.update(clearVersion4Fields(vote).toByteArray()));
    assertThat(checksum.getValue()).isEqualTo(expectedChecksum);
  }

  private static CandidateVote clearVersion4Fields(CandidateVote vote) {
    CandidateVote.Builder earlier = vote.toBuilder().clearLastLeaseEnd();
    if (vote.hasFailure()) {
      earlier.getFailureBuilder().clearConflictingLease();
    }
    return earlier.build();
  }

  @ParameterizedTest
  @ValueSource(strings = {"insertion", "cancellation", "replacement"})
  void splitsAKnownRunAtALeaseThatNoHoldReleases(String change) {
    TestCluster cluster = new TestCluster();
    int leaseCount = 2 * Holds.MAX_SCANNED_EFFECTS;
    long middle = leaseCount;
    for (long start = 0; start < 2 * middle; start += 2) {
      cluster.commitRemotely(acquireLease(BERTH, start, start + 1));
      if (start != middle) {
        cluster.reserveAttempt(1, cluster.createAttempt(releaseLease(BERTH, start)));
      }
    }
    Attempt replacement =
        cluster.createAttempt(releaseLease(BERTH, middle), acquireLease(BERTH, middle, middle + 1));
    TestGroup.Reply vote = cluster.reserveAttempt(1, replacement);
    Effect acquire = acquireLease(BERTH, 0, 2 * middle);
    Attempt blocked = cluster.createAttempt(acquire);
    assertThat(cluster.reserveAttempt(1, blocked).listStatuses())
        .containsExactly(CandidateStatus.BLOCKED);
    cluster.finalizeVerdict(1, cluster.abortDecision(blocked.getDecision()));

    switch (change) {
      case "insertion" -> cluster.commitRemotely(acquireLease(BERTH, middle + 3, middle + 4));
      case "cancellation" -> cluster.cancelAttempt(replacement);
      default -> cluster.finalizeVerdict(1, cluster.commitAttempt(replacement, vote));
    }
    assertThat(cluster.reserveAttempt(1, cluster.createAttempt(acquire)).listStatuses())
        .containsExactly(CandidateStatus.INFEASIBLE);
  }

  @Test
  void endsARunOfReleasedLeasesAtTheDecisionsOwnRelease() {
    TestCluster cluster = new TestCluster();
    int leaseCount = 2 * Holds.MAX_SCANNED_EFFECTS;
    List<Attempt> releases = new ArrayList<>();
    for (int start = 0; start < leaseCount; start++) {
      cluster.commitRemotely(acquireLease(BERTH, start, start + 1));
      releases.add(cluster.createAttempt(releaseLease(BERTH, start)));
      cluster.reserveAttempt(1, releases.getLast());
    }
    Effect acquire = acquireLease(BERTH, 0, leaseCount);
    assertThat(cluster.reserveAttempt(1, cluster.createAttempt(acquire)).listStatuses())
        .containsExactly(CandidateStatus.BLOCKED);
    Attempt rival =
        cluster.createAttempt(
            releases.get(leaseCount / 2).getDecision(), List.of(List.of(acquire)));
    assertThat(cluster.reserveAttempt(1, rival).listStatuses())
        .containsExactly(CandidateStatus.INFEASIBLE);
  }
}
