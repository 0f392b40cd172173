package dev.fenceline.testkit.workload;

import dev.fenceline.client.Branch;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.effect.Effect;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;

/**
 * Applies decisions one at a time, at their scheduled choice times, to an empty state. It shares no
 * code with the engine.
 */
public final class SerialReference {
  /** The disposition of a decision. */
  public enum Disposition {
    COMMITTED,
    INFEASIBLE,
    ABORTED,
    ABANDONED
  }

  /** Receives each distinct decision once. */
  @FunctionalInterface
  public interface Listener {
    /** {@code winningRank} counts from 1, and is 0 unless the decision committed. */
    void onDecision(PlannedDecision decision, Disposition disposition, int winningRank);
  }

  private static final class Resource {
    final TreeMap<Long, Effect.AcquireLease> leases = new TreeMap<>();
    final Set<TimeWindow> blockedWindows = new HashSet<>();
    long balance;
    long version;
  }

  private record Pending(PlannedDecision decision, long index) {}

  private final Map<String, Resource> resources = new HashMap<>();
  private final Set<String> decidedNames = new HashSet<>();
  private final Map<String, Integer> abandonedLineCounts = new HashMap<>();

  /** Consumes {@code source}. */
  public void applyAll(DecisionSource source, Listener listener) {
    PriorityQueue<Pending> pending =
        new PriorityQueue<>(
            Comparator.comparingLong((Pending entry) -> entry.decision().getChoiceNanos())
                .thenComparingLong(Pending::index));
    for (long index = 0; ; index++) {
      PlannedDecision next = source.readDecision();
      long now = next == null ? Long.MAX_VALUE : next.launchNanos();
      while (!pending.isEmpty() && pending.element().decision().getChoiceNanos() <= now) {
        applyDecision(pending.remove().decision(), listener);
      }
      if (next == null) {
        return;
      }
      pending.add(new Pending(next, index));
    }
  }

  private void applyDecision(PlannedDecision decision, Listener listener) {
    if (decision.action() == PlannedDecision.Action.ABANDON) {
      if (decision.lineCount() == 1
          || abandonedLineCounts.merge(decision.name(), 1, Integer::sum) == decision.lineCount()) {
        listener.onDecision(decision, Disposition.ABANDONED, 0);
      }
      return;
    }
    if (decision.lineCount() > 1 && !decidedNames.add(decision.name())) {
      return;
    }
    if (decision.action() == PlannedDecision.Action.ABORT) {
      listener.onDecision(decision, Disposition.ABORTED, 0);
      return;
    }
    for (int index = 0; index < decision.branches().size(); index++) {
      if (applyBranch(decision.branches().get(index))) {
        listener.onDecision(decision, Disposition.COMMITTED, index + 1);
        return;
      }
    }
    listener.onDecision(decision, Disposition.INFEASIBLE, 0);
  }

  private boolean applyBranch(Branch branch) {
    Deque<Runnable> undoLog = new ArrayDeque<>();
    Set<Resource> changed = new HashSet<>();
    for (Effect effect : branch.effects()) {
      Resource resource = resources.computeIfAbsent(effect.resource(), _ -> new Resource());
      if (!applyEffect(resource, effect, undoLog)) {
        undoLog.forEach(Runnable::run);
        return false;
      }
      if (!(effect instanceof Effect.ExpectVersion)) {
        changed.add(resource);
      }
    }
    changed.forEach(resource -> resource.version++);
    return true;
  }

  private static boolean applyEffect(Resource resource, Effect effect, Deque<Runnable> undoLog) {
    switch (effect) {
      case Effect.AcquireLease lease -> {
        Map.Entry<Long, Effect.AcquireLease> previous = resource.leases.lowerEntry(lease.end());
        if ((previous != null && previous.getValue().end() > lease.start())
            || resource.blockedWindows.stream()
                .anyMatch(window -> window.start() < lease.end() && lease.start() < window.end())) {
          return false;
        }
        resource.leases.put(lease.start(), lease);
        undoLog.push(() -> resource.leases.remove(lease.start()));
      }
      case Effect.ReleaseLease release -> {
        Effect.AcquireLease lease = resource.leases.get(release.start());
        if (lease == null
            || !lease.holder().equals(release.holder())
            || lease.end() != release.end().orElse(lease.end())) {
          return false;
        }
        resource.leases.remove(lease.start());
        undoLog.push(() -> resource.leases.put(lease.start(), lease));
      }
      case Effect.PostLedgerLine line -> {
        long before = resource.balance;
        long after = before + line.amount();
        boolean hasOverflowed = line.amount() >= 0 ? after < before : after > before;
        if (hasOverflowed || after < line.minBalance()) {
          return false;
        }
        resource.balance = after;
        undoLog.push(() -> resource.balance = before);
      }
      case Effect.ExpectVersion expectation -> {
        return resource.version == expectation.version();
      }
      case Effect.BlockResource block -> {
        TimeWindow window = new TimeWindow(block.start(), block.end());
        if (resource.blockedWindows.size() == Limits.MAX_BLOCKED_WINDOWS
            || !resource.blockedWindows.add(window)) {
          return false;
        }
        undoLog.push(() -> resource.blockedWindows.remove(window));
      }
      case Effect.UnblockResource unblock -> {
        TimeWindow window = new TimeWindow(unblock.start(), unblock.end());
        if (!resource.blockedWindows.remove(window)) {
          return false;
        }
        undoLog.push(() -> resource.blockedWindows.add(window));
      }
      case Effect.ExternalCommand _, Effect.VoidWindow _ -> {}
    }
    return true;
  }
}
