package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.protocol.wire.CertifiedResults;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When the home, group 0, sends its verdicts to group 1, and under which signatures. */
final class SharedProofScenarioTest {
  private final Scenario scenario = new Scenario(ClusterPlan.createDefault(2));
  private final SimulatedCluster cluster = scenario.cluster;
  private final List<CertifiedResults> sentResults = new ArrayList<>();
  private int resolveBatchCount;

  @BeforeEach
  void recordFrames() {
    cluster
        .getNetwork()
        .addFilter(
            (sender, receiver, frame) -> {
              if (sender.isReplicaOf(0) && frame.hasCertifiedResults()) {
                sentResults.add(frame.getCertifiedResults());
              } else if (sender.isReplicaOf(1)
                  && receiver.isReplicaOf(0)
                  && Scenario.listRequests(frame).stream().anyMatch(Request::hasResolve)) {
                resolveBatchCount++;
              }
              return true;
            });
  }

  @Test
  void sendsADerivableVerdictUnderTheSignaturesOfTheNextVote() {
    commitAndApply("first", Scenario.createLease("a", 0, 1));
    commitAndApply("second", createCommands());

    assertThat(sentResults).extracting(CertifiedResults::getVerdictsCount).startsWith(0, 1, 0);
    CommitProof verdictProof = sentResults.get(1).getProof();
    CommitProof voteProof = sentResults.get(2).getProof();
    assertThat(verdictProof.getSignaturesList()).isEqualTo(voteProof.getSignaturesList());
    assertThat(verdictProof.getReceiptsList()).hasSize(2).endsWith(voteProof.getReceipts(0));
    scenario.awaitSettlement();
    assertThat(resolveBatchCount).isZero();
  }

  /**
   * A hot group at 750 decisions a second has one with each of 99 groups at about this interval.
   */
  @Test
  void needsOneProofForEachDecisionAtIntervalsOf150Ms() {
    for (int count = 0; count < 20; count++) {
      var _ = scenario.startParallelCommit("call-" + count, createCommands());
      cluster.runFor(Duration.ofMillis(150));
    }
    scenario.awaitSettlement();
    assertThat(
            sentResults.stream().map(results -> results.getProof().getSignaturesList()).distinct())
        .hasSize(20 + 1);
    assertThat(resolveBatchCount).isZero();
  }

  @Test
  void sendsTheVerdictOfAnIdleHomeBeforeTheParticipantAsksForIt() {
    commitAndApply("only", createCommands());
    assertThat(sentResults).extracting(CertifiedResults::getVerdictsCount).containsExactly(0);

    scenario.awaitSettlement();
    assertThat(sentResults).extracting(CertifiedResults::getVerdictsCount).containsExactly(0, 1);
    assertThat(resolveBatchCount).isZero();
  }

  @Test
  void sendsAVerdictAtOnceIfTheParticipantCannotDeriveIt() {
    scenario.awaitCommit(scenario.startHomeLastCommit("home-last", createCommands()));
    cluster.runFor(Duration.ofMillis(5));
    assertThat(sentResults).extracting(CertifiedResults::getVerdictsCount).containsExactly(1);
  }

  private void commitAndApply(String name, Branch branch) {
    scenario.awaitCommit(scenario.startParallelCommit(name, branch));
    cluster.runUntilClear(
        Duration.ofMillis(40), cluster.getMonitor().getState()::findUnappliedEffect);
    cluster.runFor(Duration.ofMillis(5));
  }

  private static Branch createCommands() {
    return ParallelScenarioTest.createCommands(0, 1);
  }
}
