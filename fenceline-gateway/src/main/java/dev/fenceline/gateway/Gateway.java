package dev.fenceline.gateway;

import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.internal.ClientNode;
import dev.fenceline.client.internal.NettyClients;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.gateway.api.DecisionRoutes;
import dev.fenceline.gateway.api.ResourceRoutes;
import dev.fenceline.gateway.api.SnapshotRoutes;
import dev.fenceline.gateway.credentials.Credentials;
import dev.fenceline.gateway.effects.EffectRoutes;
import dev.fenceline.gateway.http.HttpServer;
import dev.fenceline.gateway.http.Problem;
import dev.fenceline.gateway.http.Response;
import dev.fenceline.gateway.http.Router;
import dev.fenceline.gateway.status.BranchLog;
import dev.fenceline.gateway.status.CommitMetrics;
import dev.fenceline.gateway.status.MonitoringRoutes;
import dev.fenceline.gateway.status.StatusRoutes;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.transport.NettyNode;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The HTTP/JSON API of one coordinator. Its requests and the client share one thread. */
public final class Gateway implements AutoCloseable {
  /** In a larger cluster terminals are connected only as /readyz needs them, or on first use. */
  private static final int MAX_PRECONNECTED_GROUPS = 16;

  /** A request that was sent before the signal can still be in the network or the accept queue. */
  private static final Duration ARRIVAL_TIMEOUT = Duration.ofSeconds(1);

  private final ClientNode client;
  private final LedgerClient ledger;
  private final EffectRoutes effectRoutes;
  private final StatusRoutes statusRoutes;
  private final Credentials credentials;
  private final Router router;
  private final HttpServer server;
  private final CompletableFuture<ConfigException> retirement = new CompletableFuture<>();

  /** Starts to serve on {@code address}. */
  @SuppressWarnings("FutureReturnValueIgnored")
  public Gateway(
      ClusterDirectory directory,
      Principal coordinator,
      InetSocketAddress address,
      Credentials.Options credentialOptions)
      throws IOException {
    ClusterConfig config = directory.getConfig();
    Set<String> terminals = config.getMember(coordinator).grantedTerminals();
    var registry = new PrometheusRegistry();
    credentials =
        new Credentials(
            directory.getGatewayTokenFile(coordinator),
            directory.getNamedTokensFile(coordinator),
            credentialOptions,
            registry);

    var node = new NettyNode(directory, coordinator);
    node.addRetirementHandler(retirement::complete);
    node.fetchChanges();
    client = NettyClients.startClient(node, directory.getRoot(), ClientOptions.DEFAULTS);
    router = new Router(credentials::getTokens, client::countUnreachableGroups, registry);
    ledger =
        new LedgerClient(
            directory, coordinator, ClientOptions.DEFAULTS.timeout(), client.getOperations());
    Supplier<ClusterDirectory> currentDirectory = () -> directory.withConfig(client.getConfig());
    effectRoutes =
        new EffectRoutes(currentDirectory, coordinator, client.getOperations(), registry);
    var branchLog = new BranchLog(new CommitMetrics(registry));
    var decisionRoutes = new DecisionRoutes(client, client::checkCapacity, ledger, node, branchLog);
    decisionRoutes.addRoutes(router);
    statusRoutes =
        new StatusRoutes(
            directory, node.getEnvironment(), client, branchLog, decisionRoutes::listLiveBranchIds);
    statusRoutes.addRoutes(router);
    new ResourceRoutes(client).addRoutes(router);
    new SnapshotRoutes(client).addRoutes(router);
    effectRoutes.addRoutes(router);
    new MonitoringRoutes(client.getOperations(), registry).addRoutes(router);
    addDocument("/openapi.json", "application/json", readOpenApi());
    if (config.groupCount() <= MAX_PRECONNECTED_GROUPS) {
      client.connect(terminals);
    }
    node.execute(new TerminalConnector(client, coordinator, node)::connectUntilReady);
    try {
      server =
          new HttpServer(
              node.getEventLoop(),
              address,
              router,
              () -> EffectRoutes.computeMaxCursorBytes(client.getConfig()),
              credentials::getTlsContext);
    } catch (IOException exception) {
      effectRoutes.endStreams(Problem.createStopping());
      closeClients();
      throw exception;
    }
    credentials.startPolling();
  }

  public InetSocketAddress getAddress() {
    return server.getAddress();
  }

  /** Blocks until the coordinator's key is retired, and returns the error that says so. */
  public ConfigException awaitRetirement() {
    return retirement.join();
  }

  List<String> listRoutes() {
    return router.listRoutes();
  }

  /** Closes the gateway once its requests have completed, or have had their default timeout. */
  public void drainAndClose() {
    // With a retired key, no request can complete.
    if (!retirement.isDone()) {
      router.markDraining();
      new CompletableFuture<Void>()
          .completeOnTimeout(null, ARRIVAL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
          .join();
      router.markStopping(Problem.createStopping());
      server.close();
      server.awaitResponses(ClientOptions.DEFAULTS.timeout());
    }
    close();
  }

  /** Running commits are answered with {@code UNKNOWN}. */
  @Override
  public void close() {
    Problem cause =
        retirement
            .thenApply(
                failure ->
                    Problem.fromCode(
                        "UNAVAILABLE", "the gateway is stopping: " + failure.getMessage()))
            .getNow(Problem.createStopping());
    router.markStopping(cause);
    server.close();
    effectRoutes.endStreams(cause);
    closeClients();
  }

  private void closeClients() {
    credentials.close();
    statusRoutes.close();
    ledger.close();
    client.close();
  }

  private void addDocument(String path, String contentType, byte[] content) {
    router.addPublicRoute(
        path,
        request -> CompletableFuture.completedFuture(Response.ofBytes(200, contentType, content)));
  }

  private static byte[] readOpenApi() throws IOException {
    try (InputStream input =
        Objects.requireNonNull(Gateway.class.getResourceAsStream("openapi.json"))) {
      return input.readAllBytes();
    }
  }
}
