package dev.fenceline.testkit.simulation.world;

import dev.fenceline.protocol.Principal;
import org.jspecify.annotations.Nullable;

/** The machine of one principal. It has a wall clock, and runs at most one process at a time. */
public final class Host {
  private final Principal principal;
  private final int index;
  private long clockOffsetMs;
  private @Nullable SimulatedProcess process;

  Host(Principal principal, int index) {
    this.principal = principal;
    this.index = index;
  }

  public Principal getPrincipal() {
    return principal;
  }

  int getIndex() {
    return index;
  }

  public long getClockOffsetMs() {
    return clockOffsetMs;
  }

  public void moveClock(long jumpMs) {
    clockOffsetMs += jumpMs;
  }

  /** Returns the running or paused process. */
  public @Nullable SimulatedProcess getProcess() {
    return process;
  }

  void setProcess(@Nullable SimulatedProcess process) {
    this.process = process;
  }
}
