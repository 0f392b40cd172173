package dev.fenceline.testkit.simulation.world;

/**
 * The behavior of a network without faults.
 *
 * @param jitterNanos the upper bound of a uniform extra delay
 * @param arrivalQuantumNanos arrival times are rounded up to a multiple, so that frames batch
 * @param socketTimeoutNanos how long a socket survives when its frames cannot be delivered
 * @param queueFrameCount the capacity of one direction of a socket
 */
public record NetworkProfile(
    long delayNanos,
    long jitterNanos,
    long arrivalQuantumNanos,
    long socketTimeoutNanos,
    int queueFrameCount) {
  public static final NetworkProfile DEFAULT =
      new NetworkProfile(500_000, 200_000, 1, 5_000_000_000L, 4096);
}
