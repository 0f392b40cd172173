package dev.fenceline.client.internal.query;

import dev.fenceline.client.DecisionId;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The steps that the latest remainders had skipped at their timeouts. Each can cost an attempt, so
 * a repeated call starts from them. It is thread-safe.
 */
public final class UnfinishedPlans {
  private static final int MAX_PLAN_COUNT = 64;

  /** Oldest first. */
  private final Map<DecisionId, Set<Reversal.Step>> skipsByCompensation = new LinkedHashMap<>();

  synchronized Set<Reversal.Step> takeSkips(DecisionId id) {
    return Objects.requireNonNullElse(skipsByCompensation.remove(id), Set.of());
  }

  synchronized void saveSkips(DecisionId id, Set<Reversal.Step> skips) {
    if (!skips.isEmpty()) {
      skipsByCompensation.put(id, skips);
    }
    if (skipsByCompensation.size() > MAX_PLAN_COUNT) {
      skipsByCompensation.remove(skipsByCompensation.keySet().iterator().next());
    }
  }
}
