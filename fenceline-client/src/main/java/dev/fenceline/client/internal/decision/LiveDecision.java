package dev.fenceline.client.internal.decision;

import dev.fenceline.client.CommitTrace;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.DecisionListener;
import dev.fenceline.client.internal.call.Listeners;
import dev.fenceline.client.internal.call.Permits;
import dev.fenceline.protocol.wire.DecisionKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A decision's branches and launches, on the client's thread. */
final class LiveDecision {
  final DecisionId id;
  final DecisionKey key;
  final int homeGroup;
  final boolean isSpeculationEnabled;
  int expiredAttemptCount;
  int exceededWindowCount;

  /** For a compensation, the origins of the leases that it releases or restores, by group. */
  Map<Integer, List<Long>> leaseOrigins = Map.of();

  /** For a compensation, the retention date of an original that outlasts its own date, or 0. */
  long retentionDate;

  /** Set if the date is implicit and the outcome is recorded on another. Any thread may read it. */
  volatile @Nullable DecisionKey decidedKey;

  final ExpiryCorrections expiryCorrections = new ExpiryCorrections();

  private final Launchers launchers;
  private final DecisionListener listener;
  private final List<EncodedBranch> branches = new ArrayList<>();
  private final List<PartLaunch> launches = new ArrayList<>(4);
  private final List<CommitCall> commits = new ArrayList<>(1);
  private final List<SpeculationCall> speculationCalls = new ArrayList<>(0);
  private @Nullable PartLaunch homeLaunch;

  /** Where the permit for the speculation phase returns, while the decision holds one. */
  private @Nullable Permits permits;

  LiveDecision(
      Launchers launchers,
      DecisionId id,
      DecisionKey key,
      int homeGroup,
      DecisionListener listener,
      boolean isSpeculationEnabled) {
    this.launchers = launchers;
    this.id = id;
    this.key = key;
    this.homeGroup = homeGroup;
    this.listener = listener;
    this.isSpeculationEnabled = isSpeculationEnabled;
  }

  /** Starts the speculation phase, which lasts until a commit starts or the decision closes. */
  void open(List<EncodedBranch> initialBranches, Permits owner) {
    permits = owner;
    addBranches(initialBranches);
  }

  void addBranches(List<EncodedBranch> added) {
    branches.addAll(added);
    if (permits != null && isSpeculationEnabled) {
      int firstNew = launches.size();
      createLaunches(added);
      for (PartLaunch launch : launches.subList(firstNew, launches.size())) {
        launch.requestRun(false);
      }
    }
  }

  void withdrawBranch(EncodedBranch branch) {
    branches.remove(branch);
    if (!commits.isEmpty()) {
      return;
    }
    for (EncodedBranch.Part part : branch.parts) {
      PartLaunch launch = part.launch;
      if (launch != null && launch.branches.remove(branch)) {
        launch.launcher.withdrawPart(launch, branch);
        if (launch.branches.isEmpty() && !launch.equals(homeLaunch)) {
          launch.launcher.endLaunch(launch, false);
          launches.remove(launch);
        }
      }
    }
    notifyCalls();
  }

  List<EncodedBranch> getBranches() {
    return branches;
  }

  List<PartLaunch> getLaunches() {
    return launches;
  }

  /** Returns a launch in the home group, whether or not a branch has a part there. */
  PartLaunch getHomeLaunch() {
    return Objects.requireNonNull(homeLaunch);
  }

  boolean isSpeculating() {
    return permits != null;
  }

  /** Returns whether a commit is waiting for the launches. */
  boolean isAwaited() {
    return !commits.isEmpty();
  }

  List<CommitCall> getCommits() {
    return commits;
  }

  /** Ends the speculation phase, and sends every launch of {@code ranking} that is not running. */
  void addCommit(CommitCall commit, List<EncodedBranch> ranking) {
    commits.add(commit);
    releasePermit();
    createLaunches(ranking);
    for (PartLaunch launch : launches) {
      if (!launch.isAcknowledged()) {
        launch.requestRun(true);
      }
    }
  }

  void removeCommit(CommitCall commit) {
    commits.remove(commit);
    close(true);
  }

  void addSpeculationCall(SpeculationCall call) {
    speculationCalls.add(call);
    for (PartLaunch launch : launches) {
      if (!launch.isAcknowledged() && launch.state != PartLaunch.State.QUEUED) {
        launch.requestRun(false);
      }
    }
  }

  void removeSpeculationCall(SpeculationCall call) {
    speculationCalls.remove(call);
  }

  boolean hasLaunches() {
    return homeLaunch != null;
  }

  /** Ends the speculation phase. The launches end too, unless a commit still uses them. */
  void close(boolean isWithdrawn) {
    releasePermit();
    if (!commits.isEmpty() || homeLaunch == null) {
      return;
    }
    for (PartLaunch launch : launches) {
      launch.launcher.endLaunch(launch, isWithdrawn);
    }
    launches.clear();
    homeLaunch = null;
    launchers.removeDecision(this);
    notifyCalls();
  }

  void onRunFinished(PartLaunch launch, long previousEpoch) {
    DecisionListener.RerunCause cause = launch.rerunCause;
    if (cause != null && launch.failure == null) {
      launch.rerunCause = null;
      reportRerun(launch, cause, previousEpoch);
    }
    notifyCalls();
  }

  void reportTrace(CommitTrace trace) {
    Listeners.notifyListener(() -> listener.onCommitTraced(trace));
  }

  private void notifyCalls() {
    if (!speculationCalls.isEmpty()) {
      List.copyOf(speculationCalls).forEach(SpeculationCall::checkLaunches);
    }
    if (!commits.isEmpty()) {
      List.copyOf(commits).forEach(CommitCall::startAttemptIfReady);
    }
  }

  /** Gives each part that has no launch a new one, shared by the parts in one group. */
  private void createLaunches(List<EncodedBranch> launched) {
    int firstNew = launches.size();
    if (homeLaunch == null) {
      homeLaunch = findOrCreateLaunch(homeGroup, firstNew);
      launchers.addDecision(this);
    }
    for (EncodedBranch branch : launched) {
      for (EncodedBranch.Part part : branch.parts) {
        if (part.launch == null || part.launch.state == PartLaunch.State.ENDED) {
          part.launch = findOrCreateLaunch(part.group, firstNew);
          part.launch.branches.add(branch);
        }
      }
    }
  }

  private PartLaunch findOrCreateLaunch(int group, int firstIndex) {
    for (int index = firstIndex; index < launches.size(); index++) {
      if (launches.get(index).launcher.session.group == group) {
        return launches.get(index);
      }
    }
    PartLaunch launch = new PartLaunch(this, launchers.getLauncher(group));
    launches.add(launch);
    return launch;
  }

  private void reportRerun(
      PartLaunch launch, DecisionListener.RerunCause cause, long previousEpoch) {
    if (listener.equals(DecisionListener.NONE) || launch.branches.isEmpty()) {
      return;
    }
    var rerun =
        new DecisionListener.Rerun(
            id,
            cause,
            launch.launcher.session.group,
            previousEpoch,
            launch.getEpoch(),
            launch.branches.stream().map(EncodedBranch::createSpeculation).toList());
    Listeners.notifyListener(() -> listener.onRerun(rerun));
  }

  private void releasePermit() {
    if (permits != null) {
      permits.release(Permits.NO_GROUP);
      permits = null;
    }
  }
}
