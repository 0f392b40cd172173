# A participant pruned its part of a compensation early

Found by a model-run fixer, by reading, as the remainder of [an earlier bug](bug-retained-until-outlasts-a-part.md). It takes a faulty coordinator that understates the retention date, and a verdict that arrives after that date is pruned.

**Cause.** The participant extended the retention only at the verdict. By then it could not create the row, which would have hidden that the original's part is pruned.

**Fix.** Under rules version 5, a checkpoint extends the retention of each reserved compensation whose date is below the floor, before it prunes.
Holding the pruned date was rejected on paper, since one group's outage would fill its neighbors' disks. Extending at every vote would keep a row for 400 days for each failed attempt.

**Test.** `LeaseRetentionTest.keepsThePartOfAFaultyCompensationWhoseVerdictFollowsThePruningOfItsDate`.
