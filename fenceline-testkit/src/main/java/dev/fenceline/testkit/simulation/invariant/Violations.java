package dev.fenceline.testkit.simulation.invariant;

import com.google.protobuf.Message;
import dev.fenceline.protocol.wire.DecisionKey;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the first violated invariant of a run. It does not throw, because many checks run inside
 * callbacks of the code under test, where a future would absorb the exception.
 */
public final class Violations {
  /** What a check protects. */
  public enum Invariant {
    /** P1: one chain of blocks per group, and one outcome per decision. */
    AGREEMENT,
    /** P1: a branch applies in all its groups or in none. */
    ATOMICITY,
    /** P1: the winner is the first feasible branch that a coordinator chose. */
    CHOICE,
    /** P1: an attempt is accepted only in the epochs that it names. */
    FENCE,
    /** P1 and P2: an honest replica never contradicts a vote that it signed. */
    VOTE_DISCIPLINE,
    /** P2: a commit stays known until its last lease is past retention. */
    RETENTION,
    /** No lease or blocked window outlasts the compensation of its decision. */
    COMPENSATION,
    /** P3: reads and consumers see exactly the committed effects. */
    VISIBILITY,
    /** P4: each resource's versions are a feasible serial history in timestamp order. */
    COMMIT_ORDER,
    /** P4: an operation that starts after a certificate was returned comes after that commit. */
    REAL_TIME_ORDER,
    /** P3 and P4: a snapshot holds exactly the commits up to its timestamp. */
    SNAPSHOT,
    /** P5: a client reports the certified outcome, or that it does not know. */
    CLIENT_OUTCOME,
    /** P6: no alarm with at most 2 faulty members. */
    FALSE_ALARM,
    /** From protocol version 4, a result has reason codes and no free text. */
    REASON_CODES,
    /** P5 and P6: an honest replica passes on only valid signatures. */
    EXPORTED_SIGNATURE,
    /** After a restore, a decision keeps the outcome that any source had. */
    KNOWN_OUTCOME,
    /** After a restore, no effect applies or is delivered twice, even in a repair. */
    AT_MOST_ONCE,
    /** A command runs unless a lost instance may have started it, and its result is true. */
    COMMAND_FAILOVER,
    /** After a restore, each part of a commit is applied or named as missing. */
    NAMED_LOSS,
    /** After the faults end, every request finishes and the replicas converge. */
    PROGRESS,
    /** The code under test threw an exception. */
    EXCEPTION
  }

  private @Nullable ViolationException first;
  private boolean isEnabled = true;

  /** Records a violation unless {@code condition} holds, and returns {@code condition}. */
  public boolean check(
      boolean condition, Invariant invariant, String format, @Nullable Object... arguments) {
    if (!condition) {
      report(invariant, String.format(Locale.ROOT, format, formatArguments(arguments)));
    }
    return condition;
  }

  public void report(Invariant invariant, String message) {
    if (first == null && (isEnabled || invariant == Invariant.PROGRESS)) {
      first = new ViolationException(invariant, message, null);
    }
  }

  public void reportException(Throwable failure) {
    if (first == null) {
      StackTraceElement[] frames = failure.getStackTrace();
      first =
          new ViolationException(
              Invariant.EXCEPTION,
              failure + (frames.length == 0 ? "" : " at " + frames[0]),
              failure);
    }
  }

  /** Keeps only exceptions and timeouts, for a run that goes beyond the fault model. */
  public void disableSafetyChecks() {
    isEnabled = false;
  }

  public void throwFirst() {
    if (first != null) {
      throw first;
    }
  }

  public @Nullable ViolationException getFirst() {
    return first;
  }

  private static Object[] formatArguments(@Nullable Object[] arguments) {
    return Arrays.stream(arguments)
        .map(
            argument ->
                switch (argument) {
                  case DecisionKey key ->
                      key.getHome() + ":" + key.getName() + (key.getIsCompensation() ? "~" : "");
                  case Message message -> "{" + message.toString().replaceAll("\\s+", " ") + "}";
                  case null, default -> argument;
                })
        .toArray();
  }
}
