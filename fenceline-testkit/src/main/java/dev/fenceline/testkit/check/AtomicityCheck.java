package dev.fenceline.testkit.check;

import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks that the parts that home groups commit are exactly the parts that groups apply. */
final class AtomicityCheck {
  private enum Problem {
    NOT_APPLIED(
        Promise.P1,
        "committed a branch with commit_timestamp=%d, which group=%d has not applied in full"),
    NOT_COMMITTED(
        Promise.P3,
        "has no commit for a part with commit_timestamp=%d that group=%d applied, or it is applied twice");

    final Promise promise;
    final String template;

    Problem(Promise promise, String template) {
      this.promise = promise;
      this.template = template;
    }
  }

  private record Mismatch(Problem problem, int homeGroup, int group, long commitTimestamp) {}

  private AtomicityCheck() {}

  /**
   * The streams end at different times, so a commit in flight looks like a mismatch. It is a
   * violation only if it remains after the streams have advanced for the settle timeout.
   */
  static void checkAtomicity(CheckContext context, Map<Integer, GroupCheck> groups)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + context.options().settleTimeout().toNanos();
    Set<Mismatch> mismatches = findMismatches(groups);
    while (!mismatches.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(200);
      Set<GroupCheck> involved =
          mismatches.stream()
              .flatMap(mismatch -> Stream.of(mismatch.homeGroup(), mismatch.group()))
              .map(groups::get)
              .collect(Collectors.toSet());
      Tasks.runAll(
          involved, Checker.getStreamThreadCount(context.options()), GroupCheck::readNewBlocks);
      mismatches.retainAll(findMismatches(groups));
    }
    for (Mismatch mismatch : mismatches) {
      context
          .report()
          .addViolation(
              mismatch.problem().promise,
              "home group="
                  + mismatch.homeGroup()
                  + " "
                  + mismatch
                      .problem()
                      .template
                      .formatted(mismatch.commitTimestamp(), mismatch.group()));
    }
  }

  private static Set<Mismatch> findMismatches(Map<Integer, GroupCheck> groups) {
    Set<Mismatch> mismatches = new LinkedHashSet<>();
    groups.forEach(
        (homeGroup, home) ->
            groups.forEach(
                (group, participant) ->
                    comparePair(
                        homeGroup, home.getParts(), group, participant.getParts(), mismatches)));
    return mismatches;
  }

  private static void comparePair(
      int homeGroup, GroupParts home, int group, GroupParts participant, Set<Mismatch> mismatches) {
    PartSet committed = home.committed.getOrDefault(group, new PartSet());
    PartSet applied = participant.applied.getOrDefault(homeGroup, new PartSet());
    long minimumTimestamp = Math.max(home.minimumTimestamp, participant.minimumTimestamp);
    for (long timestamp : committed.listExcessParts(applied, minimumTimestamp).toLongArray()) {
      mismatches.add(new Mismatch(Problem.NOT_APPLIED, homeGroup, group, timestamp));
    }
    for (long timestamp : applied.listExcessParts(committed, minimumTimestamp).toLongArray()) {
      mismatches.add(new Mismatch(Problem.NOT_COMMITTED, homeGroup, group, timestamp));
    }
    for (GroupParts.IncompletePart part : participant.incomplete.values()) {
      if (part.homeGroup() == homeGroup && part.commitTimestamp() >= minimumTimestamp) {
        mismatches.add(new Mismatch(Problem.NOT_APPLIED, homeGroup, group, part.commitTimestamp()));
      }
    }
  }
}
