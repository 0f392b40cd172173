package dev.fenceline.testkit.check;

import dev.fenceline.ledger.state.CommitPosition;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.Verdict;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Checks the zones that have moved. Their effects and outcomes come from several streams, and must
 * form one history: each version once and in order, and one outcome for each decision.
 */
final class MovedZoneCheck {
  private final CheckContext context;
  private final GroupHistory history;
  private final OutcomeLog outcomes;
  private final List<Applied> results = new ArrayList<>();

  MovedZoneCheck(CheckContext context) {
    this.context = context;
    history = context.index().getMovedZones();
    outcomes = new OutcomeLog(context.index(), context.report());
  }

  /** Returns whether {@code group} has had a zone that has moved. */
  boolean involvesGroup(int group) {
    return context.config().getShardMap().moves().stream()
        .filter(move -> move.state() == ZoneMove.State.COMPLETED)
        .anyMatch(move -> move.source() == group || move.target() == group);
  }

  /**
   * Keeps the effects in moved zones, and returns {@code applied} with only the others. The replay
   * sorts the streams together, so this checks the order within one, whose latest version of each
   * resource is in {@code streamVersions}.
   */
  Applied takeMovedEffects(Applied applied, Map<String, Long> streamVersions) {
    Applied.Builder moved = applied.toBuilder();
    Applied.Builder others = applied.toBuilder();
    boolean hasMovedEffect = false;
    for (EffectCursor cursor = new EffectCursor(applied.getPart().toByteArray());
        cursor.advance() && cursor.getIndex() < applied.getVersionsCount(); ) {
      boolean isMoved = context.index().hasMoved(cursor.getResource());
      (isMoved ? others : moved).setVersions(cursor.getIndex(), 0);
      hasMovedEffect |= isMoved;
      long version = applied.getVersions(cursor.getIndex());
      if (isMoved && version != 0) {
        checkStreamOrder(cursor.getResource(), version, streamVersions);
      }
    }
    if (hasMovedEffect) {
      synchronized (this) {
        results.add(moved.build());
      }
    }
    return others.build();
  }

  private void checkStreamOrder(String resource, long version, Map<String, Long> streamVersions) {
    Long previousVersion = streamVersions.put(resource, version);
    if (previousVersion != null && version < previousVersion) {
      context
          .report()
          .addViolation(
              Promise.P4,
              "resource=%s has version=%d after version=%d in one stream"
                  .formatted(Names.quote(resource), version, previousVersion));
    }
  }

  synchronized void addOutcome(Verdict verdict, long sequence) {
    outcomes.compareOutcome(verdict, sequence);
  }

  /** Reads the current state before the streams, as {@link GroupCheck} does for other zones. */
  Map<DecisionRecord, DecisionOutcome> readSamples() throws IOException, InterruptedException {
    var reader = new SampleReader(context, history);
    reader.readResources();
    return reader.readOutcomes();
  }

  /** Call it after each of {@code groups} is checked. */
  void checkZones(Map<DecisionRecord, DecisionOutcome> answers, Collection<GroupCheck> groups)
      throws IOException, InterruptedException {
    // Only the commits from this timestamp are in the retained blocks of every owner.
    long minimumTimestamp =
        groups.stream()
            .filter(group -> involvesGroup(group.getGroup()))
            .mapToLong(group -> group.getParts().minimumTimestamp)
            .max()
            .orElse(0);
    boolean isPruned = minimumTimestamp > 0;
    var replay = new EffectReplay(context, history, isPruned);
    results.stream()
        .filter(applied -> applied.getCommitTimestamp() >= minimumTimestamp)
        .sorted(
            Comparator.comparing(
                applied -> new CommitPosition(applied.getCommitTimestamp(), applied.getDecision())))
        .forEachOrdered(replay::replayBranch);
    replay.finishReplay();
    long firstSequence = isPruned ? Long.MAX_VALUE : 1;
    outcomes.checkDecisions(history.decisions, firstSequence);
    answers.forEach((decision, answer) -> outcomes.checkAnswer(decision, answer, firstSequence));
    for (GroupCheck group : groups) {
      group.compareDeliveredResources(
          history.sampledResources.stream()
              .filter(resource -> context.config().getGroup(resource) == group.getGroup())
              .map(replay::getResource)
              .toList());
    }
  }
}
