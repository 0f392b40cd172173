package dev.fenceline.client.delivery;

import java.util.List;

/** The effects that one certified block made visible. */
public interface DeliveredBlock {
  long getSequence();

  /** Returns the position to save with this block's effects. */
  Position getPosition();

  /** Returns the restart epoch of the last restore before this block, or 0. */
  long getRestartEpoch();

  /** Decodes the branches that have at least one effect in this block, in order. */
  List<DeliveredBranch> listBranches();

  /** Decodes the state that a zone move has copied in this block. Apply it before the branches. */
  List<ZoneRecordPage> listZoneRecords();

  /** Decodes this block's steps of zone moves. */
  List<ZoneMoveEvent> listZoneMoves();

  /**
   * Returns the certified bytes, for an archive: a serialized {@code fenceline.v1.BlockResults}.
   */
  byte[] encodeBlock();

  /**
   * Returns the number of leading results of {@link #encodeBlock} that were delivered before a
   * restore of the group, and that {@link #listBranches} omits. It is normally 0.
   */
  int getRepeatedResultCount();
}
