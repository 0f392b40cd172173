package dev.fenceline.gateway.api;

import dev.fenceline.client.BranchId;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.Outcome;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The latest winners that have committed under another id than that of their launch, after a zone
 * move. A retry names only the launched id, which {@link LaunchedIdSearch} may fail to derive. Use
 * it on the event loop.
 */
final class WinnerAliases {
  private static final int MAX_COUNT = 16_384;

  /** The committed id by the launched one, oldest first. */
  private final SequencedMap<BranchId, BranchId> committedIds = new LinkedHashMap<>();

  /**
   * Takes the {@code outcome} of a commit of {@code ranking} from the launch of {@code launched}.
   */
  void addOutcome(DecisionId launched, List<BranchId> ranking, Outcome outcome) {
    if (outcome instanceof Outcome.Committed winner
        && winner.decision().date() == launched.date()
        && !ranking.contains(winner.branchId())) {
      committedIds.put(ranking.get(winner.branchIndex().orElseThrow()), winner.branchId());
      if (committedIds.size() > MAX_COUNT) {
        committedIds.pollFirstEntry();
      }
    }
  }

  List<BranchId> resolveIds(List<BranchId> ranking) {
    return ranking.stream().map(id -> committedIds.getOrDefault(id, id)).toList();
  }
}
