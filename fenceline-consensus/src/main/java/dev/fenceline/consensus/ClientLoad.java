package dev.fenceline.consensus;

import dev.fenceline.protocol.Principal;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Estimates a leader's load from the clients' input to this replica, which no replica can forge or
 * repeat. A leader saturates while its followers are still prompt, so their own delays do not
 * suffice. See journal/overload-control.md.
 */
final class ClientLoad {
  /** Above this load, 2.5 times the design load, the limits on a leader grow in proportion. */
  private static final double BASE_BYTES_PER_SECOND = 1_000_000;

  /** A client that sends at least this often costs a leader a packet in most of its blocks. */
  private static final double ACTIVE_FRAMES_PER_SECOND = 4;

  /** This many such clients count as the base load, since their requests share no packets. */
  private static final double BASE_CLIENT_COUNT = 5;

  private static final double MAX_FACTOR = 4;
  private static final double AVERAGING_SECONDS = 1;

  /** A stalled leader relays nothing, so the factors must outlast a stall. */
  private static final double MEMORY_SECONDS = 10;

  private static final double IDLE_FRAMES_PER_SECOND = 0.01;

  private final Map<Principal, Double> frameRatesByClient = new LinkedHashMap<>();
  private double bytesPerSecond;
  private double volumeFactor = 1;
  private double delayFactor = 1;

  void recordFrame(Principal client, long byteCount) {
    bytesPerSecond += byteCount / AVERAGING_SECONDS;
    frameRatesByClient.merge(client, 1 / AVERAGING_SECONDS, Double::sum);
  }

  void onTick(long tickNanos) {
    double tickSeconds = tickNanos / 1e9;
    double clientCount = 0;
    for (double rate : frameRatesByClient.values()) {
      clientCount += Math.min(1, rate / ACTIVE_FRAMES_PER_SECOND);
    }
    double volume = bytesPerSecond / BASE_BYTES_PER_SECOND;
    volumeFactor = computeFactor(volumeFactor, volume, tickSeconds);
    delayFactor =
        computeFactor(
            delayFactor, volume + Math.max(0, clientCount - 1) / BASE_CLIENT_COUNT, tickSeconds);
    double divisor = 1 + tickSeconds / AVERAGING_SECONDS;
    bytesPerSecond /= divisor;
    frameRatesByClient.replaceAll((_, rate) -> rate / divisor);
    frameRatesByClient.values().removeIf(rate -> rate < IDLE_FRAMES_PER_SECOND);
  }

  /** Returns the factor for a leader's silence, which only large blocks prolong. */
  double getVolumeFactor() {
    return volumeFactor;
  }

  /** Returns the factor for a leader's delays, which also grow with the number of its clients. */
  double getDelayFactor() {
    return delayFactor;
  }

  /** Returns a share that grows from 0 at the base load to 1 at the highest factor. */
  double getShare() {
    return (delayFactor - 1) / (MAX_FACTOR - 1);
  }

  private static double computeFactor(double previousFactor, double load, double tickSeconds) {
    return Math.clamp(
        Math.max(load, previousFactor / (1 + tickSeconds / MEMORY_SECONDS)), 1, MAX_FACTOR);
  }
}
