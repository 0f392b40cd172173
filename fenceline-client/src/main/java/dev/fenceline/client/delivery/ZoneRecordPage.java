package dev.fenceline.client.delivery;

import dev.fenceline.client.ResourceState;
import dev.fenceline.client.TimeWindow;
import java.util.List;

/**
 * State of a zone that is moving into the group. It holds no command. Only a consumer that keeps
 * state for each group needs it: one that reads both groups has seen the effects themselves.
 *
 * <p>Page 0 discards the resources of any earlier pages whose move was not activated. A resource's
 * first record in a move replaces its leases. The state is exact once the zone is {@link
 * ZoneMoveEvent.Kind#ACTIVATED}. A restore can repeat pages, so skip those of an activated move or
 * through {@link StateCopy#activatedMoveId}, and a known index above 0.
 *
 * @param resources in order; a resource can occur repeatedly, also in later pages
 */
public record ZoneRecordPage(int moveId, long index, List<ResourceRecord> resources) {
  /**
   * Replaces a resource's version, balance and blocked windows, and changes some of its leases.
   * Only its last record in a move is sure to have the windows.
   */
  public record ResourceRecord(
      String resource,
      long version,
      long balance,
      List<TimeWindow> blockedWindows,
      List<LeaseChange> leaseChanges) {}

  /** A put may repeat an existing lease, and a deletion may name an absent one. */
  public record LeaseChange(ResourceState.Lease lease, boolean isDeleted) {}
}
