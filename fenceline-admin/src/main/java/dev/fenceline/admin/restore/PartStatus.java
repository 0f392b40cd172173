package dev.fenceline.admin.restore;

import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.MissingPart;

/**
 * What has become of one part that a restore has lost.
 *
 * @param detail the group's refusal if {@code state} is {@code INFEASIBLE}, and otherwise a remedy
 *     or empty
 */
public record PartStatus(int group, MissingPart missing, State state, String detail) {
  /** In every state but {@code REPAIRED} and {@code MOVED}, the part's effects are absent. */
  public enum State {
    REPAIRED("its repair has committed"),
    PLANNED("a history has supplied them for its repair, which has not committed yet"),
    OUTDATED(
        "it gets no repair, because a later restore may have lost its compensation or the abort of its repair; if its planner still needs the effects, commit them under a new decision"),
    ABORTED("its repair is aborted"),
    COMPENSATED("the compensation leaves nothing to repair"),
    INFEASIBLE("its repair is infeasible: "),
    NO_HISTORY("no history has supplied them for `fenceline group repair`"),
    MOVED(
        "it gets no repair; if it has effects outside the moved zones, commit only those under a new decision"),
    NO_REPAIR(
        "it gets no repair; check the histories of its resources before you commit them under a new decision");

    private final String description;

    State(String description) {
      this.description = description;
    }
  }

  /** Returns the state of a part whose repair has not been tried. */
  static State predictState(MissingPart missing) {
    if (missing.getMovedSelectorsCount() > 0
        && (!missing.hasRepair() || hasOnlyMovedEffects(missing))) {
      return State.MOVED;
    }
    if (!missing.hasRepair()) {
      return State.NO_REPAIR;
    }
    return missing.getPart().isEmpty() ? State.NO_HISTORY : State.PLANNED;
  }

  private static boolean hasOnlyMovedEffects(MissingPart missing) {
    return !missing.getPart().isEmpty() && Restores.listRepairEffects(missing).isEmpty();
  }

  /** Returns this status for a repair that must not commit any more. */
  PartStatus skipRepair(State reason, String newDetail) {
    return state == State.PLANNED || isRepairPending()
        ? new PartStatus(group, missing, reason, newDetail)
        : this;
  }

  /** Returns whether {@code group repair} can still commit the part. */
  public boolean isRepairPending() {
    return state == State.INFEASIBLE || state == State.NO_HISTORY;
  }

  String describeCause() {
    return (Restores.findPart(missing.getOutcome(), group).isPresent()
            ? "a restore has lost its effects in group="
            : "no source has all of its parts, so it may have had effects in group=")
        + group
        + ", and "
        + state.description
        + detail
        + (missing.getMovedSelectorsCount() == 0
            ? ""
            : "; a zone move has copied any effects in "
                + String.join(" and ", missing.getMovedSelectorsList())
                + ", so never commit those again");
  }

  /** Returns one line for a terminal. */
  public String formatLine() {
    return "%s: %s has committed, but %s%s"
        .formatted(
            state == State.REPAIRED ? "REPAIRED" : "MISSING EFFECTS",
            RecoveryReport.describeDecision(missing.getDecision()),
            describeCause(),
            missing.hasRepair()
                ? " (repair home=%s name=%s date=%d)"
                    .formatted(
                        Names.quote(missing.getRepair().getHome()),
                        missing.getRepair().getName(),
                        missing.getRepair().getDate())
                : "");
  }
}
