package dev.fenceline.ledger;

import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.FailoverResult;
import dev.fenceline.protocol.wire.FailoverState;
import dev.fenceline.protocol.wire.FailoverUpdate;
import dev.fenceline.protocol.wire.LedgerRole;
import dev.fenceline.protocol.wire.Outage;
import dev.fenceline.protocol.wire.OutageList;
import java.io.IOException;
import java.util.Collection;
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
  /** Another change has been stored since the sender began this one. */
  static final class OutdatedChangeException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /**
   * The change shortens outages that an earlier release has let grow beyond the group's list. No
   * standby can start from such a list, so only this journal has them, and it takes the change.
   */
  static final class OverflowedListException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private record Update(
      boolean isRequired,
      @Nullable Outage change,
      @Nullable LedgerRole observed,
      CompletableFuture<?> timeout) {}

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

  /**
   * Returns {@code outages} after {@code change}.
   *
   * @throws IllegalArgumentException if they grow beyond what the group can store
   */
  static List<Outage> applyChange(int group, List<Outage> outages, Outage change) {
    Map<String, Outage> changed = new TreeMap<>();
    outages.forEach(outage -> changed.put(outage.getResource(), outage));
    changed.compute(change.getResource(), (_, _) -> change.getIsDown() ? change : null);
    if (measureList(changed.values())
        > Math.max(Limits.MAX_OUTAGE_LIST_BYTES, measureList(outages))) {
      throw new IllegalArgumentException(
          "the outages of group=%d would exceed %d bytes; set a resource up, or shorten a reason"
              .formatted(group, Limits.MAX_OUTAGE_LIST_BYTES));
    }
    return List.copyOf(changed.values());
  }

  /** Returns the largest size with which a list can hold {@code outages}. */
  private static int measureList(Collection<Outage> outages) {
    return OutageList.newBuilder()
        .setSequence(Long.MAX_VALUE)
        .setIsShared(true)
        .addAllOutages(outages)
        .build()
        .getSerializedSize();
  }

  /** Publishes in the background after an upgrade, a restore, or a change of the shards. */
  void publishIfOutdated(List<Outage> outages, long restartEpoch) {
    localOutages = outages;
    FailoverState state = listedState;
    boolean isOutdated =
        (state == null || state.getRestartEpoch() < restartEpoch)
            ? !outages.isEmpty() || restartEpoch > 0 || (state == null && isShared())
            : needsUpdate(state);
    if (failover.isEnabled() && isOutdated && lastUpdate.isDone()) {
      var _ = enqueueUpdate(new Update(false, null, null, new CompletableFuture<>()));
    }
  }

  /**
   * Completes with the block that has stored the list, or 0. It stores an unchanged list too, which
   * makes the group ignore each earlier update that is still in flight.
   *
   * @param change a change that the journal lacks, if the outages are shared
   * @param observed if the group has stored a list after its position, the future fails with {@link
   *     OutdatedChangeException}
   * @param timeout once it is done, no further attempt starts
   */
  CompletableFuture<Long> publishChange(
      List<Outage> outages,
      @Nullable Outage change,
      @Nullable LedgerRole observed,
      CompletableFuture<?> timeout) {
    localOutages = outages;
    return failover.isEnabled()
        ? enqueueUpdate(new Update(true, change, observed, timeout))
        : CompletableFuture.completedFuture(0L);
  }

  private CompletableFuture<Long> enqueueUpdate(Update update) {
    CompletableFuture<Long> result =
        lastUpdate.handle((_, _) -> update).thenCompose(this::runAttempt);
    lastUpdate = result;
    return result.copy();
  }

  private CompletableFuture<Long> runAttempt(Update update) {
    if (update.timeout().isDone()) {
      return CompletableFuture.failedFuture(new IOException("the group did not answer in time"));
    }
    return failover
        .submitUpdate(FailoverUpdate.newBuilder())
        .thenCompose(
            read -> {
              FailoverState state = read.getState();
              listedState = state;
              if (!update.isRequired() && !needsUpdate(state)) {
                return CompletableFuture.completedFuture(state.getOutages().getSequence());
              }
              checkUnchanged(state, update.observed());
              OutageList list = createList(state, update.change());
              return update.timeout().isDone()
                  ? runAttempt(update)
                  : failover
                      .submitUpdate(
                          FailoverUpdate.newBuilder()
                              .setRestartEpoch(state.getRestartEpoch())
                              .setOutages(list))
                      .thenCompose(result -> finishAttempt(result, update));
            });
  }

  private CompletableFuture<Long> finishAttempt(FailoverResult result, Update update) {
    listedState = result.getState();
    return result.getHasReplacedOutages()
        ? CompletableFuture.completedFuture(result.getState().getOutages().getSequence())
        : runAttempt(update);
  }

  private static void checkUnchanged(FailoverState state, @Nullable LedgerRole observed) {
    if (observed != null
        && (state.getRestartEpoch() > observed.getEpoch()
            || state.getOutages().getSequence() > observed.getSequence())) {
      throw new OutdatedChangeException();
    }
  }

  private boolean needsUpdate(FailoverState state) {
    if (isShared() && !followsGroup(state) && !isPreferredPublisher()) {
      return false;
    }
    if (state.hasOutages()) {
      return !createList(state, null).equals(state.getOutages());
    }
    // After a restore, only a list shows a recovery that the sole shard had no outage.
    return !localOutages.isEmpty() || (state.getRestartEpoch() > 0 && !isShared());
  }

  private boolean followsGroup(FailoverState state) {
    return isShared() && state.hasOutages() && !state.getOutages().getIsOverflowed();
  }

  /** Returns the list that should replace that of {@code state}. */
  private OutageList createList(FailoverState state, @Nullable Outage change) {
    List<Outage> outages = followsGroup(state) ? state.getOutages().getOutagesList() : localOutages;
    OutageList.Builder list =
        OutageList.newBuilder()
            .setSequence(state.getOutages().getSequence())
            .addAllOutages(change == null ? outages : applyChange(group, outages, change))
            .setIsShared(isShared());
    if (list.build().getSerializedSize() <= Limits.MAX_OUTAGE_LIST_BYTES) {
      return list.build();
    }
    if (change != null) {
      throw new OverflowedListException();
    }
    return list.clearOutages().setIsShared(false).setIsOverflowed(true).build();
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
