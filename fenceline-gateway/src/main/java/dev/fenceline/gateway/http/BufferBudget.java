package dev.fenceline.gateway.http;

/**
 * Bounds the request and response bodies that all connections hold. A small body is not counted, so
 * large ones cannot starve it; the connection limit bounds those. Use it on the event loop.
 */
final class BufferBudget {
  static final int MAX_BYTES = 64 << 20;
  private static final int UNCOUNTED_BODY_BYTES = 32 << 10;

  private long countedBytes;

  /** The share of one body. */
  final class Reservation {
    private int byteCount;

    /** Changes the size of the body. Returns false, with no change, if it does not fit. */
    boolean tryResize(int bodyBytes) {
      int newByteCount = Math.max(0, bodyBytes - UNCOUNTED_BODY_BYTES);
      if (countedBytes - byteCount + newByteCount > MAX_BYTES) {
        return false;
      }
      countedBytes += newByteCount - byteCount;
      byteCount = newByteCount;
      return true;
    }

    void release() {
      tryResize(0);
    }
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
