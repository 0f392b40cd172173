package dev.fenceline.testkit.simulation;

import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.Decision;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.Outcome;
import dev.fenceline.testkit.workload.DecisionSource;
import dev.fenceline.testkit.workload.PlannedDecision;
import dev.fenceline.testkit.workload.ProfileOptions;
import dev.fenceline.testkit.workload.ProfileWorkload;

/** Plays a profile's decisions in a simulated cluster, and counts how they end. */
final class ProfileLoad {
  int certifiedCount;
  int refusedCount;

  /** The admitted decisions whose commit has ended without a certificate. */
  int failedCount;

  private final SimulatedCluster cluster;

  ProfileLoad(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  void scheduleDecisions(ProfileOptions profile, String runName) {
    DecisionSource source =
        new ProfileWorkload(cluster.getConfig(), profile, runName).openAllSources(0);
    for (PlannedDecision next = source.readDecision(); next != null; next = source.readDecision()) {
      PlannedDecision plan = next;
      cluster.getQueue().schedule(plan.launchNanos(), () -> launchDecision(plan));
    }
  }

  private void launchDecision(PlannedDecision plan) {
    FencelineClient client = cluster.getCoordinator(plan.coordinator()).getClient();
    try {
      Decision decision =
          client.launch(client.createDecisionId(plan.home(), plan.name()), plan.branches());
      cluster.getQueue().schedule(plan.thinkNanos(), () -> commitDecision(decision));
    } catch (FencelineException refusal) {
      if (refusal.getCode() != FencelineException.Code.RESOURCE_EXHAUSTED) {
        throw refusal;
      }
      refusedCount++;
    }
  }

  private void commitDecision(Decision decision) {
    var _ =
        decision
            .commit(
                decision.getBranchIds(), ClientOptions.DEFAULTS.timeout(), CertificateFormat.VOTES)
            .whenComplete(
                (outcome, _) -> {
                  if (outcome instanceof Outcome.Certified) {
                    certifiedCount++;
                  } else {
                    failedCount++;
                  }
                });
  }
}
