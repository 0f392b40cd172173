package dev.fenceline.testkit.simulation.invariant;

import org.jspecify.annotations.Nullable;

/** Ends a run at its first violated invariant. */
public final class ViolationException extends RuntimeException {
  private static final long serialVersionUID = 1;

  ViolationException(Violations.Invariant invariant, String message, @Nullable Throwable cause) {
    super(invariant + ": " + message, cause);
  }
}
