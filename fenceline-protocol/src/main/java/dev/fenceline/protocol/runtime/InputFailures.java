package dev.fenceline.protocol.runtime;

import dev.fenceline.protocol.config.ConfigException;
import java.nio.BufferOverflowException;
import java.nio.BufferUnderflowException;

/**
 * Separates the exceptions that close a peer's connection from those that stop the node. Only the
 * types that report an invalid value count as the peer's fault. Every other one means a violated
 * invariant, a storage failure or an exhausted JVM, and so does any exception that interrupts a
 * change of durable or replicated state.
 */
public final class InputFailures {
  private InputFailures() {}

  /** Runs work on a frame of {@code connection}, and disconnects it if a value was invalid. */
  public static void runFrameHandler(Connection connection, Runnable handler) {
    try {
      handler.run();
    } catch (RuntimeException exception) {
      handleFailure(connection, exception);
    }
  }

  /** Disconnects the peer if {@code exception} reports an invalid value, and otherwise rethrows. */
  public static void handleFailure(Connection connection, RuntimeException exception) {
    if (!isInvalidValue(exception)) {
      throw exception;
    }
    connection.disconnectPeer(exception);
  }

  /** Runs a change that must not stay incomplete: {@link #runFrameHandler} rethrows its failure. */
  public static void runStateChange(Runnable change) {
    try {
      change.run();
    } catch (RuntimeException exception) {
      throw isInvalidValue(exception)
          ? new IllegalStateException("a state change is incomplete: " + exception, exception)
          : exception;
    }
  }

  private static boolean isInvalidValue(RuntimeException exception) {
    return (exception instanceof IllegalArgumentException
            && !(exception instanceof ConfigException))
        || exception instanceof IndexOutOfBoundsException
        || exception instanceof ArithmeticException
        || exception instanceof NegativeArraySizeException
        || exception instanceof BufferUnderflowException
        || exception instanceof BufferOverflowException;
  }
}
