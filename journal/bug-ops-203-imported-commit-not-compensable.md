# An imported commit cannot be compensated for its whole retention

Found by a model-run tester. It is open.

- **How it showed:** after the retention, the compensation of a reconstructed commit with a long lease got `DATE_OUT_OF_RETENTION` from a group that never had a part.
- **Cause:** the branch is incomplete, so the client asks every group. An imported outcome is kept for 400 days, but the other groups prune by the date or by the real lease end.
- **Not done:** ignoring that refusal could skip a part that the group has pruned, and reverse only half of the commit. The plan should record which groups can have the unknown part, and import the lease end.
- **Related:** a plain abort of a repair is pruned with its date, so `group repair` names the part as pending again. The repair cannot commit by then.
- **Test:** `LostPartsTest.compensatesAnIncompleteOutcomeAfterAnUninvolvedGroupHasPrunedItsDate` is expected to fail.
