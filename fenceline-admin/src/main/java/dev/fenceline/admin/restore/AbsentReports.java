package dev.fenceline.admin.restore;

import dev.fenceline.protocol.wire.AcceptedRestore;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.protocol.wire.RestoreResumption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;

/** What the membership log shows of the resumptions whose reports are absent or incomplete. */
final class AbsentReports {
  private List<MembershipChange> changes = List.of();
  private final List<RestoreResumption> resumptions = new ArrayList<>();

  void compareWithLog(List<MembershipChange> changes, EarlierAcceptances acceptances) {
    this.changes = changes;
    changes.stream()
        .filter(MembershipChange::hasRestoreResumption)
        .map(MembershipChange::getRestoreResumption)
        .collect(
            Collectors.groupingBy(
                RestoreResumption::getRestore, LinkedHashMap::new, Collectors.toList()))
        .values()
        .stream()
        .filter(runs -> !acceptances.hasReport(runs.getLast()))
        .forEach(resumptions::addAll);
  }

  /**
   * Takes a signed restore without a report. If the log lacks its resumption, an earlier release
   * may have accepted it, and given up any part.
   */
  void addSignedRestore(int group, long restartEpoch) {
    if (resumptions.stream()
        .map(RestoreResumption::getRestore)
        .noneMatch(
            restore -> restore.getGroup() == group && restore.getRestartEpoch() == restartEpoch)) {
      resumptions.add(
          RestoreResumption.newBuilder()
              .setRestore(
                  AcceptedRestore.newBuilder().setGroup(group).setRestartEpoch(restartEpoch))
              .addMissingPartGroups(group)
              .setMaxMissingTimestamp(Long.MAX_VALUE)
              .build());
    }
  }

  List<Restore> listRestores(int group) {
    return resumptions.stream()
        .map(RestoreResumption::getRestore)
        .filter(restore -> restore.getGroup() == group)
        .map(
            restore ->
                Restore.newBuilder()
                    .setRestartEpoch(restore.getRestartEpoch())
                    .setKeptSequence(restore.getKeptSequence())
                    .build())
        .toList();
  }

  /** Lists the restores that discarded the block of {@code group} with this epoch and sequence. */
  List<AcceptedRestore> listLosingRestores(int group, long epoch, long sequence) {
    return resumptions.stream()
        .map(RestoreResumption::getRestore)
        .filter(
            restore ->
                restore.getGroup() == group
                    && epoch < restore.getRestartEpoch()
                    && sequence > restore.getKeptSequence())
        .toList();
  }

  /** Lists the restores whose reports may give up a commit's part in {@code partGroup}. */
  List<AcceptedRestore> listSupersedingRestores(
      int partGroup, int homeGroup, long commitTimestamp) {
    return resumptions.stream()
        .filter(
            resumption ->
                commitTimestamp <= resumption.getMaxMissingTimestamp()
                    && resumption.getMissingPartGroupsList().contains(partGroup))
        .map(RestoreResumption::getRestore)
        .filter(restore -> restore.getGroup() == partGroup || restore.getGroup() == homeGroup)
        .toList();
  }

  /**
   * Returns the last restart epoch of {@code otherGroup} that the log had when {@code resumedGroup}
   * resumed with {@code restartEpoch}. Returns 0 unless that resumption's report is absent.
   */
  long findPrecedingEpoch(int resumedGroup, long restartEpoch, int otherGroup) {
    long precedingEpoch = 0;
    for (MembershipChange change : changes) {
      AcceptedRestore resumed = change.getRestoreResumption().getRestore();
      if (resumed.getGroup() == resumedGroup && resumed.getRestartEpoch() == restartEpoch) {
        return resumptions.contains(change.getRestoreResumption()) ? precedingEpoch : 0;
      }
      if (change.hasRestore() && change.getRestore().getGroup() == otherGroup) {
        precedingEpoch = change.getRestore().getRestartEpoch();
      }
    }
    return 0;
  }
}
