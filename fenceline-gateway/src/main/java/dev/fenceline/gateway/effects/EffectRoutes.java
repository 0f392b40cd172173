package dev.fenceline.gateway.effects;

import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.ClusterOperations;
import dev.fenceline.client.ResourceSelection;
import dev.fenceline.client.internal.NettyClients;
import dev.fenceline.gateway.http.Problem;
import dev.fenceline.gateway.http.Request;
import dev.fenceline.gateway.http.Response;
import dev.fenceline.gateway.http.Router;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.json.JsonFields;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** The route {@code /v1/effects}: committed effects as server-sent events. */
public final class EffectRoutes {
  private final Supplier<ClusterDirectory> directory;
  private final Principal coordinator;
  private final MembershipBarrier barrier;
  private final Set<Integer> connectedGroups = ConcurrentHashMap.newKeySet();
  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("effect-streams", true), EpollIoHandler.newFactory());
  private final ConsumerPool consumers;
  private final WatchHub hub;

  /** Each consumer opens from the current configuration, so it finds members that have moved. */
  public EffectRoutes(
      Supplier<ClusterDirectory> directory,
      Principal coordinator,
      ClusterOperations operations,
      PrometheusRegistry registry) {
    this.directory = directory;
    this.coordinator = coordinator;
    barrier = new MembershipBarrier(operations);
    consumers =
        new ConsumerPool(
            eventLoops.next(),
            () ->
                NettyClients.openConcurrentConsumer(
                    directory.get(),
                    coordinator,
                    fork -> operations.reportEvidence(fork.evidence()),
                    Thread::startVirtualThread));
    hub = new WatchHub(eventLoops.next(), consumers);
    addGauge(registry, "streams", "The open effect streams.", hub::getWatchCount);
    addGauge(
        registry,
        "subscriptions",
        "The subscriptions to groups that the effect streams share.",
        hub::getFeedCount);
  }

  /** Returns a bound on the length of any cursor, also if it is percent-encoded. */
  public static int computeMaxCursorBytes(ClusterConfig config) {
    return Cursor.MAX_BYTES_PER_GROUP * config.groupCount();
  }

  public void addRoutes(Router router) {
    router.addRoute("GET", "/v1/effects", this::streamEffects);
  }

  /** Sends {@code cause} to every reader, closes its connection, and stops the streams' thread. */
  public void endStreams(Problem cause) {
    if (!eventLoops.isShuttingDown()) {
      hub.endWatches(cause)
          .thenComposeAsync(_ -> consumers.closeConsumers(), eventLoops)
          .exceptionally(_ -> null)
          .join();
      eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }

  private CompletableFuture<Response> streamEffects(Request request) {
    JsonFields query = request.parseQuery().checkNames(List.of("terminal", "prefix", "cursor"));
    String cursorText =
        Objects.requireNonNullElse(
            request.getHeader("Last-Event-ID"), query.getText("cursor", "now"));
    if (!query.hasField("terminal")
        && !query.hasField("prefix")
        && !Cursor.isOfSnapshot(cursorText)) {
      throw new IllegalArgumentException("expected the field terminal or prefix");
    }
    request.setTimeout(ClientOptions.DEFAULTS.timeout());
    IntFunction<CompletableFuture<Void>> learnChanges =
        group -> request.trackCall(barrier.learnChanges(group));
    return WatchedGroups.selectGroups(
            () -> directory.get().getConfig(),
            coordinator,
            config -> parsePrefix(config, query),
            learnChanges)
        .thenCompose(
            groups ->
                groups
                    .resolveCursor(cursorText)
                    .thenCompose(cursor -> request.trackCall(openWatch(cursor, groups))));
  }

  private CompletableFuture<Response> openWatch(Cursor cursor, WatchedGroups groups) {
    for (int group : cursor.groups()) {
      if (connectedGroups.add(group)) {
        // The metrics and the proxy's routing cover only the groups that the client has used.
        var _ = barrier.learnChanges(group);
      }
    }
    return hub.openWatch(cursor, new EffectFilter(groups.getPrefix(), cursor.snapshot()), groups);
  }

  /** Returns the prefix of the names that match both {@code terminal} and {@code prefix}. */
  private static String parsePrefix(ClusterConfig config, JsonFields query) {
    String prefix = new ResourceSelection.Prefix(query.getText("prefix", "")).prefix();
    if (!query.hasField("terminal")) {
      return prefix;
    }
    String terminal = query.getText("terminal");
    if (!config.terminals().containsKey(terminal)) {
      throw new WatchedGroups.UnknownTerminalException("unknown terminal " + Names.quote(terminal));
    }
    if (terminal.startsWith(prefix)) {
      return terminal + "/";
    }
    if (!prefix.startsWith(terminal + "/")) {
      throw new IllegalArgumentException(
          "prefix %s matches no resource of terminal %s"
              .formatted(Names.quote(prefix), Names.quote(terminal)));
    }
    return prefix;
  }

  private static void addGauge(
      PrometheusRegistry registry, String name, String help, IntSupplier value) {
    GaugeWithCallback.builder()
        .name("fenceline_gateway_effect_" + name)
        .help(help)
        .callback(callback -> callback.call(value.getAsInt()))
        .register(registry);
  }
}
