package dev.fenceline.gateway.effects;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.client.delivery.DeliveredBlock;
import dev.fenceline.client.delivery.DeliveredBranch;
import dev.fenceline.client.delivery.DeliveredEffect;
import dev.fenceline.client.delivery.Delivery;
import dev.fenceline.client.delivery.DeliveryStatus;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.Subscription;
import dev.fenceline.gateway.api.ResultJson;
import dev.fenceline.gateway.http.EventStream;
import dev.fenceline.gateway.http.Problem;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.json.EffectJson;
import dev.fenceline.protocol.json.Json;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Sends one terminal's committed effects to one HTTP client. */
final class EffectSubscription {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(10);
  private static final Duration STATUS_INTERVAL = Duration.ofMillis(250);

  /** A block's JSON can be hundreds of times its encoding, so it leaves in pieces of this size. */
  private static final int FLUSH_BYTES = 64 << 10;

  private final String terminal;
  private final EventStream output;

  /** Completes when the connection closes, and fails when a group's subscription does. */
  private final CompletableFuture<Void> termination = new CompletableFuture<>();

  /** For each group, the last block that needs no further event. Guarded by this. */
  private final Map<Integer, Position> positions = new TreeMap<>();

  /** The groups whose last event was {@code stalled}. Guarded by this. */
  private final Set<Integer> stalledGroups = new HashSet<>();

  private record PendingWrite(long startNanos, CompletableFuture<Void> completion) {}

  private volatile @Nullable PendingWrite pendingWrite;
  private volatile boolean isConnectionClosed;

  EffectSubscription(String terminal, EventStream output) {
    this.terminal = terminal;
    this.output = output;
    output.addCloseListener(this::onConnectionClosed);
  }

  /** Queues the first event. Call it before any delivery. */
  synchronized void setStartPositions(List<Position> startPositions) {
    startPositions.forEach(position -> positions.put(position.getGroup(), position));
    addEvent("position", Json.MAPPER.createObjectNode());
  }

  /** Blocks until the connection closes. Throws {@link CompletionException} if delivery fails. */
  void streamEffects(List<Subscription> groups) {
    for (Subscription group : groups) {
      var _ = group.getTermination().whenComplete((_, failure) -> endSubscription(failure));
    }
    Thread streamThread = Thread.currentThread();
    var _ = termination.whenComplete((_, _) -> LockSupport.unpark(streamThread));
    long heartbeatNanos = System.nanoTime();
    while (!termination.isDone()) {
      boolean isHeartbeatDue = System.nanoTime() - heartbeatNanos >= HEARTBEAT_INTERVAL.toNanos();
      if (isHeartbeatDue) {
        heartbeatNanos = System.nanoTime();
      }
      sendStatus(groups, isHeartbeatDue);
      LockSupport.parkNanos(STATUS_INTERVAL.toNanos());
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

  void closeWithProblem(Problem problem) {
    output.closeWithProblem(problem);
  }

  /** Closes the connection without a further event. */
  void abortConnection() {
    output.abortConnection();
    onConnectionClosed();
  }

  void endSubscription(@Nullable Throwable failure) {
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

  /**
   * Reports each group that has stalled or resumed. A heartbeat keeps the connection alive, and
   * advances the cursor past other terminals' blocks. It is a {@code position} only without a
   * stall.
   */
  private synchronized void sendStatus(List<Subscription> groups, boolean isHeartbeatDue) {
    for (Subscription subscription : groups) {
      if (termination.isDone()) {
        return;
      }
      int group = subscription.getPosition().getGroup();
      DeliveryStatus status = subscription.getStatus();
      ObjectNode data = Json.MAPPER.createObjectNode().put("group", group);
      if (status.stallCause().isEmpty()) {
        if (stalledGroups.remove(group)) {
          addEvent("resumed", data);
        }
      } else if (stalledGroups.add(group) || isHeartbeatDue) {
        data.put("lag_ms", status.lag().toMillis())
            .put("detail", status.stallCause().orElseThrow());
        status.awaitedGroup().ifPresent(awaited -> data.put("awaited_group", awaited));
        addEvent("stalled", data);
      }
    }
    if (isHeartbeatDue && stalledGroups.isEmpty()) {
      addEvent("position", Json.MAPPER.createObjectNode());
    }
    if (output.getPendingByteCount() > 0) {
      writeEvents();
    }
  }

  private void addEvent(String type, ObjectNode data) {
    output.addEvent(type, Cursor.formatCursor(positions.values()), data);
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
