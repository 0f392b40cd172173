# A restore of a move's source applied an effect twice

**Found** by a model-run tester.

**Symptom.** In a cluster without a ledger shard, the source was restored from a backup before the move, and the acceptance named no loss. A retry then posted a ledger line twice, and a replayed commit lacked its lease.

**Cause.** The pages carry the effects of lost commits to the target, but name only the decisions whose home has moved. The others were undecided again, although their effects survived.

**Fix.** The acceptance refuses such a backup, before it signs, and `zone move` asks for a backup of both groups. A seal waits for every consumer, so a complete record has those commits and needs no refusal.

**Rejected.** Pages that name every decision that has changed the zone: the scan would need the zone's whole retained history, and restores another source.

**Limit.** `--ignore-unreachable` overrides the refusal, because the group could otherwise never run again. The refusal names what that risks.

**Test.** `ZoneRestoreScenarioTest`.
