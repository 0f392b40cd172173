package dev.fenceline.testkit.check;

import dev.fenceline.ledger.state.CommitPosition;
import dev.fenceline.ledger.state.LedgerResource;
import dev.fenceline.ledger.state.ResourceTable;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.wire.Applied;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Replays one group's applied effects, and checks their feasibility, their order and the reads. */
final class EffectReplay {
  private record VersionExpectation(String resource, long version, CommitPosition commit) {}

  private final HistoryIndex index;
  private final GroupHistory history;
  private final CheckReport report;
  private final boolean hasAllHistories;
  private final boolean isPrefixMissing;
  private final ResourceTable resources;

  /** Indexed by {@link LedgerResource#getIndex}. */
  private final List<ResourceTimeline> timelines = new ArrayList<>();

  private final List<VersionExpectation> expectations = new ArrayList<>();

  EffectReplay(CheckContext context, GroupHistory history, boolean isPrefixMissing) {
    this.index = context.index();
    this.history = history;
    this.report = context.report();
    this.hasAllHistories = context.options().shardCount() == 1 && index.isComplete();
    this.isPrefixMissing = isPrefixMissing;
    this.resources = new ResourceTable(isPrefixMissing);
  }

  LedgerResource getResource(String name) {
    return resources.getResource(name);
  }

  void replayBranch(Applied applied) {
    DecisionRecord decision = index.findDecision(applied.getDecision());
    boolean hasAllCalls = hasAllHistories || (decision != null && decision.isOwnAttempt);
    int effectCount =
        resources.applyBranch(
            applied,
            new ResourceTable.Observer() {
              @Override
              public void onViolation(String message) {
                report.addViolation(Promise.P4, message);
              }

              @Override
              public void onNewVersion(LedgerResource resource, long version) {
                getTimeline(resource).addVersion(resource, version, applied, decision, hasAllCalls);
              }
            });
    report.addCount(CheckReport.Counter.REPLAYED_EFFECTS, effectCount);
    if (effectCount < applied.getVersionsCount()) {
      collectExpectations(applied);
    }
  }

  void finishReplay() {
    Set<String> readResources = new HashSet<>(history.resourceReads.keySet());
    readResources.addAll(history.versionReads.keySet());
    for (String name : readResources) {
      getTimeline(getResource(name)).finishReads(getResource(name), isPrefixMissing);
    }
    expectations.forEach(this::checkExpectation);
    if (!isPrefixMissing) {
      history.omittedVersions.forEach(
          (name, version) ->
              report.addViolation(
                  Promise.P4,
                  "a history read of resource=%s omits version=%d"
                      .formatted(Names.quote(name), version)));
    }
  }

  private void collectExpectations(Applied applied) {
    CommitPosition commit = new CommitPosition(applied.getCommitTimestamp(), applied.getDecision());
    for (EffectCursor cursor = new EffectCursor(applied.getPart().toByteArray());
        cursor.advance(); ) {
      if (cursor.getOperation() == EffectCursor.EXPECT_VERSION
          && index.hasMoved(cursor.getResource()) == history.equals(index.getMovedZones())) {
        expectations.add(
            new VersionExpectation(cursor.getResource(), cursor.getFirstOperand(), commit));
      }
    }
  }

  private void checkExpectation(VersionExpectation expectation) {
    LedgerResource resource = getResource(expectation.resource());
    if (resource.isPartial() || (isPrefixMissing && resource.getVersion() == 0)) {
      return;
    }
    long version = getTimeline(resource).countVersionsBefore(expectation.commit().timestamp());
    if (version != expectation.version()) {
      report.addViolation(
          Promise.P4,
          "resource=%s had version=%d before %s, which expects version=%d"
              .formatted(
                  Names.quote(resource.getName()),
                  version,
                  CommitPosition.formatDecision(expectation.commit().decision()),
                  expectation.version()));
    }
  }

  private ResourceTimeline getTimeline(LedgerResource resource) {
    if (resource.getIndex() < 0) {
      return new ResourceTimeline(resource.getName(), history, report);
    }
    while (timelines.size() <= resource.getIndex()) {
      timelines.add(new ResourceTimeline(resource.getName(), history, report));
    }
    return timelines.get(resource.getIndex());
  }
}
