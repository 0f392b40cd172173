package dev.fenceline.protocol.runtime;

/**
 * Cumulative counters that show how a node competes for CPU time.
 *
 * @param loopWaitNanos the time for which the node's thread was runnable without a core
 * @param busyTicks the time of the host's cores that was not idle, including {@code stolenTicks}
 * @param stolenTicks the time for which the hypervisor did not run a runnable core
 */
public record CpuTimes(long loopWaitNanos, long idleTicks, long busyTicks, long stolenTicks) {
  public CpuTimes subtract(CpuTimes earlier) {
    return new CpuTimes(
        loopWaitNanos - earlier.loopWaitNanos,
        idleTicks - earlier.idleTicks,
        busyTicks - earlier.busyTicks,
        stolenTicks - earlier.stolenTicks);
  }
}
