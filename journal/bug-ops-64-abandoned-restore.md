# ops/64: the original directories ran on after a refused acceptance

Found by a model-run tester of the operator's tools. `accept-restore` was refused, because the external service was down. The operator
put the original directories back, and deleted the `.restart-epoch` files as the replica's error permitted. A transfer between two groups
then got a certificate but applied in one group only, and `audit` exited with 0.

**Cause.** The survey had already told the other groups to refuse every block of a lower epoch above the cut, which includes all future blocks
of the original history. Only a completed acceptance stopped that history. An acceptance also voids the blocks of any other suspended group.

**Fix.** Before any group voids an unsigned restore, the membership log gets a `RestoreStart`. It stops the earlier history as an accepted restore does, but
declares no cut, so a later restore may keep more. The replica's error names that remedy: restore from a backup of the original directories.
The signed later restore removes the unsigned void, which would otherwise refuse kept votes. Replicas report their voids, and `audit` exits with 1
if one covers a group's head, since earlier releases left no such change.

**Not chosen.** A read-only survey before the first void doubles the time, and leaves the interruption. A command that withdraws a void
can be interrupted or skipped too.

**Tests.** `RestoreAcceptanceTest`: `endsTheEarlierHistoryOfEachSuspendedGroupBeforeAnyGroupVoidsIt`, `ignoresNoGroupBecauseTheMembershipLogIsLocked` and
`countsAVoteThatOnlyARestoreWithoutAcceptanceHasDropped`. Also `RandomRestoreTest.keepsEveryKnownOutcomeAfterRefusedAcceptances`, `RestoreIT` and `VoidedHistoriesTest`.
Those passed when the replicas reported no void and `audit` ignored the reports. `VoidedHistoryIT` runs both on real processes, and fails without either.
The tester's script starts the original directories, which is now refused. An adapted copy expects that, follows the remedy, and checks the same balances.

**Cost.** With several groups, an acceptance adds two membership changes instead of one, and giving up after it has run takes another restore.
A void from an earlier release does not tell whether its restore was signed, so that remedy needs `--ignore-unreachable` there.
