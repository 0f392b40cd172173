package dev.fenceline.gateway.http;

import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Bounds the request and response bodies that all connections hold. A small body is not counted, so
 * large ones cannot starve it; the connection limit bounds those. Use it on the event loop.
 */
final class BufferBudget {
  static final int MAX_BYTES = 64 << 20;

  /** The limit of the budget for {@link ResponseFiles}. */
  static final int MAX_FILE_BYTES = 1 << 30;

  /** An upload that reports no progress for this long loses its share if another body needs it. */
  static final Duration STALL_TIMEOUT = Duration.ofSeconds(2);

  private static final int UNCOUNTED_BODY_BYTES = 32 << 10;

  private record Progress(long deadlineNanos, Runnable cancelTransfer) {}

  private final int maxBytes;
  private final LongSupplier monotonicNanos;

  /** The incomplete uploads and responses, in the order of their latest progress. */
  private final LinkedHashMap<Reservation, Progress> transfers = new LinkedHashMap<>();

  private long countedBytes;

  BufferBudget(int maxBytes, LongSupplier monotonicNanos) {
    this.maxBytes = maxBytes;
    this.monotonicNanos = monotonicNanos;
  }

  /** The share of one body. */
  final class Reservation {
    private int byteCount;

    /** The name of the request's token, or empty without one. */
    String owner = "";

    /** Changes the size of the body. Returns false, with no change, if it does not fit. */
    boolean tryResize(int bodyBytes) {
      int newByteCount = Math.max(0, bodyBytes - UNCOUNTED_BODY_BYTES);
      while (countedBytes - byteCount + newByteCount > maxBytes) {
        if (!cancelStalledTransfer(this) && !cancelTransferBeyondShare(this, newByteCount)) {
          return false;
        }
      }
      countedBytes += newByteCount - byteCount;
      byteCount = newByteCount;
      return true;
    }

    /** Returns whether this body has a share, and all shares exceed half of the budget. */
    boolean exceedsHalfOfBudget() {
      return byteCount > 0 && countedBytes > maxBytes / 2;
    }

    /** Keeps the share for at least {@code timeout}. {@code cancelTransfer} must release it. */
    void reportProgress(Duration timeout, Runnable cancelTransfer) {
      transfers.putLast(
          this, new Progress(monotonicNanos.getAsLong() + timeout.toNanos(), cancelTransfer));
    }

    /** Keeps the share of a complete body until {@link #release}. */
    void endUpload() {
      transfers.remove(this);
    }

    void release() {
      endUpload();
      tryResize(0);
    }
  }

  /** Returns false if no transfer with a share, other than {@code requester}, has stalled. */
  private boolean cancelStalledTransfer(Reservation requester) {
    long nowNanos = monotonicNanos.getAsLong();
    Progress oldest =
        transfers.entrySet().stream()
            .filter(entry -> !entry.getKey().equals(requester) && entry.getKey().byteCount > 0)
            .map(Map.Entry::getValue)
            .filter(progress -> nowNanos - progress.deadlineNanos() >= 0)
            .findFirst()
            .orElse(null);
    if (oldest == null) {
      return false;
    }
    oldest.cancelTransfer().run();
    return true;
  }

  /**
   * Takes from the token with the most bytes in transfers, if it has more than the requester's
   * would.
   */
  private boolean cancelTransferBeyondShare(Reservation requester, int newByteCount) {
    Map<String, Long> bytesByOwner =
        transfers.keySet().stream()
            .filter(each -> !each.equals(requester))
            .collect(
                Collectors.groupingBy(
                    each -> each.owner, Collectors.summingLong(each -> each.byteCount)));
    long requesterBytes = bytesByOwner.getOrDefault(requester.owner, 0L) + newByteCount;
    Optional<Reservation> victim =
        transfers.keySet().stream()
            .filter(
                each ->
                    each.byteCount > 0
                        && bytesByOwner.getOrDefault(each.owner, 0L) > requesterBytes)
            .max(Comparator.comparing(each -> bytesByOwner.getOrDefault(each.owner, 0L)));
    victim.map(transfers::get).ifPresent(progress -> progress.cancelTransfer().run());
    return victim.isPresent();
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
