package dev.fenceline.testkit.byzantine;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * What one faulty replica does.
 *
 * @param colluders with {@link Behavior#TWINS}: the indexes of the group's members that keep up a
 *     permanent fork together, one side for principals with an even index and one for the others
 * @param floodVotesPerSecond the rate of {@link Behavior#FLOOD}
 */
public record FaultyBehavior(
    Set<Behavior> behaviors, Set<Integer> colluders, int floodVotesPerSecond) {
  private static final int LOW_FLOOD_VOTES_PER_SECOND = 20;

  public static FaultyBehavior of(Behavior... behaviors) {
    return new FaultyBehavior(
        new TreeSet<>(List.of(behaviors)), Set.of(), LOW_FLOOD_VOTES_PER_SECOND);
  }

  public static FaultyBehavior ofFork(Set<Integer> colluders) {
    return new FaultyBehavior(Set.of(Behavior.TWINS), colluders, 0);
  }
}
