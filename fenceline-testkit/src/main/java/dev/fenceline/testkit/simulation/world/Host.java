package dev.fenceline.testkit.simulation.world;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.runtime.CpuTimes;
import org.jspecify.annotations.Nullable;

/** The machine of one principal. It has a wall clock, and runs at most one process at a time. */
public final class Host {
  private final Principal principal;
  private final int index;
  private long clockOffsetMs;
  private CpuTimes cpuTimes = new CpuTimes(0, 0, 0, 0);
  private long cpuTimesNanos;
  private int waitPercent;
  private int idlePercent = 100;
  private int stolenPercent;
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

  /** Sets the shares of the time that the host's counters report. They delay nothing. */
  public void setCpuCounterRates(int newWaitPercent, int newIdlePercent, int newStolenPercent) {
    waitPercent = newWaitPercent;
    idlePercent = newIdlePercent;
    stolenPercent = newStolenPercent;
  }

  CpuTimes readCpuTimes(long nowNanos) {
    long percentNanos = (nowNanos - cpuTimesNanos) / 100;
    cpuTimesNanos = nowNanos;
    cpuTimes =
        new CpuTimes(
            cpuTimes.loopWaitNanos() + waitPercent * percentNanos,
            cpuTimes.idleTicks() + idlePercent * percentNanos,
            cpuTimes.busyTicks() + (100 - idlePercent) * percentNanos,
            cpuTimes.stolenTicks() + stolenPercent * percentNanos);
    return cpuTimes;
  }

  /** Returns the running or paused process. */
  public @Nullable SimulatedProcess getProcess() {
    return process;
  }

  void setProcess(@Nullable SimulatedProcess process) {
    this.process = process;
  }
}
