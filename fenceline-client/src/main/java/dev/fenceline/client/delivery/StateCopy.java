package dev.fenceline.client.delivery;

import dev.fenceline.client.ResourceState;
import dev.fenceline.client.internal.NettyClients;
import dev.fenceline.client.stream.HeapCopyStore;
import dev.fenceline.protocol.Principal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * A group's whole state at one block, from which a consumer starts if earlier blocks are pruned.
 *
 * @param position the block, after which a subscription continues
 * @param resources every resource that has a version, with all of its leases, in name order
 * @param maxCommitTimestamp at least the commit timestamp of every effect that the copy includes
 * @param restartEpoch that of the group's last restore, or 0
 * @param maxRestoredTimestamp a later delivery with at most this commit timestamp can repeat a
 *     command that ran in the history that the restore lost; 0 if the group was never restored
 * @param activatedMoveId the last zone move into the group that the copy includes, or 0. A restore
 *     can repeat its pages and those of earlier moves, which the consumer must skip.
 */
public record StateCopy(
    Position position,
    List<ResourceState> resources,
    long maxCommitTimestamp,
    long restartEpoch,
    long maxRestoredTimestamp,
    int activatedMoveId) {
  /**
   * Reads the state of {@code group} into memory while the group keeps committing. It trusts no
   * single replica.
   *
   * @param principal a consumer of the group, or the operator
   * @param timeout for each request
   * @throws java.util.concurrent.CompletionException if a read or the stream fails, with {@link
   *     DeliveryException.Code#UNAVAILABLE} while a reservation from before a restore of the group
   *     is unsettled, or with an {@link OutOfMemoryError} as its cause if the state needs over half
   *     of the heap limit
   */
  public static StateCopy readState(
      Path directory, Principal principal, int group, Duration timeout) {
    var store = new HeapCopyStore(Runtime.getRuntime().maxMemory() / 2);
    return store.createState(
        NettyClients.readState(
            directory, principal, group, timeout, /* isForShard= */ false, store));
  }
}
