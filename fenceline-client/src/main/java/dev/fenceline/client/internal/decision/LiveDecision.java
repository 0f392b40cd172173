package dev.fenceline.client.internal.decision;

import dev.fenceline.client.CommitTrace;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.DecisionListener;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.internal.call.Listeners;
import dev.fenceline.client.internal.call.Permits;
import dev.fenceline.client.internal.group.ZoneRouter;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.wire.DecisionKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A decision's branches and launches, on the client's thread. */
final class LiveDecision {
  final DecisionId id;
  final DecisionKey key;
  final ZoneRouter router;
  final boolean isSpeculationEnabled;
  int homeGroup;

  /** The map under which the home was routed. A branch can have another version. */
  private ShardMap shardMap;

  /** Set if a move has made a part too large, or a branch span too many groups. */
  @Nullable FencelineException routingFailure;

  /** Whether every branch is known to be routed by {@link #shardMap}. */
  private boolean areBranchesRouted = true;

  private boolean isPaused;
  int expiredAttemptCount;
  int exceededWindowCount;

  /** For a compensation, the origins of the leases that it releases or restores, in order. */
  List<Coordinator.LeaseOrigin> leaseOrigins = List.of();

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
      ShardMap shardMap,
      int homeGroup,
      DecisionListener listener,
      boolean isSpeculationEnabled) {
    this.launchers = launchers;
    this.id = id;
    this.key = key;
    this.router = launchers.router;
    this.shardMap = shardMap;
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
    noteRouting(added);
    if (permits != null && isSpeculationEnabled) {
      int firstNew = launches.size();
      createLaunches(added);
      for (PartLaunch launch : launches.subList(firstNew, launches.size())) {
        launch.requestRun(false);
      }
    }
  }

  private void noteRouting(List<EncodedBranch> added) {
    for (EncodedBranch branch : added) {
      areBranchesRouted &= branch.routingVersion == shardMap.getVersion();
    }
  }

  List<Long> listLeaseOrigins(int group) {
    return leaseOrigins.isEmpty()
        ? List.of()
        : leaseOrigins.stream()
            .filter(lease -> shardMap.getGroup(lease.resource()) == group)
            .map(Coordinator.LeaseOrigin::origin)
            .toList();
  }

  boolean isPaused() {
    return isPaused;
  }

  /** Holds back launches and attempts until the move that has refused one has progressed. */
  void pauseForMove() {
    if (!isPaused) {
      isPaused = true;
      router.awaitRouting(
          shardMap.getVersion(),
          () -> {
            isPaused = false;
            followMove();
          });
    }
  }

  /** Launches again what a move has refused or routed elsewhere, and resumes the calls. */
  void followMove() {
    if (hasLaunches()) {
      if (updateRouting()) {
        launches.stream()
            .filter(launch -> ZoneRouter.isMoveFailure(launch.failure))
            .forEach(launch -> launch.requestRun(isAwaited()));
      }
      notifyCalls();
    }
  }

  /**
   * Routes the home and the branches by the current map, and returns whether an attempt may start.
   * The results of a running attempt name its parts, so they change only between attempts.
   */
  boolean updateRouting() {
    ShardMap current = router.getShardMap();
    if (isPaused || routingFailure != null) {
      return false;
    }
    if (areBranchesRouted && current.getVersion() == shardMap.getVersion()) {
      return true;
    }
    if (commits.stream().anyMatch(CommitCall::isAttempting)) {
      return false;
    }
    Set<EncodedBranch> all = new LinkedHashSet<>(branches);
    commits.forEach(commit -> all.addAll(commit.getBranches()));
    Map<EncodedBranch, EncodedBranch> moved = new LinkedHashMap<>();
    try {
      all.stream()
          .filter(branch -> !branch.isRoutedBy(current))
          .forEach(
              branch ->
                  moved.put(branch, EncodedBranch.splitEffects(key, branch.getEffects(), current)));
      int currentHome = current.getGroup(key.getHome());
      all.forEach(branch -> moved.getOrDefault(branch, branch).checkSpan(currentHome));
    } catch (IllegalArgumentException exception) {
      routingFailure =
          new FencelineException(
              FencelineException.Code.INVALID_ARGUMENT,
              "after a zone move, " + exception.getMessage());
      return false;
    }
    all.forEach(branch -> branch.routingVersion = current.getVersion());
    shardMap = current;
    areBranchesRouted = true;
    int earlierHome = homeGroup;
    homeGroup = current.getGroup(key.getHome());
    if (homeGroup != earlierHome || !moved.isEmpty()) {
      relaunchBranches(all, moved);
    }
    return true;
  }

  private void relaunchBranches(Set<EncodedBranch> all, Map<EncodedBranch, EncodedBranch> moved) {
    List<EncodedBranch> launched =
        all.stream().filter(branch -> branch.parts.get(0).launch != null).toList();
    for (PartLaunch launch : launches) {
      // The withdrawal of an unchanged branch could overtake its new launch.
      launch.branches.stream()
          .filter(moved::containsKey)
          .forEach(branch -> launch.launcher.withdrawPart(launch, branch));
      launch.launcher.endLaunch(launch, false);
    }
    launches.clear();
    moved.forEach(EncodedBranch::replaceParts);
    homeLaunch = findOrCreateLaunch(homeGroup, 0);
    attachLaunches(launched, 0);
    launches.forEach(launch -> launch.requestRun(isAwaited()));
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
    noteRouting(ranking);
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
    if (ZoneRouter.isMoveFailure(launch.failure)) {
      pauseForMove();
    }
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
    attachLaunches(launched, firstNew);
  }

  private void attachLaunches(List<EncodedBranch> launched, int firstNew) {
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
