package dev.fenceline.gateway.effects;

import dev.fenceline.client.delivery.SnapshotCursor;
import org.jspecify.annotations.Nullable;

/**
 * Selects the effects of a watch.
 *
 * @param prefix of the resources' names
 * @param snapshot holds the commits that the reader already has
 */
record EffectFilter(String prefix, @Nullable SnapshotCursor snapshot) {
  boolean matchesResource(String resource) {
    return resource.startsWith(prefix);
  }

  boolean matchesCommit(long commitTimestamp) {
    return snapshot == null || !snapshot.includesCommit(commitTimestamp);
  }
}
