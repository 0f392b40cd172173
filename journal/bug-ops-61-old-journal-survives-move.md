# A journal of an earlier release started after its group had left the shard

Found by a model-run tester of operations. A group moved to another shard right after the upgrade, and later moved back. The first shard
started on its old directory without a recovery, and ran 3 commands again.

**Cause.** Such a journal records no assignment, and the check exempted it whatever the membership log showed. The group had forgotten
the revoked consumer's acknowledgements, so they could not show the gap either.

**Fix.** The journal counts as one from generation 0, like an empty one. It starts unless a membership change has given the group to another
shard, or left it out of this one.

**Test.** `GroupAssignmentsTest.needsARecoveryOfAJournalOfAnEarlierReleaseOnlyIfItsGroupHasLeft`.

**Cost.** If such a change precedes the upgrade, a current journal is refused once too, until `external recover --commands execute`.

**Open.** An earlier release's journal also names no shard. If the operator copies it to the group's next shard and omits the
[documented recovery](../docs/external-service.md#moving-a-group), that shard starts, as it did in that release. An outdated copy can then run commands again.
`GroupAssignmentsTest.needsARecoveryOfAnotherShardsJournalOfAnEarlierRelease` is expected to fail.

**Rejected on paper.** Deriving the first shard from the membership log: it omits the first cluster file, and a change has only the member's new groups.
So "consumer-0 has none, consumer-1 has 0 and 1" does not tell which of the two groups has moved. Refusing both would close the gap, but would
also stop a shard whose group never moved after any change of its entry, such as a key rotation.
