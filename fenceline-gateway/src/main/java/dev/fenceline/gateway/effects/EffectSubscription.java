package dev.fenceline.gateway.effects;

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
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Sends one terminal's committed effects to one HTTP client. */
final class EffectSubscription {
  private static final Duration POSITION_INTERVAL = Duration.ofSeconds(10);

  /** A block's JSON can be hundreds of times its encoding, so it leaves in pieces of this size. */
  private static final int FLUSH_BYTES = 64 << 10;

  private final String terminal;
  private final EventStream output;

  /** Completes when the connection closes, and fails when a group's subscription does. */
  private final CompletableFuture<Void> termination = new CompletableFuture<>();

  /** For each group, the last block that needs no further event. Guarded by this. */
  private final Map<Integer, Position> positions = new TreeMap<>();

  private record PendingWrite(long startNanos, CompletableFuture<Void> completion) {}

  private volatile @Nullable PendingWrite pendingWrite;
  private volatile boolean isConnectionClosed;

  EffectSubscription(String terminal, EventStream output) {
    this.terminal = terminal;
    this.output = output;
    output.addCloseListener(this::onConnectionClosed);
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
        .handle((_, _) -> true)
        .completeOnTimeout(false, POSITION_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
        .join()) {
      sendPosition();
    }
    // Another group's event must be complete before the caller sends an error.
    synchronized (this) {
      termination.join();
    }
  }

  /** Returns for how long the client has not taken the pending events. Use the socket's thread. */
  Duration getBlockedTime() {
    if (output.isReaderUnreachable()) {
      return ChronoUnit.FOREVER.getDuration();
    }
    PendingWrite write = pendingWrite;
    return Duration.ofNanos(write == null ? 0 : System.nanoTime() - write.startNanos());
  }

  /** Closes the connection without a further event. */
  void abortConnection() {
    output.abortConnection();
    onConnectionClosed();
  }

  private void endSubscription(@Nullable Throwable failure) {
    if (failure == null) {
      termination.complete(null);
    } else {
      termination.completeExceptionally(failure);
    }
  }

  private void onConnectionClosed() {
    isConnectionClosed = true;
    endSubscription(null);
    PendingWrite write = pendingWrite;
    if (write != null) {
      write.completion().complete(null);
    }
  }

  /** Also keeps the connection alive, and advances the cursor past other terminals' blocks. */
  private synchronized void sendPosition() {
    if (termination.isDone()) {
      return;
    }
    output.addEvent(
        "position", Cursor.formatCursor(positions.values()), Json.MAPPER.createObjectNode());
    writeEvents();
  }

  synchronized void sendDelivery(Delivery delivery) {
    int group = delivery.position().getGroup();
    for (DeliveredBlock block : delivery.blocks()) {
      if (termination.isDone()) {
        return;
      }
      positions.put(group, block.getPosition());
      addBlockEvent(group, block);
    }
    writeEvents();
  }

  private void addBlockEvent(int group, DeliveredBlock block) {
    boolean hasBranch = false;
    for (DeliveredBranch branch : block.listBranches()) {
      ArrayNode effects = formatEffects(branch);
      if (effects.isEmpty()) {
        continue;
      }
      if (hasBranch) {
        output.appendData(",");
      } else {
        hasBranch = true;
        output.beginEvent("effects", Cursor.formatCursor(positions.values()));
        output.appendData(
            "{\"group\":" + group + ",\"sequence\":" + block.getSequence() + ",\"branches\":[");
      }
      output.appendData(
          Json.formatLine(
              ResultJson.formatBranch(
                      branch.decision(), branch.branchId(), branch.commitTimestamp())
                  .set("effects", effects)));
      if (output.getPendingByteCount() >= FLUSH_BYTES) {
        writeEvents();
      }
      if (isConnectionClosed) {
        return;
      }
    }
    if (hasBranch) {
      output.appendData("]}");
      output.endEvent();
    }
  }

  /** Blocks until the client has taken the events, which stops the consumer from reading ahead. */
  private void writeEvents() {
    PendingWrite write = new PendingWrite(System.nanoTime(), new CompletableFuture<>());
    pendingWrite = write;
    if (!isConnectionClosed) {
      output.flush(() -> write.completion().complete(null));
      write.completion().join();
    }
    pendingWrite = null;
  }

  private ArrayNode formatEffects(DeliveredBranch branch) {
    ArrayNode effects = Json.MAPPER.createArrayNode();
    for (DeliveredEffect effect : branch.effects()) {
      if (Names.getTerminal(effect.effect().resource()).equals(terminal)) {
        effects.add(EffectJson.formatEffect(effect.effect()).put("version", effect.version()));
      }
    }
    return effects;
  }
}
