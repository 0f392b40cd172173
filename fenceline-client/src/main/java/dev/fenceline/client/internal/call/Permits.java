package dev.fenceline.client.internal.call;

import dev.fenceline.client.FencelineException;
import java.util.concurrent.Semaphore;

/** A thread-safe limit on unfinished work, which refuses the excess at once. */
public final class Permits {
  private final Semaphore available;
  private final String refusalMessage;

  public Permits(String optionName, int limit) {
    this.available = new Semaphore(limit);
    this.refusalMessage = "the client has reached " + optionName + "=" + limit;
  }

  void acquire() {
    if (!available.tryAcquire()) {
      throw new FencelineException(FencelineException.Code.RESOURCE_EXHAUSTED, refusalMessage);
    }
  }

  public void release() {
    available.release();
  }
}
