package dev.fenceline.testkit.workload;

import dev.fenceline.client.Branch;
import java.util.List;

/**
 * One decision as one coordinator sees it: a trace line, or a generated equivalent. Times are
 * nanoseconds from the start of the run.
 *
 * @param firstLaunchNanos the launch time of the decision's first line, which fixes its date
 * @param lineCount the number of lines that have this decision's name
 */
public record PlannedDecision(
    long launchNanos,
    long thinkNanos,
    int coordinator,
    String name,
    String home,
    Action action,
    List<Branch> branches,
    Category category,
    long firstLaunchNanos,
    int lineCount) {

  /** What the planner does after its think time. */
  public enum Action {
    COMMIT,
    ABORT,
    ABANDON
  }

  /** How the report counts the decision. */
  public enum Category {
    ORDINARY,
    /** It competes for a hot resource. */
    HOT,
    /** It comes from a misbehaving coordinator, and counts only in that coordinator's figures. */
    DISRUPTIVE
  }

  public PlannedDecision withBranches(List<Branch> newBranches) {
    return new PlannedDecision(
        launchNanos,
        thinkNanos,
        coordinator,
        name,
        home,
        action,
        newBranches,
        category,
        firstLaunchNanos,
        lineCount);
  }

  public long getChoiceNanos() {
    return launchNanos + thinkNanos;
  }
}
