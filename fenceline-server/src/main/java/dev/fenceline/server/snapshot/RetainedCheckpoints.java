package dev.fenceline.server.snapshot;

import dev.fenceline.engine.retention.StoredHistory;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.SnapshotOffer;
import dev.fenceline.server.storage.StateStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The views of the last few checkpoints, and of older ones that peers were offered or have pinned.
 */
final class RetainedCheckpoints {
  /**
   * An extended pin holds no blocks beyond this count, since the log's index has an entry on the
   * heap for each. Its requester then continues with a transfer of the changes.
   */
  private static final long MAX_EXTENDED_BLOCK_COUNT = 100_000;

  /** An offered checkpoint can be pinned for this long, however many newer ones follow. */
  private static final long OFFER_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Scheduler scheduler;
  private final StateStore store;
  private final long recentLimit;
  private final Deque<Long> recentSequences = new ArrayDeque<>();
  private final NavigableMap<Long, Long> offerNanosBySequence = new TreeMap<>();
  private final Map<Long, StateStore.View> views = new TreeMap<>();
  private final Map<Integer, Pin> pins = new TreeMap<>();

  /** For each requester, the free space below which a nearly full disk ends its latest pin. */
  private final long[] minFreeBytesByRequester = new long[Quorums.GROUP_SIZE];

  private final long reserveBytes;
  private final long minFreeDiskBytes;
  private long firstStoredSequence;
  private boolean hasLatestViewHistory;

  /** No pin is kept with less than {@code reserveBytes} of free space. */
  RetainedCheckpoints(Environment environment, StateStore store, long reserveBytes) {
    this.reserveBytes = reserveBytes;
    scheduler = environment.scheduler();
    this.store = store;
    recentLimit = environment.config().getSetting(Setting.SNAPSHOT_RETAINED_CHECKPOINTS);
    minFreeDiskBytes = environment.config().getSetting(Setting.MIN_FREE_DISK_BYTES);
  }

  /** A view with the complete history replaces those without it, also at the same sequence. */
  void addCheckpoint(long sequence, StateStore.View view) {
    boolean hasHistory = StoredHistory.isComplete(view);
    if (hasHistory && !hasLatestViewHistory) {
      recentSequences.removeIf(recent -> recent <= sequence);
      offerNanosBySequence.headMap(sequence, true).clear();
    }
    if (!recentSequences.isEmpty() && sequence <= recentSequences.getLast()) {
      view.close();
      return;
    }
    hasLatestViewHistory = hasHistory;
    recentSequences.add(sequence);
    StateStore.View replaced = views.put(sequence, view);
    if (replaced != null) {
      replaced.close();
    }
    firstStoredSequence =
        Math.max(StoredHistory.readFirstRetainedSequence(view), StoredHistory.readBoundary(view));
    if (recentSequences.size() > recentLimit) {
      recentSequences.remove();
    }
    releaseUnused();
  }

  SnapshotOffer createOffer() {
    long nowNanos = scheduler.getMonotonicNanos();
    recentSequences.forEach(sequence -> offerNanosBySequence.put(sequence, nowNanos));
    return SnapshotOffer.newBuilder()
        .addAllSequences(recentSequences)
        .setFirstSequence(firstStoredSequence)
        .build();
  }

  long getOldestSequence() {
    long oldest = recentSequences.isEmpty() ? Long.MAX_VALUE : recentSequences.getFirst();
    if (!offerNanosBySequence.isEmpty()) {
      oldest = Math.min(oldest, offerNanosBySequence.firstKey());
    }
    for (Pin pin : pins.values()) {
      if (!pin.isExpired(scheduler.getMonotonicNanos(), false)
          || recentSequences.getLast() - pin.getRetainedSequence() <= MAX_EXTENDED_BLOCK_COUNT) {
        oldest = Math.min(oldest, pin.getRetainedSequence());
      }
    }
    return oldest;
  }

  @Nullable Pin getPin(int requesterIndex) {
    return pins.get(requesterIndex);
  }

  /**
   * Returns the requester's pin for {@code scope}. Only a recent or offered checkpoint gets a new
   * pin, so two requesters cannot keep an old one by taking turns.
   */
  @Nullable Pin acquirePin(int requesterIndex, SnapshotScope scope) {
    Pin pin = pins.get(requesterIndex);
    if (pin == null || !pin.getScope().equals(scope) || !pin.needsView()) {
      if (!isPinnable(scope.sequence())) {
        return null;
      }
      pin = new Pin(scope, scheduler.getMonotonicNanos());
      pins.put(requesterIndex, pin);
      minFreeBytesByRequester[requesterIndex] =
          Math.max(reserveBytes, store.getFreeDiskBytes() / 2);
    }
    pin.recordRequest(scheduler.getMonotonicNanos());
    return pin;
  }

  StateStore.View getView(Pin pin) {
    return Objects.requireNonNull(views.get(pin.getSequence()));
  }

  private boolean isPinnable(long sequence) {
    return recentSequences.contains(sequence) || offerNanosBySequence.containsKey(sequence);
  }

  /** A nearly full group writes little, and may need the requester in order to settle and prune. */
  private boolean lacksSpaceForPin(int requesterIndex) {
    return store.isNearlyFull()
        && store.getFreeDiskBytes() < minFreeBytesByRequester[requesterIndex];
  }

  /** A pin has its extended deadline only while the disk is far from nearly full. */
  private boolean isPinExpired(int requesterIndex, Pin pin, long nowNanos) {
    boolean isExtended =
        store.getAvailableDiskBytes() - minFreeDiskBytes >= minFreeBytesByRequester[requesterIndex];
    return pin.isExpired(nowNanos, isExtended);
  }

  /** A pin costs disk space only as checkpoints accumulate, so it needs no timer. */
  private void releaseUnused() {
    long nowNanos = scheduler.getMonotonicNanos();
    offerNanosBySequence.values().removeIf(nanos -> nowNanos - nanos > OFFER_LIFETIME_NANOS);
    pins.entrySet()
        .removeIf(
            entry ->
                entry.getValue().getRetainedSequence() < recentSequences.getFirst()
                    && (isPinExpired(entry.getKey(), entry.getValue(), nowNanos)
                        || lacksSpaceForPin(entry.getKey())));
    for (long sequence : List.copyOf(views.keySet())) {
      if (!isPinnable(sequence)
          && pins.values().stream()
              .noneMatch(pin -> pin.needsView() && pin.getSequence() == sequence)) {
        Objects.requireNonNull(views.remove(sequence)).close();
      }
    }
  }
}
