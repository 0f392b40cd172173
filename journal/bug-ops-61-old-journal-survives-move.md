# A journal of an earlier release started after its group had left the shard

Found by a model-run tester of operations. A group moved to another shard right after the upgrade, and later moved back. The first shard
started on its old directory without a recovery, and ran 3 commands again.

**Cause.** Such a journal records no assignment, and the check exempted it whatever the membership log showed. The group had forgotten
the revoked consumer's acknowledgements, so they could not show the gap either.

**Fix.** The journal counts as one from generation 0, like an empty one. It starts unless a membership change has given the group to another
shard, or left it out of this one.

**Test.** `GroupAssignmentsTest.needsARecoveryOfAJournalOfAnEarlierReleaseOnlyIfItsGroupHasLeft`.

**Cost.** If such a change precedes the upgrade, a current journal is refused once too, until `external recover --commands execute`.
An earlier release's journal also names no shard, so a copy of it in the directory of the group's next shard starts without a recovery,
as it did in that release.
