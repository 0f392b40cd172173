package dev.fenceline.admin.restore;

import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.RestoreAnswer;
import dev.fenceline.protocol.wire.WinnerPart;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Reports the parts of lost commits that no group has applied, queued or reserved. */
final class MissingEffects {
  private final RestoreSession session;
  private final int group;
  private final LossReport report;

  MissingEffects(RestoreSession session, int group, LossReport report) {
    this.session = session;
    this.group = group;
    this.report = report;
  }

  /** Returns by group the decisions that have, or may have, a missing part in it. */
  Map<Integer, Set<DecisionKey>> reportMissingParts(
      LostDecisions lost, Map<Integer, Receipt> otherHeads) throws IOException {
    Set<DecisionKey> decisions = new LinkedHashSet<>();
    for (WinnerPart part : listMissingParts(group, lost.listAbsentParts())) {
      decisions.add(part.getDecision());
      report.addMissingEffects(part, group, describeAbsence(lost, part));
    }
    List<WinnerPart> earlierParts = lost.listEarlierParts();
    RestoreAnswer answer = session.inspectParts(group, earlierParts);
    for (int index = 0; index < earlierParts.size(); index++) {
      if (!answer.getHasPart(index) && !answer.getNeedsNoMark(index)) {
        decisions.add(earlierParts.get(index).getDecision());
        report.addMissingEffects(earlierParts.get(index), group, describeEarlierLoss(group));
      }
    }
    Map<Integer, Set<DecisionKey>> decisionsByGroup = new TreeMap<>(Map.of(group, decisions));
    for (Receipt head : otherHeads.values()) {
      // A group that is still suspended reports its own parts.
      if (!head.getIsSuspended()) {
        decisionsByGroup.put(head.getGroup(), reportRemoteParts(head, lost));
      }
    }
    for (WinnerPart commit : lost.listIncompleteBranches()) {
      if (decisionsByGroup.values().stream()
          .noneMatch(named -> named.contains(commit.getDecision()))) {
        report.addMissingEffects(
            commit, null, "no holder has one of its parts in another restored group");
      }
    }
    return decisionsByGroup;
  }

  private String describeAbsence(LostDecisions lost, WinnerPart part) {
    if (!part.hasPart()) {
      return describeUnknownPart(group);
    }
    if (lost.supersededParts.isDoubtful(part)) {
      return "an absent report may already name its effects in group=%d as missing"
          .formatted(group);
    }
    if (lost.supersededParts.isCommitSuperseded(part.getDecision())
        || lost.earlierAcceptances.mayHaveMissed(part)) {
      return "its effects in group=%d are not applied, because a new decision may have replaced them after an earlier restore"
          .formatted(group);
    }
    return lost.supersededParts.containsPart(part)
        ? describeEarlierLoss(group)
        : "no holder has its effects in group=" + group;
  }

  /**
   * An earlier acceptance may have run before these outcomes were known: that of {@code
   * otherGroup}, or one of their home, after which {@code otherGroup} released its reservations.
   * The unknown part of an incomplete branch may be in any restored group.
   */
  private Set<DecisionKey> reportRemoteParts(Receipt head, LostDecisions lost) throws IOException {
    int otherGroup = head.getGroup();
    List<WinnerPart> parts =
        lost.listOtherOutcomes().stream()
            .filter(verdict -> Restores.findPart(verdict.getOutcome(), otherGroup).isPresent())
            .map(Restores::describeCommit)
            // An inspection finds no applied part whose decision's row is pruned.
            .filter(commit -> !lost.hasRemotePart(otherGroup, commit))
            .toList();
    Set<DecisionKey> decisions = new LinkedHashSet<>();
    for (WinnerPart part : listMissingParts(otherGroup, parts)) {
      decisions.add(part.getDecision());
      report.addMissingEffects(part, otherGroup, describeEarlierLoss(otherGroup));
    }
    if (head.getRestoresCount() > 0) {
      List<WinnerPart> commits =
          lost.listIncompleteBranches().stream()
              .filter(commit -> !lost.hasRemotePart(otherGroup, commit))
              .toList();
      for (WinnerPart commit : listMissingParts(otherGroup, commits)) {
        if (decisions.add(commit.getDecision())) {
          report.addMissingEffects(commit, otherGroup, describeUnknownPart(otherGroup));
        }
      }
    }
    return decisions;
  }

  static String describeUnknownPart(int partGroup) {
    return "no holder has all of its parts, so it may have had effects in group=" + partGroup;
  }

  static String describeEarlierLoss(int partGroup) {
    return "an earlier restore has lost its effects in group=" + partGroup;
  }

  /** If the backup holds the winner's reservation, it is applied once the group has resumed. */
  private List<WinnerPart> listMissingParts(int partGroup, List<WinnerPart> parts)
      throws IOException {
    RestoreAnswer answer = session.inspectParts(partGroup, parts);
    return IntStream.range(0, parts.size())
        .filter(index -> !answer.getHasPart(index))
        .mapToObj(parts::get)
        .toList();
  }
}
