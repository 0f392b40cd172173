package dev.fenceline.testkit.simulation;

import dev.fenceline.client.Branch;
import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.ClientEndpoint;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.HistoryPage;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.PageRequest;
import dev.fenceline.client.ReadSnapshot;
import dev.fenceline.client.ResourceSelection;
import dev.fenceline.client.ResourceState;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.testkit.byzantine.FaultyCoordinator;
import dev.fenceline.testkit.simulation.invariant.ClientMonitor;
import dev.fenceline.testkit.simulation.invariant.Violations;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A coordinator or the operator, on the production client. It has no disk. */
public final class ClientNode extends Node {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  private @Nullable FencelineClient client;
  private ClientOptions options;
  private int startCount;
  private BiFunction<Environment, Endpoint, Endpoint> wrapEndpoint = (_, endpoint) -> endpoint;

  ClientNode(SimulatedCluster cluster, Principal principal) {
    super(cluster, principal);
    options =
        ClientOptions.DEFAULTS
            .withTimeout(CALL_TIMEOUT)
            .withEvidenceListener(evidence -> cluster.recordAlarm(principal, evidence));
    String format = System.getProperty("fenceline.certificateFormat");
    if (format != null) {
      options = options.withCertificateFormat(CertificateFormat.valueOf(format));
    }
    if (isFaulty()) {
      cluster.getMonitor().getClients().recordFaultyCoordinator(principal.index());
    }
  }

  @Override
  Endpoint createEndpoint(Environment environment) {
    startCount++;
    if (isFaulty()) {
      FaultyCoordinator faulty =
          new FaultyCoordinator(environment, options, cluster.getPlan().faultyCoordinator());
      client = faulty.getClient();
      return faulty.getEndpoint();
    }
    ClientEndpoint endpoint = ClientEndpoint.create(environment, options);
    client = endpoint;
    return wrapEndpoint.apply(environment, endpoint);
  }

  /** From the next start on, passes the network events to the result of {@code wrapper}. */
  void setEndpointWrapper(BiFunction<Environment, Endpoint, Endpoint> wrapper) {
    wrapEndpoint = wrapper;
  }

  public boolean isFaulty() {
    return getPrincipal().role() == Principal.Role.COORDINATOR
        && cluster.getPlan().isFaultyCoordinator(getPrincipal().index());
  }

  /**
   * Whether the replicas can get different queries for one of its reads. An honest answer to one
   * can then match two lies about another, so no promise covers the result.
   */
  boolean altersQueries() {
    return isFaulty()
        && cluster
            .getPlan()
            .faultyCoordinator()
            .contains(FaultyCoordinator.Behavior.CORRUPT_FRAMES);
  }

  public FencelineClient getClient() {
    return Objects.requireNonNull(client);
  }

  /** Returns a number that identifies the current process among all clients. */
  int getClientId() {
    return startCount * cluster.getPlan().coordinatorCount() + getPrincipal().index();
  }

  /** Restarts the client with changed options. */
  void changeOptions(Function<ClientOptions, ClientOptions> change) {
    options = change.apply(options);
    kill();
    start();
  }

  /** Launches branches, and returns a decision whose calls the monitor checks. */
  public MonitoredDecision launch(DecisionId id, List<Branch> branches) {
    return new MonitoredDecision(this, id, branches);
  }

  /** Reads a resource, and checks the answer. */
  public CompletableFuture<ResourceState> readResource(String resource) {
    ClientMonitor monitor = cluster.getMonitor().getClients();
    ClientMonitor.Start start = monitor.recordStart();
    return checkResult(
        getClient().readResource(resource), read -> monitor.checkResourceRead(start, read));
  }

  /** Reads a resource's history from its first version, and checks the answer. */
  public CompletableFuture<HistoryPage> readHistory(String resource, int limit) {
    ClientMonitor monitor = cluster.getMonitor().getClients();
    ClientMonitor.Start start = monitor.recordStart();
    return checkResult(
        getClient().readHistory(resource, 1, limit),
        page -> monitor.checkHistoryRead(start, page, mayPrune()));
  }

  /** Reads a snapshot in pages of {@code limit} resources, and checks the answer. */
  public CompletableFuture<List<ResourceState>> readSnapshot(
      ResourceSelection selection, int limit) {
    ClientMonitor.Start start = cluster.getMonitor().getClients().recordStart();
    CompletableFuture<ReadSnapshot> opened = getClient().openReadSnapshot(selection);
    return checkResult(
        opened.thenCompose(
            snapshot -> readPages(snapshot, new PageRequest(limit, Optional.empty()))),
        resources -> {
          if (!altersQueries()) {
            cluster
                .getMonitor()
                .getReadSnapshots()
                .checkSnapshot(start, selection, opened.join().getCursor(), resources);
          }
        });
  }

  private static CompletableFuture<List<ResourceState>> readPages(
      ReadSnapshot snapshot, PageRequest request) {
    return snapshot
        .listResources(TimeWindow.ALL, request)
        .thenCompose(
            page ->
                page.nextPageToken()
                    .map(token -> readPages(snapshot, request.withToken(token)))
                    .orElse(CompletableFuture.completedFuture(List.of()))
                    .thenApply(
                        rest -> Stream.concat(page.items().stream(), rest.stream()).toList()));
  }

  /** Looks up a decision, and checks the answer. */
  public CompletableFuture<Optional<Outcome.Certified>> readOutcome(DecisionId id) {
    ClientMonitor monitor = cluster.getMonitor().getClients();
    ClientMonitor.Start start = monitor.recordStart();
    return checkResult(
        getClient().readOutcome(id),
        outcome ->
            outcome.ifPresentOrElse(
                this::checkOutcome, () -> monitor.checkUndecided(start, id.toKey())));
  }

  /** Checks that the client reports a commit as applied only once it is. */
  void awaitApplied(Outcome.Committed committed) {
    var _ =
        checkResult(
            getClient().awaitApplied(committed),
            _ -> cluster.getMonitor().getClients().checkApplied(committed.decision().toKey()));
  }

  void checkOutcome(Outcome outcome) {
    cluster
        .getTrace()
        .recordEvent(
            () ->
                "%s receives %s for %s"
                    .formatted(
                        getPrincipal(),
                        outcome instanceof Outcome.Unknown
                            ? outcome
                            : outcome.getClass().getSimpleName(),
                        outcome.decision().name()));
    cluster.getMonitor().getClients().checkOutcome(getClientId(), outcome);
  }

  private boolean mayPrune() {
    return cluster.getPlan().hasShortRetention();
  }

  /** Passes a call's result to {@code check}. A failure must be one that an honest call can get. */
  <T> CompletableFuture<T> checkResult(CompletableFuture<T> call, Consumer<T> check) {
    return call.whenComplete(
        (result, failure) -> {
          try {
            if (failure == null) {
              check.accept(result);
            } else {
              checkFailure(
                  failure instanceof java.util.concurrent.CompletionException
                      ? Objects.requireNonNull(failure.getCause())
                      : failure);
            }
          } catch (RuntimeException exception) {
            cluster.getMonitor().getViolations().reportException(exception);
          }
        });
  }

  private void checkFailure(Throwable failure) {
    cluster.getTrace().recordEvent(() -> getPrincipal() + " receives " + failure);
    Violations violations = cluster.getMonitor().getViolations();
    if (failure instanceof FencelineException refusal) {
      violations.check(
          refusal.isRetryable()
              || isFaulty()
              || (refusal.getCode() == FencelineException.Code.SNAPSHOT_EXPIRED
                  && (mayPrune()
                      || !cluster.getMembership().getConfig().log().listZoneMoves().isEmpty()))
              || (refusal.getCode() == FencelineException.Code.DATE_OUT_OF_RETENTION && mayPrune()),
          Violations.Invariant.CLIENT_OUTCOME,
          "a valid call of %s failed with %s",
          getPrincipal(),
          refusal);
    } else {
      violations.reportException(failure);
    }
  }
}
