# review/120: a restart epoch could be below a replaced key's start epoch

Found by a model that read the restore's checks, and not reproduced on real processes. A group is restored, and a key is replaced
soon afterwards, which moves the group about 1,000,000 epochs ahead of the clock. It is restored again within 17 minutes, from a backup before
that replacement.

**Cause.** `restore` compared the restart epoch only with the backup's epoch and with earlier restores. The group would enter the start
epoch a second time, and the lost blocks of that epoch would not count as lost. The acceptance refused only if a holder had such a block.

**Fix.** `restore` refuses an epoch that is not above the last start epoch in the membership log, and names the time at which it can run.

**Test.** `BackupCommandTest.refusesARestartEpochBelowTheEpochOfAReplacedKey`.

**Cost.** That wait, which a backup from after the replacement already needed.

A related lead needed only a message. `audit --certificate` with a coordinator that has no grant in the group already exited with 1, but blamed the
replicas. It now names the grant (`AuditIT.namesAMissingGrantThatPreventsAComparison`).
