# A commit could not be compensated before its `retained_until`

Found by a model-run tester. A participant applied its part of a format 2 commit, and was then paused for longer than the retention, before the home had its vote.
The repeated commit returned a `retained_until` in the future, and the compensation got `DATE_OUT_OF_RETENTION`.

**Cause.** The home reported how long it keeps the outcome itself, and not how long every group keeps its part. Reading found two more cases of that:

| case | the group that prunes earlier |
| --- | --- |
| A late verdict extends the retention, [so that a retry finds it](bug-core-200-format-2-retry-commits-twice.md). | One that learned the verdict on time. |
| A commit from rules version 3 is kept for 400 days. | One that switches over half a retention later. |
| A compensation shares its original's retention. | One that has no part of the original, which only a faulty coordinator or a zone move causes. |

**Fix.** Under rules version 5, the home reports only what the votes prove, and keeps the outcome as long as before. A retry now gets the `retained_until` of the first certificate.
In the third case the group keeps the part for 400 days, as for every commit whose leases it does not know.

The alternative for the first case was that a participant prunes nothing until it has the home's verdict. One group's outage would then fill the disks of its neighbors.
For the third, the home could refuse an understated retention date, but that would also refuse an honest call that spans a zone move.

**Tests.** `LeaseRetentionTest`: `promisesOnlyTheRetentionOfAParticipantThatAppliedItsPartBeforeAnOutage`, `promisesOnlyTheRetentionOfAParticipantThatStaysAtVersion3`, `keepsAPartThatAFaultyCompensationHasOutsideTheGroupsOfItsOriginal`.
