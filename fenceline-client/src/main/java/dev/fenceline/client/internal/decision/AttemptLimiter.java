package dev.fenceline.client.internal.decision;

import dev.fenceline.protocol.runtime.Scheduler;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Limits the effects of a client's concurrent cross-group attempts, first come, first served. An
 * attempt's deadlines run while it is queued in a group, so a burst has to wait here instead. Each
 * set of groups has its own limit, so that a stalled group delays no other. See
 * journal/attempt-limit.md.
 */
final class AttemptLimiter {
  static final int MAX_EFFECT_COUNT = 4096;

  /** One call's share of a limit. */
  final class Permit {
    private final Usage usage;
    private final int effectCount;
    private final Runnable onGranted;
    private boolean isGranted;

    private Permit(Usage usage, int effectCount, Runnable onGranted) {
      this.usage = usage;
      this.effectCount = effectCount;
      this.onGranted = onGranted;
    }

    boolean isGranted() {
      return isGranted;
    }

    /** Returns the share, or stops waiting for it. Call it once. */
    void releaseShare() {
      if (!isGranted) {
        usage.waitingPermits.remove(this);
        return;
      }
      usage.effectCount -= effectCount;
      while (usage.effectCount < MAX_EFFECT_COUNT && !usage.waitingPermits.isEmpty()) {
        Permit next = usage.waitingPermits.iterator().next();
        usage.waitingPermits.remove(next);
        next.grantShare();
        scheduler.execute(next.onGranted);
      }
      if (usage.effectCount == 0) {
        usagesByGroups.remove(usage.groups);
      }
    }

    private void grantShare() {
      isGranted = true;
      usage.effectCount += effectCount;
    }
  }

  private static final class Usage {
    final BitSet groups;
    final Set<Permit> waitingPermits = new LinkedHashSet<>();
    int effectCount;

    Usage(BitSet groups) {
      this.groups = groups;
    }
  }

  private final Scheduler scheduler;
  private final Map<BitSet, Usage> usagesByGroups = new HashMap<>();

  AttemptLimiter(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** {@code onGranted} runs only if the returned permit is not granted yet. */
  Permit requestPermit(CandidateSelector selection, Runnable onGranted) {
    int effectCount = 0;
    for (EncodedBranch candidate : selection.getCandidates()) {
      for (EncodedBranch.Part part : candidate.parts) {
        effectCount += part.getEffectCount();
      }
    }
    Usage usage = usagesByGroups.computeIfAbsent(selection.getGroups(), Usage::new);
    Permit permit = new Permit(usage, effectCount, onGranted);
    if (usage.effectCount < MAX_EFFECT_COUNT) {
      permit.grantShare();
    } else {
      usage.waitingPermits.add(permit);
    }
    return permit;
  }
}
