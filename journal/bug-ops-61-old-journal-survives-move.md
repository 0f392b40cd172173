# A journal of an earlier release started after its group had left the shard

Found by a model-run tester of operations. A group moved to another shard right after the upgrade, and later moved back. The first shard
started on its old directory without a recovery, and ran 3 commands again.

**Cause.** Such a journal records no assignment, and the check exempted it whatever the membership log showed. The group had forgotten
the revoked consumer's acknowledgements, so they could not show the gap either.

**Fix.** The journal counts as one from generation 0, like an empty one. It starts unless a membership change has given the group to another
shard, or left it out of this one.

**Test.** `GroupAssignmentsTest.needsARecoveryOfAJournalOfAnEarlierReleaseOnlyIfItsGroupHasLeft`.

**Cost.** If such a change precedes the upgrade, a current journal is refused once too, until `external recover --commands execute`.

## A journal that is copied to the next shard

An earlier release's journal also names no shard, so the group's next shard started on an outdated copy without the [recovery](../docs/external-service.md#moving-a-group).
The membership log cannot name the first shard: it omits the first cluster file, and a change has only the member's new groups.

**Fix.** A move takes a change of another consumer that lacks the group, and then the first change of this shard. After such a pair, the start refuses a used journal without an assignment.
Key replacements do not count.

**Tests.** `GroupAssignmentsTest.needsARecoveryOfAnotherShardsJournalOfAnEarlierRelease` and `opensAJournalOfAnEarlierReleaseAfterKeyReplacements`.

**Cost.** After such a pair, that shard's other journals need `external recover --commands execute` once too, unless this release has already written to them.
