package dev.fenceline.gateway.effects;

import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.EffectConsumer;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.internal.NettyClients;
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
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The route {@code /v1/effects}: a terminal's committed effects as server-sent events. */
public final class EffectRoutes implements AutoCloseable {
  private static final Duration HEAD_TIMEOUT = Duration.ofSeconds(10);

  private final Supplier<ClusterDirectory> directory;
  private final Principal coordinator;
  private final Consumer<Evidence> evidenceListener;
  private final StreamSlots slots = new StreamSlots();

  public EffectRoutes(
      Supplier<ClusterDirectory> directory,
      Principal coordinator,
      Consumer<Evidence> evidenceListener) {
    this.directory = directory;
    this.coordinator = coordinator;
    this.evidenceListener = evidenceListener;
  }

  /** Returns a bound on the length of any terminal's cursor, also if it is percent-encoded. */
  public static int computeMaxCursorBytes(ClusterConfig config) {
    int maxGroupCount = 0;
    for (ClusterConfig.Terminal terminal : config.terminals().values()) {
      maxGroupCount =
          Math.max(maxGroupCount, terminal.groups().size() + terminal.zoneOverrides().size());
    }
    return Cursor.MAX_BYTES_PER_GROUP * Math.min(maxGroupCount, config.groupCount());
  }

  public void addRoutes(Router router) {
    router.addRoute("GET", "/v1/effects", this::streamEffects);
  }

  @Override
  public void close() {
    slots.abortConnections();
  }

  private CompletableFuture<Response> streamEffects(Request request) {
    JsonFields query = request.parseQuery().checkNames(List.of("terminal", "cursor"));
    String terminal = query.getText("terminal");
    String cursor =
        Objects.requireNonNullElse(
            request.getHeader("Last-Event-ID"), query.getText("cursor", "now"));
    List<Integer> groups = getGroups(terminal);
    Optional<List<Position>> positions = Cursor.parseCursor(cursor, groups);
    StreamSlots.Slot slot = slots.acquireSlot();
    return CompletableFuture.completedFuture(
        new Response.Events(
            output ->
                Thread.ofVirtual()
                    .start(() -> runSubscription(terminal, positions, slot, output))));
  }

  /**
   * Opens the consumer from the current configuration, so that it finds members that have moved.
   */
  private void runSubscription(
      String terminal,
      Optional<List<Position>> positions,
      StreamSlots.Slot slot,
      EventStream output) {
    var subscription = new EffectSubscription(terminal, output);
    slot.subscription = subscription;
    try (EffectConsumer consumer =
        NettyClients.openConsumer(
            directory.get(), coordinator, fork -> evidenceListener.accept(fork.evidence()))) {
      subscription.streamEffects(
          consumer, positions.orElseGet(() -> readHeads(consumer, terminal)));
    } catch (RuntimeException exception) {
      output.closeWithProblem(createProblem(exception));
    } finally {
      slots.releaseSlot(slot);
    }
  }

  private List<Position> readHeads(EffectConsumer consumer, String terminal) {
    List<CompletableFuture<Position>> heads =
        getGroups(terminal).stream()
            .map(group -> consumer.readCertifiedHead(group, HEAD_TIMEOUT))
            .toList();
    return heads.stream().map(CompletableFuture::join).toList();
  }

  private static Problem createProblem(RuntimeException exception) {
    if (!(exception.getCause() instanceof DeliveryException failure)) {
      return Problem.fromFailure(exception);
    }
    String code = failure.getCode().name();
    String detail = String.valueOf(failure.getMessage()).substring(code.length() + 2);
    return switch (failure.getCode()) {
      case POSITION_PRUNED -> Problem.fromCode("DATE_OUT_OF_RETENTION", detail);
      case POSITION_BEYOND_HEAD, HISTORY_MISMATCH, COMMITS_LOST -> new Problem(409, code, detail);
      case PERMISSION_DENIED, GROUP_DISTRUSTED, UNAVAILABLE, RESTORE_PENDING ->
          Problem.fromCode(code, detail);
      case HANDLER_FAILED, POSITION_ACKNOWLEDGED, INTERNAL -> Problem.fromFailure(failure);
    };
  }

  private List<Integer> getGroups(String terminal) {
    ClusterConfig.Terminal assignment = directory.get().getConfig().terminals().get(terminal);
    if (assignment == null) {
      throw new IllegalArgumentException("unknown terminal " + Names.quote(terminal));
    }
    if (!directory.get().getConfig().isGranted(coordinator, terminal)) {
      throw Problem.fromCode(
          "PERMISSION_DENIED", coordinator + " has no grant for terminal " + Names.quote(terminal));
    }
    Set<Integer> groups = new TreeSet<>(assignment.groups());
    groups.addAll(assignment.zoneOverrides().values());
    return List.copyOf(groups);
  }
}
