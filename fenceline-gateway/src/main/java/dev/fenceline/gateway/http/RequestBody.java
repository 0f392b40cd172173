package dev.fenceline.gateway.http;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/**
 * Accumulates one request's body, and takes the budget as its bytes arrive. It throws a {@link
 * Problem} instead of exceeding a limit.
 */
final class RequestBody {
  /** A smaller increase is no progress, so that a trickle of bytes counts as a stall. */
  private static final int PROGRESS_BYTES = 32 << 10;

  private final BufferBudget.Reservation reservation;
  private final Runnable cancelUpload;
  private final int maxCapacity;
  private byte[] bytes = {};
  private int length;

  /**
   * Throws if the declared length does not fit now, but reserves none of it.
   *
   * @param declaredLength 0 for a chunked body
   * @param cancelUpload runs if the upload has stalled and another body needs its share
   */
  RequestBody(BufferBudget.Reservation reservation, long declaredLength, Runnable cancelUpload) {
    this.reservation = reservation;
    this.cancelUpload = cancelUpload;
    checkLength(declaredLength);
    maxCapacity = declaredLength == 0 ? HttpServer.MAX_BODY_BYTES : (int) declaredLength;
    reserveBytes((int) declaredLength);
    reservation.release();
  }

  void appendBytes(ByteBuf content) {
    int count = content.readableBytes();
    checkLength((long) length + count);
    int newLength = length + count;
    if (newLength > bytes.length) {
      int capacity = Math.max(newLength, Math.min(2 * bytes.length, maxCapacity));
      reserveBytes(capacity);
      bytes = Arrays.copyOf(bytes, capacity);
    }
    content.readBytes(bytes, length, count);
    if (length == 0 || newLength / PROGRESS_BYTES > length / PROGRESS_BYTES) {
      reservation.reportProgress(BufferBudget.STALL_TIMEOUT, cancelUpload);
    }
    length = newLength;
  }

  /** Ends the upload. The reservation remains. */
  byte[] takeBytes() {
    reservation.endUpload();
    return length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
  }

  private static void checkLength(long byteCount) {
    if (byteCount > HttpServer.MAX_BODY_BYTES) {
      throw new Problem(
          413,
          "BODY_TOO_LARGE",
          "the body exceeds the limit of " + HttpServer.MAX_BODY_BYTES + " bytes");
    }
  }

  private void reserveBytes(int byteCount) {
    if (!reservation.tryResize(byteCount)) {
      throw BufferBudget.createRefusal();
    }
  }
}
