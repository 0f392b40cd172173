package dev.fenceline.client.delivery;

/**
 * Orders the instances that have been active for one shared consumer in one group. Equipment that
 * refuses a token below the highest one that it has seen refuses a paused instance's late commands.
 * To refuse those from before a zone move, it also keeps each resource's highest {@link
 * CommandId#commitTimestamp}.
 */
public record FencingToken(long restartEpoch, long consumerEpoch)
    implements Comparable<FencingToken> {
  @Override
  public int compareTo(FencingToken other) {
    return restartEpoch != other.restartEpoch
        ? Long.compare(restartEpoch, other.restartEpoch)
        : Long.compare(consumerEpoch, other.consumerEpoch);
  }

  @Override
  public String toString() {
    return restartEpoch + ":" + consumerEpoch;
  }
}
