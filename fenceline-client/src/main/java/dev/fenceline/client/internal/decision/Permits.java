package dev.fenceline.client.internal.decision;

import dev.fenceline.client.FencelineException;
import java.util.concurrent.Semaphore;

/** A thread-safe limit on unfinished work, which refuses the excess at once. */
final class Permits {
  private final Semaphore available;
  private final String refusalMessage;

  Permits(String optionName, int limit) {
    this.available = new Semaphore(limit);
    this.refusalMessage = "the client has reached " + optionName + "=" + limit;
  }

  void acquire() {
    if (!available.tryAcquire()) {
      throw new FencelineException(FencelineException.Code.RESOURCE_EXHAUSTED, refusalMessage);
    }
  }

  void release() {
    available.release();
  }
}
