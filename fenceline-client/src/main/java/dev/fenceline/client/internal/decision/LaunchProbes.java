package dev.fenceline.client.internal.decision;

import dev.fenceline.client.CertificateFormat;
import java.util.List;

/** Renews a commit's launches to learn whether their groups have disk space and a quorum. */
final class LaunchProbes {
  private final LiveDecision decision;
  private boolean areStalledGroupsProbed;
  private boolean isDiskProbed;

  LaunchProbes(LiveDecision decision) {
    this.decision = decision;
  }

  void onAttemptStarted() {
    areStalledGroupsProbed = false;
  }

  /** Lists the launches in the groups that must order an attempt's release, but would refuse it. */
  List<PartLaunch> listExhaustedLaunches(CandidateSelector selection, CertificateFormat format) {
    if (decision.getHomeLaunch().isDiskShareExhausted) {
      return List.of(decision.getHomeLaunch());
    }
    if (format != CertificateFormat.VOTES) {
      return List.of();
    }
    return selection.getCandidates().stream()
        .flatMap(candidate -> candidate.parts.stream())
        .map(EncodedBranch.Part::getLaunch)
        .filter(launch -> launch.isDiskShareExhausted)
        .toList();
  }

  /**
   * Renews {@code exhausted} once, so that no stale answer ends the call. Returns whether it did.
   */
  boolean probeDisks(List<PartLaunch> exhausted) {
    if (isDiskProbed) {
      return false;
    }
    isDiskProbed = true;
    exhausted.forEach(PartLaunch::renewRun);
    return true;
  }

  /**
   * Renews the launches in groups that seem to have no quorum, once for each attempt, and returns
   * whether it did. The attempt would otherwise strand reservations in its other groups.
   */
  boolean probeStalledGroups(CandidateSelector selection) {
    if (areStalledGroupsProbed || selection.getGroups().cardinality() == 1) {
      return false;
    }
    probeIfStalled(decision.getHomeLaunch());
    for (EncodedBranch candidate : selection.getCandidates()) {
      candidate.parts.forEach(part -> probeIfStalled(part.getLaunch()));
    }
    return areStalledGroupsProbed;
  }

  private void probeIfStalled(PartLaunch launch) {
    if (launch.launcher.session.health.isQuorumInDoubt()) {
      launch.renewRun();
      areStalledGroupsProbed = true;
    }
  }

  /**
   * Makes the next attempt wait for new acknowledgements. They carry each group's clock, and keep
   * the call from reserving resources again while one of its groups has no quorum.
   */
  void renewLaunches(AttemptRun ended) {
    decision.getHomeLaunch().renewRun();
    for (EncodedBranch candidate : ended.plan.candidates()) {
      candidate.parts.forEach(part -> part.getLaunch().renewRun());
    }
  }
}
