package dev.fenceline.client.internal;

import dev.fenceline.client.Branch;
import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.ClientEndpoint;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.Compensation;
import dev.fenceline.client.Decision;
import dev.fenceline.client.DecisionEffects;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.DecisionListener;
import dev.fenceline.client.DecisionLookup;
import dev.fenceline.client.Explanation;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.FreeWindowPage;
import dev.fenceline.client.HistoryPage;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.ReadSnapshot;
import dev.fenceline.client.ResourceSelection;
import dev.fenceline.client.ResourceState;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.client.internal.call.CallDeadline;
import dev.fenceline.client.internal.call.Dispatcher;
import dev.fenceline.client.internal.call.GroupOutages;
import dev.fenceline.client.internal.call.Listeners;
import dev.fenceline.client.internal.call.Ticker;
import dev.fenceline.client.internal.decision.BranchEncoder;
import dev.fenceline.client.internal.decision.Coordinator;
import dev.fenceline.client.internal.decision.Outcomes;
import dev.fenceline.client.internal.group.GroupSessions;
import dev.fenceline.client.internal.group.ZoneRouter;
import dev.fenceline.client.internal.query.BranchParts;
import dev.fenceline.client.internal.query.Compensator;
import dev.fenceline.client.internal.query.Explainer;
import dev.fenceline.client.internal.query.Operations;
import dev.fenceline.client.internal.query.Queries;
import dev.fenceline.client.internal.query.SnapshotOpener;
import dev.fenceline.client.internal.query.UnfinishedPlans;
import dev.fenceline.protocol.InputRules;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.evidence.Fork;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.OutcomeAnswer;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The implementation of the public API. Create it through {@link FencelineClient} or {@link
 * ClientEndpoint}.
 */
public final class ClientNode implements ClientEndpoint {
  private final Environment environment;
  private final ClientOptions options;
  private final GroupOutages outages;
  private final GroupSessions sessions;
  private final Coordinator coordinator;
  private final Dispatcher dispatcher;
  private final ZoneRouter router;
  private final BranchEncoder encoder;
  private final Operations operations;
  private final UnfinishedPlans unfinishedPlans = new UnfinishedPlans();
  private final Runnable onClose;

  public ClientNode(
      Environment environment, ClientOptions options, Consumer<Fork> onFork, Runnable onClose) {
    var ticker = new Ticker(environment.scheduler());
    this.outages = new GroupOutages(environment);
    this.environment = environment;
    this.options = options;
    this.dispatcher = new Dispatcher(environment.scheduler(), ticker, outages, options);
    Consumer<Fork> reportEvidence =
        fork -> Listeners.notifyListener(() -> options.evidenceListener().accept(fork.evidence()));
    this.sessions = new GroupSessions(environment, ticker, outages, onFork.andThen(reportEvidence));
    this.router = new ZoneRouter(environment, ticker, dispatcher, sessions);
    this.encoder =
        new BranchEncoder(
            environment.membership(), router::getShardMap, environment.keyring().getPrincipal());
    this.coordinator =
        new Coordinator(
            environment,
            options,
            ticker,
            dispatcher,
            sessions,
            router,
            encoder,
            this::readLeases,
            this::readOutcomeAnswer);
    this.operations = new Operations(environment, dispatcher, sessions, router);

    this.onClose = onClose;
  }

  @Override
  public ClusterConfig getConfig() {
    return environment.config();
  }

  @Override
  public DecisionId createDecisionId(String home, String name) {
    long nowSeconds = environment.scheduler().getWallClockMillis() / 1000;
    long granularity = environment.config().getSetting(Setting.DATE_GRANULARITY_SECONDS);
    return new DecisionId(
        home,
        nowSeconds - nowSeconds % granularity,
        name,
        /* isCompensation= */ false,
        /* isDateImplicit= */ true);
  }

  @Override
  public CompletableFuture<Void> connect(Collection<String> terminals) {
    return operations.connectTerminals(terminals);
  }

  @Override
  public Decision launch(DecisionId id, List<Branch> branches, DecisionListener listener) {
    return coordinator.launchDecision(id, branches, listener);
  }

  @Override
  public CompletableFuture<Outcome> commit(DecisionId id, List<Branch> branches) {
    return commit(id, branches, options.timeout());
  }

  @Override
  public CompletableFuture<Outcome> commit(DecisionId id, List<Branch> branches, Duration timeout) {
    return commit(id, branches, timeout, coordinator.getDefaultFormat(), DecisionListener.NONE);
  }

  @Override
  public CompletableFuture<Outcome> commit(
      DecisionId id,
      List<Branch> branches,
      Duration timeout,
      CertificateFormat format,
      DecisionListener listener) {
    return coordinator.commitDecision(id, branches, timeout, format, listener);
  }

  @Override
  public CompletableFuture<Outcome> abort(DecisionId id) {
    DecisionKey key = id.toKey();
    encoder.routeDecision(key);
    InputRules.throwIfPresent(InputRules.describeDecision(key));
    dispatcher.admitCall();
    sessions.admitCall(coordinator.getHomeGroup(id));
    return coordinator.abortDecision(id);
  }

  @Override
  public CompletableFuture<Void> awaitApplied(Outcome.Committed committed) {
    return runQueries(
        queries ->
            queries
                .readParts(committed.decision(), Outcomes.parseOutcome(committed))
                .thenAccept(BranchParts::checkApplied));
  }

  @Override
  public CompletableFuture<Compensation> compensate(DecisionId original) {
    encoder.routeDecision(original.toKey());
    return runQueries(
        queries ->
            new Compensator(coordinator, queries, unfinishedPlans, /* allowsSkips= */ false)
                .compensateDecision(original));
  }

  @Override
  public CompletableFuture<Compensation> compensateRemainder(DecisionId original) {
    encoder.routeDecision(original.toKey());
    if (!getConfig().getProtocolVersion().hasReplanningEffects()) {
      throw FencelineException.createUpgradePending(
          "the compensation of a remainder", ProtocolVersion.V4);
    }
    return runQueries(
        queries ->
            new Compensator(coordinator, queries, unfinishedPlans, /* allowsSkips= */ true)
                .compensateDecision(original));
  }

  @Override
  public CompletableFuture<ResourceState> readResource(
      String resource, TimeWindow window, int leaseLimit) {
    admitRead(resource);
    return runQueries(queries -> queries.readResource(resource, window, leaseLimit));
  }

  @Override
  public CompletableFuture<FreeWindowPage> findFreeWindows(
      String resource, TimeWindow window, Duration minimumLength, int limit) {
    admitRead(resource);
    return runQueries(
        queries ->
            queries.findFreeWindows(resource, window, minimumLength, limit, /* isPaged= */ true));
  }

  @Override
  public CompletableFuture<List<TimeWindow>> findFreeWindows(
      String resource, TimeWindow window, Duration minimumLength) {
    admitRead(resource);
    return runQueries(
        queries ->
            queries
                .findFreeWindows(
                    resource,
                    window,
                    minimumLength,
                    FreeWindowPage.MAX_WINDOWS,
                    /* isPaged= */ false)
                .thenApply(Queries::requireAllGaps));
  }

  @Override
  public CompletableFuture<ReadSnapshot> openReadSnapshot(ResourceSelection selection) {
    return dispatcher
        .createDeadline()
        .runSteps(deadline -> createOpener(deadline).openSnapshot(selection));
  }

  @Override
  public ReadSnapshot resumeReadSnapshot(ResourceSelection selection, String pageToken) {
    return createOpener(dispatcher.createDeadline()).resumeSnapshot(selection, pageToken);
  }

  @Override
  public CompletableFuture<HistoryPage> readHistory(String resource, long fromVersion, int limit) {
    admitRead(resource);
    return runQueries(queries -> queries.readHistory(resource, fromVersion, limit));
  }

  @Override
  public CompletableFuture<DecisionLookup> lookUpDecision(DecisionId id) {
    admitRead(id.home());
    return runQueries(queries -> queries.lookUpDecision(id));
  }

  @Override
  public CompletableFuture<DecisionEffects> lookUpEffects(DecisionId id) {
    admitRead(id.home());
    return runQueries(queries -> queries.lookUpDecision(id).thenCompose(queries::readEffects));
  }

  @Override
  public CompletableFuture<Explanation> explainDecision(DecisionId id) {
    return dispatcher
        .createDeadline(Explainer.computeLookupTimeout(options.timeout()))
        .runSteps(
            deadline ->
                new Explainer(
                        getConfig(),
                        router.getShardMap(),
                        dispatcher,
                        coordinator,
                        createQueries(deadline),
                        operations)
                    .explainDecision(id));
  }

  @Override
  public Operations getOperations() {
    return operations;
  }

  @Override
  public void close() {
    if (dispatcher.close(
        () -> {
          coordinator.closeDecisions();
          sessions.closeSessions();
        })) {
      onClose.run();
    }
  }

  /** Throws if the client would refuse a new decision or read in any group. */
  public void checkCapacity() {
    dispatcher.admitCall();
  }

  /** Counts the groups in which failed connections leave this client without a quorum. */
  public int countUnreachableGroups() {
    return outages.countGroups();
  }

  void onKeyRetired(RuntimeException cause) {
    dispatcher.onKeyRetired(cause);
  }

  @Override
  public void onConnected(Connection connection) {
    sessions.onConnected(connection);
  }

  @Override
  public void onFrame(Connection connection, Frame frame) {
    sessions.onFrame(connection, frame);
  }

  @Override
  public void onDisconnected(Connection connection) {
    sessions.onDisconnected(connection);
  }

  /** Gives all steps of {@code call} one timeout, and ends them if its future is cancelled. */
  private <T> CompletableFuture<T> runQueries(Function<Queries, CompletableFuture<T>> call) {
    return dispatcher.createDeadline().runSteps(deadline -> call.apply(createQueries(deadline)));
  }

  private Queries createQueries(CallDeadline deadline) {
    return new Queries(coordinator, router, encoder, operations, deadline);
  }

  private SnapshotOpener createOpener(CallDeadline deadline) {
    return new SnapshotOpener(environment, dispatcher, sessions, router, encoder, deadline);
  }

  private CompletableFuture<OutcomeAnswer> readOutcomeAnswer(DecisionId id) {
    return runQueries(queries -> queries.readOutcomeAnswer(id));
  }

  /** Reads more leases than the earlier effects of a branch can release. */
  private CompletableFuture<ResourceState> readLeases(String resource, TimeWindow window) {
    return runQueries(
        queries -> queries.readResource(resource, window, Limits.MAX_EFFECTS_PER_BRANCH));
  }

  /**
   * Reads share the allowance of an overloaded group, which they would otherwise keep overloaded.
   */
  private void admitRead(String zoneOrResource) {
    dispatcher.admitCall();
    sessions.admitRead(encoder.routeRead(zoneOrResource));
  }
}
