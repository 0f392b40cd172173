# One recovery plan instead of a merge

## Problem

Release 0.2.0 accepted one restored group at a time. It merged effects from the backup, the external service and planners' files, and
any other group could be ignored. So each acceptance had to work out what earlier ones had known, from their reports. Five model-run testers in a row
made an effect apply twice, and each fix added a rule. Nine known issues remained:

| how it showed | cause | now | test |
| --- | --- | --- | --- |
| An ignored home released a format 2 commit whose part the restored group had applied, and a retry applied it again. | The home was not read. | Refused. The plan completes the home's attempt first. | `settlesABoundHomeBeforeAnyGroupResumes` |
| The same with the part in a third group, and nothing named it. | The same. | The same. | `pinsACommitThatOnlyAThirdGroupApplied` |
| A second participant applied its part of that released commit from a history. | A file supplied effects. | The certificate is only named. | `importsNothingOfACommitThatAnEarlierPlanLacked` |
| With every trace of a first acceptance lost, a history applied a part and its replacement. | The same. | The replacement's own receipt shows the first restore, so neither is repaired. Without that receipt, the replacement is lost too, and the part applies once. | `appliesAPartAtMostOnceIfNothingKnowsTheFirstAcceptance` |
| A losing reservation of another suspended home blocked a supplied part. | One group at a time. | One plan releases it first. | `repairsACommitBehindALosingReservationOfTheBackup` |
| After an interrupted acceptance and another restore, a late file gave an outcome without effects. | The report declared the resumption in advance. | Before the plan is signed the file counts. After it nothing is imported, so a retry commits whole. | `importsALateFileAfterAnAcceptanceWithoutAPlan`, `refusesALateFileAfterAnInterruptedAcceptanceAndAnotherRestore` |
| The same after a refused acceptance of an earlier release. | Its report counted as a resumption. | No report is read. | `repairsAPartAfterARefusedAcceptanceOfVersion3` |
| A backup from the end of an import under rules version 2 could never be accepted. | A rule ordered reinstated results before effects from files. | The versions alone order them. | `continuesAnImportFromABackupThatHoldsCommitsCompletedUnderVersion2` |
| A fresh backup of an idle group needed `--ignore-unreachable`. | Its clock looked like that of an old backup. | Watermarks, below. | `acceptsAFreshBackupOfAGroupWithoutABlockForARetentionPeriod` |

[The reference](../docs/restore-reference.md#what-the-acceptance-does) describes the result. The options below were compared on paper, except where a test is named.

## Decisions

**The chain is reinstated before the scan.** A plan that also covered the record could not finish if the shard died after the signature. It would also have to predict which
reservations the record overtakes. Now the plan is a function of what the groups really hold. `audit` runs the same scan with the record as a read-only extension.

**The membership log is the lock.** Two commands in two directories could interleave: one reinstates a part that the other's plan repairs. A token in each group does not help, because
the second command can take it between the first one's last step and its signature. So each run appends a `RestoreStart`, every step carries that generation, and each append is a compare-and-set on it.
It costs one log entry for each suspended group and run.

**A later plan reads earlier ones as sources,** and does not replay them. Their steps name reservations of another backup. The same code covers a plan that was interrupted by a further restore.
A plan is also stored in 2 running groups and in the operator's directory, because a backup from before it is exactly the one that lacks it.

**A repair is one step of the group.** As a planner's attempt, it would need a coordinator's key and an exception to the suspension. Its outcome is an ordinary decision row, so the record and
certificates carry it through later restores without further rules. If a certificate pins a repair whose effects are lost, that repair gets a repair of its own.

**A repair has the date of its original.** The date of the acceptance would leave more time, but two plans would then give one part two ids. The price is that a decision near the end of its retention gets little time.

**A compensation aborts a repair through the original's id.** A plain abort needs a grant on the repair's home, which can be in another terminal.

**Late histories are never repaired automatically.** The operator may have replaced a missing part by hand, and a second restore would repair both that replacement and the original.

**Pruned history is judged by block watermarks.** The date watermarks of pruning cover only commits whose home is the pruning group. Each group now keeps the last block of every other group
whose certificate it has used. If that block is in the backup, nothing that it has pruned can belong to the loss. Raising a watermark took 28 to 197 ns for each foreign result
(6 runs of a million receipts of 199 groups, in a loop on a busy machine).

## What failed

- A certificate was taken for dropped whenever an earlier restore had lost one of its votes. But a voter without a part leaves no missing part in the plan, so a commit that had stood was refused after its home
  was restored too. `RandomRestoreTest` showed it. The plan now lists such given certificates. One that was not given still counts as dropped, unless another source has the commit.
- A backup from the middle of an acceptance keeps blocks above the restore point. The next plan's heads did not cover them, so a third restore cut the record there and lost outcomes
  (3 of 601 random runs). A plan now drops nothing from a record that has followed it.
- An exclusion took effect in a running group only after the restored ones had resumed. The command now waits for the log in every group.
- A plan whose backup already had a repair listed the part without its effects, and a third restore inherited that entry. The last entry with effects now counts.
- The code did not shrink as predicted. The acceptance had 4,670 lines, and has about 4,500 with `group repair`, the plan's storage and the exclusion. What went is the reasoning about earlier acceptances:
  it is now `EarlierRecoveries` alone.

## Measured

One run on 2 groups of release 0.2.0, on a busy machine, with 6,733 parts in the record and 6,698 only in a history: `accept-restore` took 21 s, including the upgrade and all repairs.
The plan had 5.6 MB. A repeated `group repair` took 6 s.

## Limits

- A compensation call that spans a whole second restore, which loses its abort of a repair, can commit after `group repair` has committed that repair.
- A backup with dropped blocks is [cut back](bug-restore-dropped-backup.md), usually to sequence 0.

## Tests that went

| tests of `RepeatedRestoreTest` and its neighbors | why | covered by |
| --- | --- | --- |
| `requiresAReportWithADamagedLine`, `requiresTheReportOfTheLastRunOfAnAcceptance`, `requiresNoReportForAPartThatNoHolderSupplies`, `importsAPartOnceTheReportOfItsSuspendedHomeIsCopied`, `requiresTheReportOfAnEarlierRelease`, `reportsOnlyTheVotedCommitsAfterTheBackup`, `keepsAPartMissingWithoutTheRecordOrTheReport`, `appliesNoEffectOfALateCommitWithoutTheReportOfItsHome` | No report is read. | `requiresAnEarlierPlanThatEveryGroupHasLost`, `keepsAPartMissingAlthoughALaterHistorySuppliesIt` |
| The 16 that resumed a group while another group or the shard was ignored | No group is ignored, and a repeated command searches nothing. | `assertRefusedWithoutGroup` in the first three tests above, `reinstatesNoRecordedBlockThatAnEarlierPlanHasDropped` |
| `appliesNoEffectOfACommitThatItsHomeHasResumedWithout`, `appliesNoEffectByACertificateThatOnlyAnotherVoterWasGiven`, `importsTheNextCommitOfADecisionWithARecordedMark`, `importsEveryPartIfTheAcceptancesUseSeparateDirectories`, `keepsAnUnknownPartMissingInAParticipantThatResumedBeforeItsHome`, `remembersAMissingPartThatAnotherGroupsAcceptanceHasMarked` | Suspended groups no longer get separate acceptances. | `repairsEveryPartOfEveryGroupInEachRestore`, `repairsAnUnknownPartOnlyOnRequest` |
| `repeatsAnAcceptanceDuringWhichAnotherGroupHasResumed`, `appliesNoPartOfACommitThatItsHomeHasResumedWithoutDuringTheSurvey`, `resumesNoHomeDuringTheImportOfAParticipant`, `endsOverlappingImportsInTheOrderOfTheLog` | The fencing token replaces the order of imports. | `stopsACommandThatAnotherHasOvertaken` |
| `appliesNoEffectOfACommitThatAnotherHomeHasLost`, `…ThatItsHomeImportsLate`, `…ThatAnUnrecordedAcceptanceDidNotKnow`, `appliesNoEffectByAVoteThatAnEarlierAcceptanceHasVoided`, `appliesNoEffectByALostVoteAfterItsSuspendedHomeHasResumed`, `appliesNoPartOfAReleasedAttempt`, `appliesNoLateCommitWhoseHomeHasKeptItsVote`, `appliesNoReservedPartOfASupersededCommit`, `reportsEveryPartOfACommitThatTheFirstAcceptanceDidNotKnow` | A late commit is no longer imported without its parts. | `importsNothingOfACommitThatAnEarlierPlanLacked`, 24 cases |
| `appliesNoPartAfterALaterCommitOfAPartlyRecordedImport`, `showsNoMissingCompensationThatARepeatedAcceptanceHasApplied` | No file supplies effects under the original's timestamp. | `leavesNoRepairedPartOfACompensatedCommit` |
| The 6 others that converted a report to an earlier release's | No report is read. | `Version3AcceptanceTest` |

The other scenarios remain, some under new names in `RepairTest`. `RestoreIT` no longer checks a repeated `RestoreResumption`, which nothing writes.
