package dev.fenceline.gateway.effects;

import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.EffectConsumer;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.Subscription;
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
import dev.fenceline.protocol.wire.Evidence;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The route {@code /v1/effects}: a terminal's committed effects as server-sent events. */
public final class EffectRoutes {
  private static final Duration HEAD_TIMEOUT = Duration.ofSeconds(10);

  /** After this time the stream begins anyway, so that one group cannot withhold the others. */
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(5);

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

  /** Sends {@code cause} to every reader, and closes its connection. */
  public void endStreams(Problem cause) {
    slots.endStreams(cause);
  }

  private CompletableFuture<Response> streamEffects(Request request) {
    JsonFields query = request.parseQuery().checkNames(List.of("terminal", "cursor"));
    String terminal = query.getText("terminal");
    String cursor =
        Objects.requireNonNullElse(
            request.getHeader("Last-Event-ID"), query.getText("cursor", "now"));
    List<Integer> groups = getGroups(terminal);
    Optional<List<Position>> positions = Cursor.parseCursor(cursor, groups);
    checkGroupGrants(terminal, groups);
    StreamSlots.Slot slot = slots.acquireSlot();
    CompletableFuture<Response> response = new CompletableFuture<>();
    Thread.ofVirtual().start(() -> runSubscription(terminal, positions, slot, response));
    return response;
  }

  /**
   * Opens the consumer from the current configuration, so that it finds members that have moved.
   * The response begins once the groups have accepted the cursor, so a refusal has its own status.
   */
  private void runSubscription(
      String terminal,
      Optional<List<Position>> cursor,
      StreamSlots.Slot slot,
      CompletableFuture<Response> response) {
    try (EffectConsumer consumer =
        NettyClients.openConsumer(
            directory.get(), coordinator, fork -> evidenceListener.accept(fork.evidence()))) {
      try {
        List<Position> positions = cursor.orElseGet(() -> readHeads(consumer, terminal));
        List<Subscription> groups =
            positions.stream().map(start -> subscribeToGroup(consumer, start, slot)).toList();
        awaitConfirmations(groups);
        response.complete(
            new Response.Events(
                output -> {
                  var stream = new EffectSubscription(terminal, output);
                  stream.setStartPositions(positions);
                  slot.subscription.complete(stream);
                }));
        slot.subscription.join().streamEffects(groups);
      } catch (RuntimeException exception) {
        // Closing the consumer waits for its handler, which may wait for the response.
        slot.subscription.completeExceptionally(exception);
        throw exception;
      }
    } catch (RuntimeException exception) {
      Problem problem = createProblem(exception);
      response.completeExceptionally(problem);
      var _ = slot.subscription.thenAccept(stream -> stream.closeWithProblem(problem));
    } finally {
      slots.releaseSlot(slot);
    }
  }

  private static Subscription subscribeToGroup(
      EffectConsumer consumer, Position start, StreamSlots.Slot slot) {
    return consumer.subscribe(
        start,
        delivery -> {
          // Blocks that repeat a restored group's lost ones have no event, and precede the
          // confirmation.
          if (!delivery.position().equals(start)) {
            slot.subscription.join().sendDelivery(delivery);
          }
        });
  }

  /** Throws the first failure of any group. */
  private static void awaitConfirmations(List<Subscription> groups) {
    List<CompletableFuture<Void>> confirmations =
        groups.stream().map(Subscription::getStartConfirmation).toList();
    CompletableFuture<Void> all =
        CompletableFuture.allOf(confirmations.toArray(CompletableFuture<?>[]::new));
    for (CompletableFuture<Void> confirmation : confirmations) {
      var _ =
          confirmation.handle(
              (_, failure) -> failure != null && all.completeExceptionally(failure));
    }
    all.completeOnTimeout(null, CONFIRMATION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join();
  }

  private List<Position> readHeads(EffectConsumer consumer, String terminal) {
    List<CompletableFuture<Position>> heads =
        getGroups(terminal).stream().map(group -> consumer.readHead(group, HEAD_TIMEOUT)).toList();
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
      case PERMISSION_DENIED, SNAPSHOT_EXPIRED, GROUP_DISTRUSTED, UNAVAILABLE, RESTORE_PENDING ->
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

  private void checkGroupGrants(String terminal, List<Integer> groups) {
    for (int group : groups) {
      if (!directory.get().getConfig().isGrantedGroup(coordinator, group)) {
        throw Problem.fromCode(
            "PERMISSION_DENIED",
            "%s lacks a grant for a terminal that shares group=%d with %s"
                .formatted(coordinator, group, Names.quote(terminal)));
      }
    }
  }
}
