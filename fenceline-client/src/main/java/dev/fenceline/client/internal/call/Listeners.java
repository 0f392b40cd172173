package dev.fenceline.client.internal.call;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a caller's listeners, whose failures must not disturb the protocol. */
public final class Listeners {
  private static final Logger LOGGER = LoggerFactory.getLogger(Listeners.class);

  private Listeners() {}

  public static void notifyListener(Runnable notification) {
    try {
      notification.run();
    } catch (RuntimeException | Error exception) {
      LOGGER.error("A listener failed", exception);
    }
  }
}
