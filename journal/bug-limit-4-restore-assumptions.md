# What the safety of a restore rests on

Admitted in [backup-restore.md](backup-restore.md) and [lossy-restore.md](lossy-restore.md). A model-run tester of the operator's
tools reproduced all three parts on real processes. Each entry has the cause, the fix, the test and the cost.

| part | entry | what remains |
| --- | --- | --- |
| The restart epoch comes from the wall clock. | [ops/3](bug-ops-3-restart-epoch-below-lost-history.md) | Only the clock orders two restores if every holder and every copy of the membership log predates the first. |
| The operator decides on `--keep-prepared-blocks`. | [ops/9](bug-ops-9-kept-prepared-block-forks.md) | A wrong choice is a fork only if no holder has the rival block at the acceptance. |
| A receipt declares at most 8 restores. | [ops/4](bug-ops-4-ninth-restore-false-fork.md) | Only an online `audit` decides between two outcomes that are 8 or more restores apart. |

**Test.** One for each part: `RestoreAcceptanceTest.refusesARestartEpochBelowThatOfAnEarlierRestore` and `neverResumesWithABlockThatTheGroupHasReplaced`, and
`AuditIT.comparesCertificatesFromBeforeTheOldestDeclaredRestore`. `RestoreLimitsTest.declaresTheLossOfAnEarlierRestoreThatNoMembershipLogKnows` is expected to fail.
