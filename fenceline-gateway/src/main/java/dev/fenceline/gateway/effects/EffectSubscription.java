package dev.fenceline.gateway.effects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import dev.fenceline.client.delivery.DeliveredBlock;
import dev.fenceline.client.delivery.DeliveredBranch;
import dev.fenceline.client.delivery.DeliveredEffect;
import dev.fenceline.client.delivery.Delivery;
import dev.fenceline.client.delivery.EffectConsumer;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.gateway.api.ResultJson;
import dev.fenceline.gateway.http.EventStream;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.json.EffectJson;
import dev.fenceline.protocol.json.Json;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Sends one terminal's committed effects to one HTTP client. */
final class EffectSubscription {
  private static final Duration POSITION_INTERVAL = Duration.ofSeconds(10);

  private final String terminal;
  private final EventStream output;

  /** Completes when the connection closes, and fails when a group's subscription does. */
  private final CompletableFuture<Void> termination = new CompletableFuture<>();

  /** For each group, the last block that needs no further event. Guarded by this. */
  private final Map<Integer, Position> positions = new TreeMap<>();

  private record PendingWrite(long startNanos, CompletableFuture<Void> completion) {}

  private volatile @Nullable PendingWrite pendingWrite;

  EffectSubscription(String terminal, EventStream output) {
    this.terminal = terminal;
    this.output = output;
    output.addCloseListener(() -> endSubscription(null));
  }

  /** Blocks until the connection closes. Throws {@link CompletionException} if delivery fails. */
  void streamEffects(EffectConsumer consumer, List<Position> startPositions) {
    startPositions.forEach(position -> positions.put(position.getGroup(), position));
    sendPosition();
    for (Position position : startPositions) {
      var _ =
          consumer
              .subscribe(position, this::sendDelivery)
              .getTermination()
              .whenComplete((_, failure) -> endSubscription(failure));
    }
    while (!termination
        .thenApply(_ -> true)
        .completeOnTimeout(false, POSITION_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
        .join()) {
      sendPosition();
    }
  }

  /** Returns for how long the client has not taken the pending events. */
  Duration getBlockedTime() {
    PendingWrite write = pendingWrite;
    return Duration.ofNanos(write == null ? 0 : System.nanoTime() - write.startNanos());
  }

  /** Closes the connection without a further event. */
  void abortConnection() {
    output.abortConnection();
    endSubscription(null);
  }

  private void endSubscription(@Nullable Throwable failure) {
    if (failure == null) {
      termination.complete(null);
    } else {
      termination.completeExceptionally(failure);
    }
    PendingWrite write = pendingWrite;
    if (write != null) {
      write.completion().complete(null);
    }
  }

  /** Also keeps the connection alive, and advances the cursor past other terminals' blocks. */
  private synchronized void sendPosition() {
    output.addEvent(
        "position", Cursor.formatCursor(positions.values()), Json.MAPPER.createObjectNode());
    writeEvents();
  }

  private synchronized void sendDelivery(Delivery delivery) {
    int group = delivery.position().getGroup();
    for (DeliveredBlock block : delivery.blocks()) {
      ArrayNode branches = formatBranches(block);
      positions.put(group, block.getPosition());
      if (!branches.isEmpty()) {
        output.addEvent(
            "effects",
            Cursor.formatCursor(positions.values()),
            Json.MAPPER
                .createObjectNode()
                .put("group", group)
                .put("sequence", block.getSequence())
                .set("branches", branches));
      }
    }
    writeEvents();
  }

  /** Blocks until the client has taken the events, which stops the consumer from reading ahead. */
  private void writeEvents() {
    PendingWrite write = new PendingWrite(System.nanoTime(), new CompletableFuture<>());
    pendingWrite = write;
    if (!termination.isDone()) {
      output.flush(() -> write.completion().complete(null));
      write.completion().join();
    }
    pendingWrite = null;
  }

  private ArrayNode formatBranches(DeliveredBlock block) {
    ArrayNode branches = Json.MAPPER.createArrayNode();
    for (DeliveredBranch branch : block.listBranches()) {
      ArrayNode effects = Json.MAPPER.createArrayNode();
      for (DeliveredEffect effect : branch.effects()) {
        if (Names.getTerminal(effect.effect().resource()).equals(terminal)) {
          effects.add(EffectJson.formatEffect(effect.effect()).put("version", effect.version()));
        }
      }
      if (!effects.isEmpty()) {
        branches.add(
            ResultJson.formatBranch(branch.decision(), branch.branchId(), branch.commitTimestamp())
                .<JsonNode>set("effects", effects));
      }
    }
    return branches;
  }
}
