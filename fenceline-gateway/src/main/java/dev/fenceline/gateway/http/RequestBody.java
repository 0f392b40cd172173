package dev.fenceline.gateway.http;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** Accumulates one request's body. It throws a {@link Problem} instead of exceeding a limit. */
final class RequestBody {
  private final BufferBudget.Reservation reservation;
  private byte[] bytes = {};
  private int length;

  /** {@code declaredLength} is 0 for a chunked body. */
  RequestBody(BufferBudget.Reservation reservation, long declaredLength) {
    this.reservation = reservation;
    ensureCapacity(declaredLength);
  }

  void appendBytes(ByteBuf content) {
    int count = content.readableBytes();
    ensureCapacity((long) length + count);
    content.readBytes(bytes, length, count);
    length += count;
  }

  byte[] getBytes() {
    return length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
  }

  private void ensureCapacity(long byteCount) {
    if (byteCount > HttpServer.MAX_BODY_BYTES) {
      throw new Problem(
          413,
          "BODY_TOO_LARGE",
          "the body exceeds the limit of " + HttpServer.MAX_BODY_BYTES + " bytes");
    }
    if (byteCount > bytes.length) {
      int capacity = Math.clamp(2L * bytes.length, (int) byteCount, HttpServer.MAX_BODY_BYTES);
      if (!reservation.tryResize(capacity)) {
        throw BufferBudget.createRefusal();
      }
      bytes = Arrays.copyOf(bytes, capacity);
    }
  }
}
