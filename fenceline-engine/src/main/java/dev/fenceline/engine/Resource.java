package dev.fenceline.engine;

import dev.fenceline.engine.calendar.Calendar;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.RowCache;
import dev.fenceline.protocol.wire.ResourceRow;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The cached state of one resource. Its balance, calendar and blocked windows include every commit
 * that this group knows of. Its version and history include only the commits that are applied, and
 * so visible.
 */
final class Resource extends RowCache.Entry {
  /** The memory of a cached resource with the longest name. */
  static final int BASE_BYTES = 1024;

  final byte[] name;
  final int terminalIndex;
  final ResourceHistory history;

  /** Set by {@link ResolvedEffect#indexName}. */
  int nameHash;

  int segmentLengths;
  long zoneHead;
  long zoneTail;
  long nameHead;
  long nameTail;

  long version;
  long balance;

  /** Null if the resource never had a lease. */
  @Nullable Calendar calendar;

  BlockedWindows blockedWindows = BlockedWindows.NONE;

  /** Null if the resource has no unsettled entry and no claim. */
  @Nullable Contention contention;

  /** Cached by {@link ZoneOwnership}, once the cluster has a zone move. */
  @Nullable ZonePlacement placement;

  /** The last part that {@link PartResolver} saw this resource in, and the effect's position. */
  long lastPartNumber;

  int lastEffectIndex;

  private final Consumer<Resource> evictionListener;

  Resource(
      Consumer<Resource> evictionListener,
      byte[] name,
      int terminalIndex,
      ResourceHistory history) {
    this.evictionListener = evictionListener;
    this.name = name;
    this.terminalIndex = terminalIndex;
    this.history = history;
  }

  static byte[] createRowKey(byte[] name) {
    return KeySpace.RESOURCE.createKey(name, 0);
  }

  String getName() {
    return new String(name, StandardCharsets.UTF_8);
  }

  int getByteCount() {
    return BASE_BYTES + blockedWindows.getByteCount();
  }

  /** Returns the version that the resource has once its queued commits are applied. */
  long getCommittedVersion() {
    return contention == null ? version : version + contention.queue.getCommitCount();
  }

  Contention getOrCreateContention() {
    if (contention == null) {
      contention = new Contention();
    }
    return contention;
  }

  void dropContentionIfEmpty() {
    if (contention != null && contention.isEmpty()) {
      contention = null;
    }
  }

  /** Returns a change that writes the current state, and may run on another thread. */
  Consumer<Checkpoint.Writer> captureRow() {
    long capturedVersion = version;
    long capturedBalance = balance;
    boolean hasCalendar = calendar != null;
    BlockedWindows capturedWindows = blockedWindows;
    Consumer<ResourceRow.Builder> historyState = history.captureState();
    return writer -> {
      ResourceRow.Builder row =
          ResourceRow.newBuilder()
              .setVersion(capturedVersion)
              .setBalance(capturedBalance)
              .setHasCalendar(hasCalendar);
      capturedWindows.windows().forEach(row::addBlockedWindows);
      historyState.accept(row);
      writer.put(createRowKey(name), row.build().toByteArray());
    };
  }

  @Override
  protected boolean tryEvict(boolean isIdle) {
    if (!isIdle || contention != null || (calendar != null && calendar.getCachedPageCount() > 0)) {
      return false;
    }
    evictionListener.accept(this);
    return true;
  }
}
