package dev.fenceline.client.internal.decision;

import dev.fenceline.client.Branch;
import dev.fenceline.client.ClientEndpoint;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.ClusterOperations;
import dev.fenceline.client.Compensation;
import dev.fenceline.client.Decision;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.DecisionListener;
import dev.fenceline.client.Explanation;
import dev.fenceline.client.FreeWindowPage;
import dev.fenceline.client.HistoryPage;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.ResourceState;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.protocol.InputRules;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.evidence.Fork;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.Frame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The implementation of the public API. Create it through {@link FencelineClient} or {@link
 * ClientEndpoint}.
 */
public final class ClientNode implements ClientEndpoint {
  private final ClientContext context;
  private final Dispatcher dispatcher;
  private final BranchEncoder encoder;
  private final Operations operations;
  private final Queries queries;
  private final Runnable onClose;

  public ClientNode(
      Environment environment, ClientOptions options, Consumer<Fork> onFork, Runnable onClose) {
    this.context = new ClientContext(environment, options, onFork);
    this.dispatcher = new Dispatcher(context);
    this.encoder = new BranchEncoder(context.config, context.principal);
    this.operations = new Operations(dispatcher);
    this.queries = new Queries(dispatcher, encoder, operations);
    this.onClose = onClose;
  }

  @Override
  public ClusterConfig getConfig() {
    return context.config;
  }

  @Override
  public DecisionId createDecisionId(String home, String name) {
    long nowSeconds = context.scheduler.getWallClockMillis() / 1000;
    long granularity = context.config.getSetting(Setting.DATE_GRANULARITY_SECONDS);
    return new DecisionId(
        home,
        nowSeconds - nowSeconds % granularity,
        name,
        /* isCompensation= */ false,
        /* isDateImplicit= */ true);
  }

  @Override
  public CompletableFuture<Void> connect(Collection<String> terminals) {
    Set<Integer> groups = new TreeSet<>();
    for (String name : terminals) {
      ClusterConfig.Terminal terminal = context.config.terminals().get(name);
      if (terminal == null) {
        throw new IllegalArgumentException("unknown terminal " + Names.quote(name));
      }
      groups.addAll(terminal.groups());
      groups.addAll(terminal.zoneOverrides().values());
    }
    return CompletableFuture.allOf(dispatcher.startWait(new ConnectCall(context, groups)));
  }

  @Override
  public Decision launch(DecisionId id, List<Branch> branches, DecisionListener listener) {
    LiveDecision decision = createDecision(id, listener);
    List<EncodedBranch> encoded = encodeBranches(decision, branches);
    dispatcher.openDecision(decision, encoded);
    return new DecisionHandle(dispatcher, encoder, decision, encoded);
  }

  @Override
  public CompletableFuture<Outcome> commit(DecisionId id, List<Branch> branches) {
    return commit(id, branches, context.options.timeout());
  }

  @Override
  public CompletableFuture<Outcome> commit(DecisionId id, List<Branch> branches, Duration timeout) {
    LiveDecision decision = createDecision(id, DecisionListener.NONE);
    return dispatcher.startCall(
        new CommitCall(context, decision, encodeBranches(decision, branches), timeout));
  }

  @Override
  public CompletableFuture<Outcome> abort(DecisionId id) {
    DecisionKey key = id.toKey();
    encoder.routeDecision(key);
    InputRules.throwIfPresent(InputRules.describeDecision(key));
    return dispatcher.startCall(VerdictCall.createAbort(context, id));
  }

  @Override
  public CompletableFuture<Void> awaitApplied(Outcome.Committed committed) {
    return CompletableFuture.allOf(
        committed.groups().stream()
            .map(group -> queries.readAppliedEffects(committed.decision(), group))
            .toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public CompletableFuture<Compensation> compensate(DecisionId original) {
    encoder.routeDecision(original.toKey());
    return new Compensator(dispatcher, queries).compensate(original);
  }

  @Override
  public CompletableFuture<ResourceState> readResource(
      String resource, TimeWindow window, int leaseLimit) {
    admitRead(resource);
    return queries.readResource(resource, window, leaseLimit);
  }

  @Override
  public CompletableFuture<FreeWindowPage> findFreeWindows(
      String resource, TimeWindow window, Duration minimumLength, int limit) {
    admitRead(resource);
    return queries.findFreeWindows(resource, window, minimumLength, limit);
  }

  @Override
  public CompletableFuture<HistoryPage> readHistory(String resource, long fromVersion, int limit) {
    admitRead(resource);
    return queries.readHistory(resource, fromVersion, limit);
  }

  @Override
  public CompletableFuture<Optional<Outcome.Certified>> readOutcome(DecisionId id) {
    admitRead(id.home());
    return queries.readOutcome(id);
  }

  @Override
  public CompletableFuture<Explanation> explainDecision(DecisionId id) {
    return new Explainer(dispatcher, queries, operations).explainDecision(id);
  }

  @Override
  public ClusterOperations getOperations() {
    return operations;
  }

  @Override
  public void close() {
    if (dispatcher.close()) {
      onClose.run();
    }
  }

  @Override
  public void onConnected(Connection connection) {
    GroupLink link = context.findLink(connection.getPeer());
    if (link != null) {
      link.onConnected(connection.getPeer().index());
    }
  }

  @Override
  public void onFrame(Connection connection, Frame frame) {
    GroupLink link = context.findLink(connection.getPeer());
    if (link != null) {
      link.onFrame(connection.getPeer().index(), frame);
    }
  }

  @Override
  public void onDisconnected(Connection connection) {
    GroupLink link = context.findLink(connection.getPeer());
    if (link != null) {
      link.onDisconnected(connection.getPeer().index());
    }
  }

  /**
   * Reads share the allowance of an overloaded group, which they would otherwise keep overloaded.
   */
  private void admitRead(String zoneOrResource) {
    context.checkLoad(encoder.routeRead(zoneOrResource));
  }

  private LiveDecision createDecision(DecisionId id, DecisionListener listener) {
    if (id.isCompensation()) {
      throw new IllegalArgumentException(
          "id.isCompensation=true; only compensate commits under such an id");
    }
    DecisionKey key = id.toKey();
    return new LiveDecision(context, id, key, encoder.routeDecision(key), listener);
  }

  private List<EncodedBranch> encodeBranches(LiveDecision decision, List<Branch> branches) {
    DecisionHandle.checkBranchCount(branches.size());
    context.checkLoad(decision.homeGroup);
    List<EncodedBranch> encoded = new ArrayList<>(branches.size());
    for (Branch branch : branches) {
      encoded.add(encoder.encodeBranch(decision.key, decision.homeGroup, branch));
    }
    // A lower rank is rarely needed, so its groups must not spread their outage to the decision.
    for (EncodedBranch.Part part : encoded.get(0).parts) {
      if (part.group != decision.homeGroup) {
        context.checkLoad(part.group);
      }
    }
    return encoded;
  }
}
