package dev.fenceline.gateway.http;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Bounds the request and response bodies that all connections hold. A small body is not counted, so
 * large ones cannot starve it; the connection limit bounds those. Use it on the event loop.
 */
final class BufferBudget {
  static final int MAX_BYTES = 64 << 20;

  /** A transfer that reports no progress for this long loses its share if another body needs it. */
  static final Duration STALL_TIMEOUT = Duration.ofSeconds(2);

  /** A smaller increase is no progress, so that a trickle of bytes counts as a stall. */
  static final int PROGRESS_BYTES = 32 << 10;

  private static final int UNCOUNTED_BODY_BYTES = 32 << 10;

  private record Progress(long nanos, Runnable cancelTransfer) {}

  private final LongSupplier monotonicNanos;

  /** The incomplete uploads and responses, in the order of their latest progress. */
  private final LinkedHashMap<Reservation, Progress> transfers = new LinkedHashMap<>();

  private long countedBytes;

  BufferBudget(LongSupplier monotonicNanos) {
    this.monotonicNanos = monotonicNanos;
  }

  /** The share of one body. */
  final class Reservation {
    private int byteCount;

    /** Changes the size of the body. Returns false, with no change, if it does not fit. */
    boolean tryResize(int bodyBytes) {
      int newByteCount = Math.max(0, bodyBytes - UNCOUNTED_BODY_BYTES);
      while (countedBytes - byteCount + newByteCount > MAX_BYTES) {
        if (!cancelStalledTransfer(this)) {
          return false;
        }
      }
      countedBytes += newByteCount - byteCount;
      byteCount = newByteCount;
      return true;
    }

    /** {@code cancelTransfer} runs after a stall, once this reservation is released. */
    void reportProgress(Runnable cancelTransfer) {
      transfers.putLast(this, new Progress(monotonicNanos.getAsLong(), cancelTransfer));
    }

    /** Keeps the share of a complete body until {@link #release}. */
    void endTransfer() {
      transfers.remove(this);
    }

    void release() {
      endTransfer();
      tryResize(0);
    }
  }

  /** Returns false if no transfer with a share, other than {@code requester}, has stalled. */
  private boolean cancelStalledTransfer(Reservation requester) {
    Map.Entry<Reservation, Progress> oldest =
        transfers.entrySet().stream()
            .filter(
                transfer -> !transfer.getKey().equals(requester) && transfer.getKey().byteCount > 0)
            .findFirst()
            .orElse(null);
    if (oldest == null
        || monotonicNanos.getAsLong() - oldest.getValue().nanos() < STALL_TIMEOUT.toNanos()) {
      return false;
    }
    Progress progress = oldest.getValue();
    oldest.getKey().release();
    progress.cancelTransfer().run();
    return true;
  }

  Reservation createReservation() {
    return new Reservation();
  }

  static Problem createRefusal() {
    return Problem.fromCode(
        "RESOURCE_EXHAUSTED",
        "the gateway holds its limit of "
            + MAX_BYTES
            + " bytes of large request and response bodies");
  }
}
