package dev.fenceline.engine.resource;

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
public final class Resource extends RowCache.Entry {
  /** The memory of a cached resource with the longest name. */
  public static final int BASE_BYTES = 1024;

  public final byte[] name;
  public final int terminalIndex;
  public final ResourceHistory history;

  /** Set by {@link ResolvedEffect#indexName}. */
  public int nameHash;

  int segmentLengths;
  long zoneHead;
  long zoneTail;
  public long nameHead;
  long nameTail;

  public long version;
  public long balance;

  /** Null if the resource never had a lease. */
  public @Nullable Calendar calendar;

  public BlockedWindows blockedWindows = BlockedWindows.NONE;

  /** Null if the resource has no unsettled entry and no claim. */
  public @Nullable Contention contention;

  /** Cached by {@code ZoneOwnership}, once the cluster has a zone move. */
  public @Nullable ZonePlacement placement;

  /** The last part that {@code PartResolver} saw this resource in, and the effect's position. */
  public long lastPartNumber;

  public int lastEffectIndex;

  private final Consumer<Resource> evictionListener;

  public Resource(
      Consumer<Resource> evictionListener,
      byte[] name,
      int terminalIndex,
      ResourceHistory history) {
    this.evictionListener = evictionListener;
    this.name = name;
    this.terminalIndex = terminalIndex;
    this.history = history;
  }

  public static byte[] createRowKey(byte[] name) {
    return KeySpace.RESOURCE.createKey(name, 0);
  }

  public String getName() {
    return new String(name, StandardCharsets.UTF_8);
  }

  public int getByteCount() {
    return BASE_BYTES + blockedWindows.getByteCount();
  }

  /** Returns the version that the resource has once its queued commits are applied. */
  public long getCommittedVersion() {
    return contention == null ? version : version + contention.queue.getCommitCount();
  }

  public Contention getOrCreateContention() {
    if (contention == null) {
      contention = new Contention();
    }
    return contention;
  }

  public void dropContentionIfEmpty() {
    if (contention != null && contention.isEmpty()) {
      contention = null;
    }
  }

  /** Returns a change that writes the current state, and may run on another thread. */
  public Consumer<Checkpoint.Writer> captureRow() {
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
