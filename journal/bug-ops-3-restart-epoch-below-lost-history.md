# ops/3: a slow clock hid the loss of a second restore

Found by a model-run tester of the operator's tools. A group was restored for the second time from the same backup, with
a clock that was 10 minutes behind. The acceptance exited with 0, a deposit was lost unreported, and an aborted decision
committed.

**Cause.** A block counts as lost only below the restart epoch. The lost history had a higher one, so it passed for the
new history.

**First fix.** If the external service, a certificate or another group knows a history that has passed the restart epoch,
the acceptance reports a conflict before it signs anything. That left out a group with no such holder, on new hosts.

**Fix.** The acceptance records each restore in the membership log, which is in the operator's cluster file and on every
host. `restore` refuses an epoch that is not above the log's, the acceptance treats the log as a holder, and a replica
that was restored with a lower epoch stops once it learns the change.

**Tests.** `RestoreAcceptanceTest.refusesARestartEpochBelowThatOfAnEarlierRestore`,
`RestoreLimitsTest.declaresTheLossOfAnEarlierRestoreThatNoHolderKnows`, and `ReplacedBlockIT` for `restore`.

**Cost.** One membership change for each restore. After an accepted restore with a fast clock, no other is possible
until the time has passed its epoch.

**What no fix can do.** Suppose that the operator's directory and every host predate the first restore. Restoring at time 100
after a restore at 200 then gives every process the same inputs as a first restore at 100, which must succeed.
`RestoreLimitsTest.declaresTheLossOfAnEarlierRestoreThatNoMembershipLogKnows` is expected to fail.
