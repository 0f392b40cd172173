package dev.fenceline.client.internal.decision;

import dev.fenceline.client.Branch;
import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.Decision;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.DecisionListener;
import dev.fenceline.client.Infeasibility;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.ResourceState;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.client.internal.call.CallDeadline;
import dev.fenceline.client.internal.call.Dispatcher;
import dev.fenceline.client.internal.call.Permits;
import dev.fenceline.client.internal.call.Ticker;
import dev.fenceline.client.internal.group.GroupSessions;
import dev.fenceline.client.internal.group.ZoneRouter;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.OutcomeAnswer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Validates, admits and starts a client's decisions. Any thread may call it, except where noted.
 */
public final class Coordinator {
  /**
   * What this client knows of one of its live decisions.
   *
   * @param commitWaits what each running commit is waiting for
   */
  public record Progress(Set<Integer> groups, boolean isSpeculating, List<String> commitWaits) {}

  /** Identifies the lease or window that one effect of a compensation releases or restores. */
  public record LeaseOrigin(String resource, long origin) {}

  private final ClientOptions options;
  private final Membership membership;
  private final Dispatcher dispatcher;
  private final GroupSessions sessions;
  private final BranchEncoder encoder;
  private final Launchers launchers;
  private final Attempts attempts;
  private final Verdicts verdicts;
  private final ReleaseCheck releaseCheck;
  private final ConflictReader conflictReader;
  private final Permits decisionPermits;

  public Coordinator(
      Environment environment,
      ClientOptions options,
      Ticker ticker,
      Dispatcher dispatcher,
      GroupSessions sessions,
      ZoneRouter router,
      BranchEncoder encoder,
      BiFunction<String, TimeWindow, CompletableFuture<ResourceState>> resourceReader,
      Function<DecisionId, CompletableFuture<OutcomeAnswer>> outcomeReader) {
    this.releaseCheck = new ReleaseCheck(resourceReader);
    this.conflictReader = new ConflictReader(resourceReader);
    this.options = options;
    this.membership = environment.membership();
    this.dispatcher = dispatcher;
    this.sessions = sessions;
    this.encoder = encoder;
    this.launchers = new Launchers(environment, ticker, sessions, router);
    this.attempts = new Attempts(environment, sessions, options.fallbackPolicy());
    this.verdicts = new Verdicts(environment, dispatcher, sessions, router, outcomeReader);
    this.decisionPermits = new Permits("maxDecisionCount", options.maxDecisionCount());
  }

  public Decision launchDecision(DecisionId id, List<Branch> branches, DecisionListener listener) {
    LiveDecision decision = createDecision(id, listener);
    List<EncodedBranch> encoded = encodeBranches(decision, branches, /* isCommit= */ false);
    dispatcher.execute(
        decisionPermits, Permits.NO_GROUP, () -> decision.open(encoded, decisionPermits));
    return new DecisionHandle(this, dispatcher, encoder, decision, encoded);
  }

  public CompletableFuture<Outcome> commitDecision(
      DecisionId id,
      List<Branch> branches,
      Duration timeout,
      CertificateFormat format,
      DecisionListener listener) {
    LiveDecision decision = createDecision(id, listener);
    return startCommit(
        decision, id, encodeBranches(decision, branches, /* isCommit= */ true), timeout, format);
  }

  /**
   * Commits a compensation, which can have more effects than a {@code Branch}. If they are
   * infeasible, it fails with an {@link InfeasibleException}.
   */
  public CompletableFuture<Outcome> commitCompensation(
      DecisionId id,
      List<Effect> effects,
      List<LeaseOrigin> leaseOrigins,
      long retentionDate,
      CallDeadline deadline) {
    DecisionKey key = id.toKey();
    ShardMap shardMap = launchers.router.getShardMap();
    var decision =
        new LiveDecision(
            launchers,
            id,
            key,
            shardMap,
            encoder.routeRead(id.home(), shardMap),
            DecisionListener.NONE,
            /* isSpeculationEnabled= */ false);
    decision.leaseOrigins = leaseOrigins;
    decision.retentionDate = retentionDate;
    dispatcher.admitCall();
    sessions.admitCall(decision.homeGroup);
    return dispatcher.startStep(
        deadline,
        createCommit(
            decision,
            id,
            List.of(EncodedBranch.splitEffects(key, effects, shardMap)),
            CertificateFormat.VERDICT));
  }

  /** Adds the conflict that a failure of {@code branch} in the decision {@code id} may lack. */
  public static CompletableFuture<Infeasibility> addConflict(
      DecisionId id,
      Infeasibility failure,
      List<Effect> branch,
      BiFunction<String, TimeWindow, CompletableFuture<ResourceState>> resourceReader) {
    return ConflictReader.isHidden(id, failure)
        ? new ConflictReader(resourceReader).addConflict(failure, branch)
        : CompletableFuture.completedFuture(failure);
  }

  public ShardMap getShardMap() {
    return launchers.router.getShardMap();
  }

  public int getHomeGroup(DecisionId id) {
    return encoder.routeRead(id.home());
  }

  public CompletableFuture<Outcome> abortDecision(DecisionId id) {
    return verdicts.abortDecision(id);
  }

  /** Gets the certified outcome of an explicit {@code id} that is known to have one. */
  public CompletableFuture<Outcome> lookUpOutcome(DecisionId id, CallDeadline deadline) {
    return verdicts.lookUpOutcome(id, deadline);
  }

  /** Only the client's thread may call this. */
  public List<Progress> listProgress(DecisionId id) {
    return launchers.listDecisions().stream()
        .filter(decision -> isSameDecision(id, decision.id.toKey()))
        .map(Coordinator::describeProgress)
        .toList();
  }

  /**
   * Returns whether {@code other} is the key of {@code id}, on any date if that of {@code id} is
   * implicit.
   */
  public static boolean isSameDecision(DecisionId id, DecisionKey other) {
    return other.getName().equals(id.name())
        && other.getHome().equals(id.home())
        && other.getIsCompensation() == id.isCompensation()
        && (id.isDateImplicit() || other.getDate() == id.date());
  }

  /** Withdraws every live decision. Only the client's thread may call this. */
  public void closeDecisions() {
    launchers.closeDecisions();
  }

  public CertificateFormat getDefaultFormat() {
    return Objects.requireNonNullElse(
        options.certificateFormat(),
        CertificateFormat.getDefault(membership.getConfig().getProtocolVersion().getNumber()));
  }

  Duration getDefaultTimeout() {
    return options.timeout();
  }

  CompletableFuture<Outcome> startCommit(
      LiveDecision decision,
      DecisionId id,
      List<EncodedBranch> ranking,
      Duration timeout,
      CertificateFormat format) {
    return dispatcher.startCall(createCommit(decision, id, ranking, format), timeout);
  }

  private CommitCall createCommit(
      LiveDecision decision, DecisionId id, List<EncodedBranch> ranking, CertificateFormat format) {
    return new CommitCall(
        attempts, verdicts, releaseCheck, conflictReader, decision, id, ranking, format);
  }

  private static Progress describeProgress(LiveDecision decision) {
    Set<Integer> groups = new TreeSet<>();
    decision.getBranches().forEach(branch -> branch.parts.forEach(part -> groups.add(part.group)));
    // A commit that launches its own branches does not add them to the decision.
    decision.getLaunches().forEach(launch -> groups.add(launch.launcher.session.group));
    return new Progress(
        groups,
        decision.isSpeculating(),
        decision.getCommits().stream().map(CommitCall::describeWait).toList());
  }

  private LiveDecision createDecision(DecisionId id, DecisionListener listener) {
    if (id.isCompensation()) {
      throw new IllegalArgumentException(
          "id.isCompensation=true; only compensate commits under such an id");
    }
    DecisionKey key = id.toKey();
    ShardMap shardMap = launchers.router.getShardMap();
    return new LiveDecision(
        launchers,
        id,
        key,
        shardMap,
        encoder.routeDecision(key, shardMap),
        listener,
        options.isSpeculationEnabled());
  }

  private List<EncodedBranch> encodeBranches(
      LiveDecision decision, List<Branch> branches, boolean isCommit) {
    DecisionHandle.checkBranchCount(branches.size());
    dispatcher.admitCall();
    sessions.admitCall(decision.homeGroup);
    List<EncodedBranch> encoded = new ArrayList<>(branches.size());
    for (Branch branch : branches) {
      encoded.add(
          isCommit
              ? encoder.encodeForCommit(decision.key, decision.homeGroup, branch)
              : encoder.encodeBranch(decision.key, decision.homeGroup, branch));
    }
    // A lower rank is rarely needed, so its groups must not spread their outage to the decision.
    for (EncodedBranch.Part part : encoded.get(0).parts) {
      if (part.group != decision.homeGroup) {
        sessions.admitCall(part.group);
      }
    }
    return encoded;
  }
}
