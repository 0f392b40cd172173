package dev.fenceline.engine.resource;

import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.wire.BlockedWindow;
import dev.fenceline.protocol.wire.ResourceQuery;
import dev.fenceline.protocol.wire.StoredWindow;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The immutable blocked windows of one resource. They may overlap, and a start and an end identify
 * one. See journal/replanning.md.
 */
public record BlockedWindows(List<StoredWindow> windows) {
  public static final BlockedWindows NONE = new BlockedWindows(List.of());

  private static final int WINDOW_BYTES = 64;

  /** Collects the effects after a version, in commit order, to read the windows at that version. */
  public static final class Undo {
    private final Map<BlockedWindow, Boolean> wasBlocked = new HashMap<>();

    public long getByteCount() {
      return 2L * WINDOW_BYTES * wasBlocked.size();
    }

    public void addEffect(int operation, long start, long end) {
      if (operation == EffectCursor.BLOCK_RESOURCE || operation == EffectCursor.UNBLOCK_RESOURCE) {
        wasBlocked.putIfAbsent(
            createWindow(start, end), operation == EffectCursor.UNBLOCK_RESOURCE);
      }
    }

    public List<BlockedWindow> listWindows(BlockedWindows committed, ResourceQuery query) {
      if (committed.windows.isEmpty() && wasBlocked.isEmpty()) {
        return List.of();
      }
      return Stream.concat(
              committed.windows.stream()
                  .map(stored -> createWindow(stored.getStart(), stored.getEnd())),
              wasBlocked.keySet().stream())
          .distinct()
          .filter(window -> wasBlocked.getOrDefault(window, true))
          .filter(window -> isSelected(query, window.getStart(), window.getEnd()))
          .sorted(
              Comparator.comparingLong(BlockedWindow::getStart)
                  .thenComparingLong(BlockedWindow::getEnd))
          .toList();
    }
  }

  public static BlockedWindows fromRows(List<StoredWindow> windows) {
    return windows.isEmpty() ? NONE : new BlockedWindows(windows);
  }

  /** Returns the resource's windows after the effects that precede {@code effect} in its chain. */
  public static BlockedWindows findBefore(ResolvedEffect effect) {
    return effect.previous == null
        ? effect.resource.blockedWindows
        : findBefore(effect.previous).applyEffect(effect.previous);
  }

  int getByteCount() {
    return windows.size() * WINDOW_BYTES;
  }

  /** Returns the window that has the operands of {@code effect}. */
  public @Nullable StoredWindow findWindow(ResolvedEffect effect) {
    return windows.stream().filter(window -> isNamedBy(window, effect)).findFirst().orElse(null);
  }

  public @Nullable BlockedWindow findOverlap(ResolvedEffect acquire) {
    for (int index = 0; index < windows.size(); index++) {
      StoredWindow window = windows.get(index);
      if (window.getStart() < acquire.second && acquire.first < window.getEnd()) {
        return createWindow(window.getStart(), window.getEnd());
      }
    }
    return null;
  }

  /** Returns the windows after {@code effect}, which may be of any kind. */
  public BlockedWindows applyEffect(ResolvedEffect effect) {
    if (!effect.changesBlockedWindows()) {
      return this;
    }
    Stream<StoredWindow> added =
        effect.operation == EffectCursor.BLOCK_RESOURCE
            ? Stream.of(
                StoredWindow.newBuilder()
                    .setStart(effect.first)
                    .setEnd(effect.second)
                    .setOrigin(effect.leaseOrigin)
                    .build())
            : Stream.empty();
    return fromRows(
        Stream.concat(windows.stream().filter(window -> !isNamedBy(window, effect)), added)
            .sorted(
                Comparator.comparingLong(StoredWindow::getStart)
                    .thenComparingLong(StoredWindow::getEnd))
            .toList());
  }

  private static boolean isNamedBy(StoredWindow window, ResolvedEffect effect) {
    return window.getStart() == effect.first && window.getEnd() == effect.second;
  }

  private static BlockedWindow createWindow(long start, long end) {
    return BlockedWindow.newBuilder().setStart(start).setEnd(end).build();
  }

  public static boolean isSelected(ResourceQuery query, long start, long end) {
    return Math.max(start, query.getFrom()) < Math.min(end, query.getTo());
  }
}
