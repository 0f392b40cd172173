package dev.fenceline.ledger;

import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.FailoverResult;
import dev.fenceline.protocol.wire.FailoverState;
import dev.fenceline.protocol.wire.FailoverUpdate;
import dev.fenceline.protocol.wire.Outage;
import dev.fenceline.protocol.wire.OutageList;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a group's outages in its replicated state, so that they outlive a shard's disk. A sole
 * shard changes its journal first, and the group's list follows. With several shards the list comes
 * first, and each journal adopts it from the stream. Use it on the worker thread.
 */
final class OutagePublisher {
  private final ShardFailover failover;
  private final Environment environment;
  private final int group;

  /** The journal's outages at the last call. */
  private volatile List<Outage> localOutages = List.of();

  /** The last result that has listed the group's outages. */
  private volatile @Nullable FailoverState listedState;

  /** Updates run one at a time, so that an older list never replaces a newer one. */
  private CompletableFuture<?> lastUpdate = CompletableFuture.completedFuture(null);

  OutagePublisher(ShardFailover failover, Environment environment, int group) {
    this.failover = failover;
    this.environment = environment;
    this.group = group;
  }

  boolean isShared() {
    return failover.isEnabled() && listShards().size() > 1;
  }

  /** Publishes in the background after an upgrade, a restore, or a change of the shards. */
  void publishIfOutdated(List<Outage> outages, long restartEpoch) {
    localOutages = outages;
    FailoverState state = listedState;
    boolean isOutdated =
        (state == null || state.getRestartEpoch() < restartEpoch)
            ? !outages.isEmpty() || (state == null && isShared())
            : createList(state, null) != null;
    if (failover.isEnabled() && isOutdated && lastUpdate.isDone()) {
      var _ = publishOutages(outages, null, new CompletableFuture<>());
    }
  }

  /**
   * Completes with the block that has stored the list, or 0.
   *
   * @param change a change that the journal lacks, if the outages are shared
   * @param timeout once it is done, no further attempt starts
   */
  CompletableFuture<Long> publishOutages(
      List<Outage> outages, @Nullable Outage change, CompletableFuture<?> timeout) {
    localOutages = outages;
    if (!failover.isEnabled()) {
      return CompletableFuture.completedFuture(0L);
    }
    CompletableFuture<Long> update =
        lastUpdate.handle((_, _) -> change).thenCompose(_ -> runAttempt(change, timeout));
    lastUpdate = update;
    return update.copy();
  }

  private CompletableFuture<Long> runAttempt(
      @Nullable Outage change, CompletableFuture<?> timeout) {
    if (timeout.isDone()) {
      return CompletableFuture.failedFuture(new IOException("the group did not answer in time"));
    }
    return failover
        .submitUpdate(FailoverUpdate.newBuilder())
        .thenCompose(
            read -> {
              FailoverState state = read.getState();
              listedState = state;
              OutageList list = createList(state, change);
              if (list == null) {
                return CompletableFuture.completedFuture(state.getOutages().getSequence());
              }
              return timeout.isDone()
                  ? runAttempt(change, timeout)
                  : failover
                      .submitUpdate(
                          FailoverUpdate.newBuilder()
                              .setRestartEpoch(state.getRestartEpoch())
                              .setOutages(list))
                      .thenCompose(result -> finishAttempt(result, change, timeout));
            });
  }

  private CompletableFuture<Long> finishAttempt(
      FailoverResult result, @Nullable Outage change, CompletableFuture<?> timeout) {
    listedState = result.getState();
    return result.getHasReplacedOutages()
        ? CompletableFuture.completedFuture(result.getState().getOutages().getSequence())
        : runAttempt(change, timeout);
  }

  /** Returns the list that should replace that of {@code state}, or null if there is none. */
  private @Nullable OutageList createList(FailoverState state, @Nullable Outage change) {
    OutageList current = state.getOutages();
    boolean isShared = isShared();
    boolean followsGroup = isShared && state.hasOutages() && !current.getIsOverflowed();
    if (isShared && !followsGroup && change == null && !isPreferredPublisher()) {
      return null;
    }
    Map<String, Outage> outages = new TreeMap<>();
    (followsGroup ? current.getOutagesList() : localOutages)
        .forEach(outage -> outages.put(outage.getResource(), outage));
    if (change != null) {
      outages.compute(change.getResource(), (_, _) -> change.getIsDown() ? change : null);
    }
    OutageList.Builder list =
        OutageList.newBuilder()
            .setSequence(current.getSequence())
            .addAllOutages(outages.values())
            .setIsShared(isShared);
    if (list.build().getSerializedSize() > Limits.MAX_OUTAGE_LIST_BYTES) {
      if (change != null) {
        throw new IllegalArgumentException(
            "the outages of group=%d would exceed %d bytes; set a resource up, or shorten a reason"
                .formatted(group, Limits.MAX_OUTAGE_LIST_BYTES));
      }
      list.clearOutages().setIsShared(false).setIsOverflowed(true);
    }
    boolean isEmptyAndAbsent = !state.hasOutages() && change == null && outages.isEmpty();
    return isEmptyAndAbsent || list.build().equals(current) ? null : list.build();
  }

  /** Selects the shard that stores a group's first list. A standby may have no outages yet. */
  private boolean isPreferredPublisher() {
    return failover.getRole().getIsActive()
        || listShards().getFirst().equals(environment.keyring().getPrincipal());
  }

  private List<Principal> listShards() {
    return GroupAssignments.listShards(environment.config(), group);
  }
}
