package dev.fenceline.protocol.effect;

import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Names;
import java.util.OptionalLong;

/** One step of a branch. Constructors throw {@link IllegalArgumentException} on invalid values. */
public sealed interface Effect {
  /** The resource, as {@code terminal/zone/name}. */
  String resource();

  /** Takes the half-open window {@code [start, end)}, in Unix seconds, if no lease overlaps it. */
  record AcquireLease(String resource, long start, long end, String holder) implements Effect {
    public AcquireLease {
      Names.checkResource(resource);
      Names.checkText("holder", holder, 1, Limits.MAX_NAME_BYTES);
      checkWindow("lease", start, end);
    }
  }

  /**
   * Ends the lease that {@code holder} has from {@code start}.
   *
   * @param end if present, the release fails unless the lease has this end
   */
  record ReleaseLease(String resource, long start, OptionalLong end, String holder)
      implements Effect {
    public ReleaseLease {
      Names.checkResource(resource);
      Names.checkText("holder", holder, 1, Limits.MAX_NAME_BYTES);
      if (end.isPresent()) {
        checkWindow("lease", start, end.getAsLong());
      }
    }

    public ReleaseLease(String resource, long start, String holder) {
      this(resource, start, OptionalLong.empty(), holder);
    }

    public ReleaseLease(String resource, long start, long end, String holder) {
      this(resource, start, OptionalLong.of(end), holder);
    }

    public ReleaseLease withoutEnd() {
      return new ReleaseLease(resource, start, holder);
    }
  }

  /** Adds {@code amount} to the balance, if the sum is at least {@code minBalance}. */
  record PostLedgerLine(String resource, long amount, long minBalance, String memo)
      implements Effect {
    /** The {@code minBalance} that sets no minimum. */
    public static final long NO_MINIMUM = Long.MIN_VALUE;

    public PostLedgerLine {
      Names.checkResource(resource);
      Names.checkText("memo", memo, 0, Limits.MAX_TEXT_BYTES);
    }
  }

  /** An irreversible command, which the external service runs only after the commit. */
  record ExternalCommand(String resource, String command) implements Effect {
    public ExternalCommand {
      Names.checkResource(resource);
      Names.checkText("command", command, 1, Limits.MAX_TEXT_BYTES);
    }
  }

  /** Requires that the resource has {@code version} just before the branch. Changes nothing. */
  record ExpectVersion(String resource, long version) implements Effect {
    public ExpectVersion {
      Names.checkResource(resource);
      if (version < 0) {
        throw new IllegalArgumentException("version=" + version + " is negative");
      }
    }
  }

  /** An effect whose only operand is the half-open window {@code [start, end)}, in Unix seconds. */
  sealed interface WindowEffect extends Effect {
    long start();

    long end();
  }

  /** Makes new leases that overlap the window fail. Existing leases stay. */
  record BlockResource(String resource, long start, long end) implements WindowEffect {
    public BlockResource {
      Names.checkResource(resource);
      checkWindow("blocked", start, end);
    }
  }

  /** Removes the blocked window that has exactly this start and end. */
  record UnblockResource(String resource, long start, long end) implements WindowEffect {
    public UnblockResource {
      Names.checkResource(resource);
      checkWindow("blocked", start, end);
    }
  }

  /**
   * Only in a compensation. The original's lease or blocked window is already gone, and no later
   * compensation may restore it. It changes no lease and no blocked window.
   */
  record VoidWindow(String resource, long start, long end) implements WindowEffect {
    public VoidWindow {
      Names.checkResource(resource);
      checkWindow("voided", start, end);
    }
  }

  private static void checkWindow(String kind, long start, long end) {
    if (start >= end) {
      throw new IllegalArgumentException(
          "%s window is empty: start=%d is not less than end=%d".formatted(kind, start, end));
    }
  }
}
