package dev.fenceline.testkit.check;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Completes a check from the summaries of all its shards. It needs no cluster. */
public final class SummaryMerger {
  private final CheckReport report = new CheckReport();

  /** For each group, what each shard that streamed it saw. */
  private final Map<Integer, List<CheckSummary.Group>> views = new TreeMap<>();

  private SummaryMerger() {}

  /**
   * Throws {@link IllegalArgumentException} unless there is one summary for each shard of a check,
   * and all describe the same load.
   */
  public static CheckReport mergeSummaries(List<CheckSummary> summaries) {
    checkShards(summaries);
    summaries.forEach(summary -> summaries.forEach(other -> checkSameLoad(summary, other)));
    SummaryMerger merger = new SummaryMerger();
    for (CheckSummary summary : summaries) {
      merger.report.addContent(summary.report());
      summary
          .groups()
          .forEach(
              view -> merger.views.computeIfAbsent(view.group(), _ -> new ArrayList<>()).add(view));
    }
    merger.views.forEach(SummaryMerger::checkSameHistory);
    if (summaries.stream().allMatch(CheckSummary::isComplete)) {
      merger.views.forEach(merger::checkOutcomesAreRequested);
    }
    // A single shard has compared every pair of groups part by part.
    if (summaries.size() > 1) {
      merger.views.forEach(merger::checkViewsAgree);
      merger.checkAtomicity();
    }
    return merger.report;
  }

  private static void checkShards(List<CheckSummary> summaries) {
    CheckSummary first = summaries.getFirst();
    if (summaries.stream()
        .anyMatch(
            summary ->
                !summary.clusterId().equals(first.clusterId())
                    || summary.shardCount() != first.shardCount())) {
      throw new IllegalArgumentException(
          "the summaries differ in their cluster or their shard count");
    }
    List<Integer> indexes = summaries.stream().map(CheckSummary::shardIndex).sorted().toList();
    if (!indexes.equals(IntStream.range(0, first.shardCount()).boxed().toList())) {
      throw new IllegalArgumentException(
          "the summaries are of shards %s; expected each of 0 to %d once"
              .formatted(indexes, first.shardCount() - 1));
    }
  }

  private static void checkSameLoad(CheckSummary summary, CheckSummary other) {
    if (!summary.run().runIds().equals(other.run().runIds())) {
      throw new IllegalArgumentException(
          "shard %d has checked the runs %s, but shard %d the runs %s"
              .formatted(
                  summary.shardIndex(),
                  summary.run().runIds(),
                  other.shardIndex(),
                  other.run().runIds()));
    }
    if (summary.shardIndex() != other.shardIndex()
        && summary.run().checkStartMicros() < other.run().lastCallEndMicros()) {
      throw new IllegalArgumentException(
          "shard %d started before the last call in the histories of shard %d ended; check it again"
              .formatted(summary.shardIndex(), other.shardIndex()));
    }
  }

  private static void checkSameHistory(int group, List<CheckSummary.Group> groupViews) {
    List<Long> restartEpochs =
        groupViews.stream().map(CheckSummary.Group::restartEpoch).distinct().toList();
    if (restartEpochs.size() > 1) {
      throw new IllegalArgumentException(
          "the shards saw different histories of group=%d, with the restart epochs %s; check every shard after its last restore"
              .formatted(group, restartEpochs));
    }
  }

  private void checkOutcomesAreRequested(int group, List<CheckSummary.Group> groupViews) {
    if (groupViews.stream().map(CheckSummary.Group::firstSequence).distinct().count() > 1) {
      report.addNote(
          "groups pruned blocks during the check, so an outcome that no call asked for is not detected there");
      return;
    }
    BitSet unrequested = new BitSet();
    BitSet commits = new BitSet();
    Map<Integer, String> descriptions = new HashMap<>();
    for (CheckSummary.Group view : groupViews) {
      unrequested.or(CheckSummary.decodeBits(view.outcomes().required()));
      commits.or(CheckSummary.decodeBits(view.outcomes().commits()));
      descriptions.putAll(view.outcomes().descriptions());
    }
    groupViews.forEach(
        view -> unrequested.andNot(CheckSummary.decodeBits(view.outcomes().requested())));
    unrequested.stream()
        .forEach(
            number ->
                report.addViolation(
                    commits.get(number) ? Promise.P3 : Promise.P5,
                    descriptions.getOrDefault(
                            number, "outcome %d of group=%d is recorded".formatted(number, group))
                        + ", but no call in the histories asked for that; is a history of the run missing?"));
  }

  private void checkViewsAgree(int group, List<CheckSummary.Group> groupViews) {
    Map<Long, Long> fingerprints = new HashMap<>();
    for (CheckSummary.Group view : groupViews) {
      Long known = fingerprints.put(view.lastSequence(), view.lastReceiptFingerprint());
      if (known != null && known != view.lastReceiptFingerprint()) {
        report.addViolation(
            Promise.P6,
            "two shards saw different receipts for group=%d sequence=%d"
                .formatted(group, view.lastSequence()));
      }
    }
  }

  /** Compares the longest view of each group. All load must have ended before the shards ran. */
  private void checkAtomicity() {
    List<CheckSummary.Group> longestViews =
        views.values().stream()
            .map(
                groupViews ->
                    Collections.max(
                        groupViews, Comparator.comparingLong(CheckSummary.Group::lastSequence)))
            .toList();
    for (CheckSummary.Group home : longestViews) {
      for (CheckSummary.Group participant : longestViews) {
        PartSet.Digest committed =
            home.committedParts().getOrDefault(participant.group(), PartSet.Digest.EMPTY);
        PartSet.Digest applied =
            participant.appliedParts().getOrDefault(home.group(), PartSet.Digest.EMPTY);
        if (home.firstSequence() == 1
            && participant.firstSequence() == 1
            && !committed.equals(applied)) {
          report.addViolation(
              committed.count() > applied.count() ? Promise.P1 : Promise.P3,
              "home group=%d committed %d parts for group=%d, which applied a different set of %d"
                  .formatted(
                      home.group(), committed.count(), participant.group(), applied.count()));
        }
      }
    }
  }
}
