# An import was refused after two successive restores from backups of an unfinished import

Found by a model-run fixer: one more block before each acceptance made a seed of `RandomRestoreTest` fail. It was not run on real processes.

**Trigger.** A group is restored three times. The second and the third backup are each from the suspension of the restore before, and the external service has followed the second.
`accept-restore` failed with "an earlier run has imported commits that follow every reinstated result", and the group stayed suspended.

**Cause.** After a completed commit, the group took only results from that commit's history or a later one. The record also repeats a commit that the
first import completed, whose origin is an earlier history.

**Fix.** Under rules version 3, the group also takes a result that its state already has. That changes nothing, so it cannot break the commit order.
Comparing with the first import's history instead would let a new result of that history follow a later completion.

**Test.** `RandomRestoreTest.resumesAfterTwoSuccessiveBackupsOfAnUnfinishedImport`. Both random tests also passed 400 seeds with the additional block.
A rerun on `52ef1385`, after the fix's last change, passed 400 seeds of each with and without that block (`-Dfenceline.restoreSeedCount=400`).

**Cost.** Such a result is resolved twice.
