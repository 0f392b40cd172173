package dev.fenceline.gateway.effects;

import dev.fenceline.client.stream.StreamConsumer;
import dev.fenceline.client.stream.StreamPosition;
import dev.fenceline.gateway.http.EventStream;
import dev.fenceline.gateway.http.Problem;
import dev.fenceline.gateway.http.Request;
import dev.fenceline.gateway.http.Response;
import dev.fenceline.gateway.http.Router;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.json.JsonFields;
import dev.fenceline.protocol.wire.Evidence;
import dev.fenceline.transport.NettyNode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** The route {@code /v1/effects}: a terminal's committed effects as server-sent events. */
public final class EffectRoutes implements AutoCloseable {
  /** A replica serves one stream on each connection, so each subscription needs its own node. */
  private static final int MAX_SUBSCRIPTIONS = 8;

  private final ClusterDirectory directory;
  private final Principal coordinator;
  private final Consumer<Evidence> evidenceListener;
  private final Semaphore permits = new Semaphore(MAX_SUBSCRIPTIONS);
  private final Set<NettyNode> nodes = ConcurrentHashMap.newKeySet();

  public EffectRoutes(
      ClusterDirectory directory, Principal coordinator, Consumer<Evidence> evidenceListener) {
    this.directory = directory;
    this.coordinator = coordinator;
    this.evidenceListener = evidenceListener;
  }

  public void addRoutes(Router router) {
    router.addRoute("GET", "/v1/effects", this::streamEffects);
  }

  @Override
  public void close() {
    nodes.forEach(NettyNode::close);
  }

  private CompletableFuture<Response> streamEffects(Request request) {
    JsonFields query = request.parseQuery().checkNames(List.of("terminal", "cursor"));
    String terminal = query.getText("terminal");
    String cursor =
        Objects.requireNonNullElse(
            request.getHeader("Last-Event-ID"), query.getText("cursor", "now"));
    Map<Integer, StreamPosition> positions = Cursor.parseCursor(cursor, getGroups(terminal));
    if (!permits.tryAcquire()) {
      throw Problem.fromCode(
          "RESOURCE_EXHAUSTED",
          "the gateway serves at most " + MAX_SUBSCRIPTIONS + " effect streams");
    }
    return CompletableFuture.completedFuture(
        new Response.Events(
            output ->
                Thread.ofVirtual().start(() -> runSubscription(terminal, positions, output))));
  }

  /** Runs off the event loop, because opening and closing a node block. */
  private void runSubscription(
      String terminal, Map<Integer, StreamPosition> positions, EventStream output) {
    var closure = new CompletableFuture<Void>();
    output.addCloseListener(() -> closure.complete(null));
    try (var node = new NettyNode(directory, coordinator)) {
      nodes.add(node);
      node.setFailureHandler(failure -> output.closeWithProblem(Problem.fromFailure(failure)));
      StreamConsumer consumer =
          node.start(
              environment ->
                  new StreamConsumer(
                      environment, fork -> evidenceListener.accept(fork.evidence())));
      node.execute(
          () -> new EffectSubscription(node, terminal, output).subscribe(consumer, positions));
      closure.join();
      nodes.remove(node);
    } catch (RuntimeException exception) {
      output.closeWithProblem(Problem.fromFailure(exception));
    } finally {
      permits.release();
    }
  }

  private Set<Integer> getGroups(String terminal) {
    ClusterConfig.Terminal assignment = directory.getConfig().terminals().get(terminal);
    if (assignment == null) {
      throw new IllegalArgumentException("unknown terminal " + Names.quote(terminal));
    }
    if (!directory.getConfig().isGranted(coordinator, terminal)) {
      throw Problem.fromCode(
          "PERMISSION_DENIED", coordinator + " has no grant for terminal " + Names.quote(terminal));
    }
    Set<Integer> groups = new TreeSet<>(assignment.groups());
    groups.addAll(assignment.zoneOverrides().values());
    return groups;
  }
}
