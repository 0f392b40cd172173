# An imported commit could not be compensated for its whole retention

Found by a model-run tester.

- **How it showed:** after the retention, the compensation of a reconstructed commit with a long lease got `DATE_OUT_OF_RETENTION` from a group that never had a part.
  The outcome also reported 400 days, while a running participant pruned by the real lease end.
- **Cause:** the branch is incomplete, so the client asks every group, and one that has pruned the date could not say that it had no part. The home knew no lease end.
- **Rejected:** ignoring that refusal could skip a pruned part, and reverse half of the commit. Making every group keep the commit for 400 days needs a step in each group for each outcome.
- **Fix:** the plan records the lowest lease end by which a group retains its part, and the home reports that one. The client repeats a refused read with its date.
  A group that has not pruned that date and has no row never had a part.
- **Related:** a plain abort of a repair was pruned with its date, so `group repair` named the part as pending again. It is now kept as long as the mark.
- **Tests:** `LostPartsTest.compensatesAnIncompleteOutcomeAfterAnUninvolvedGroupHasPrunedItsDate`, `RepairTest.reportsTheLeaseEndOfARunningParticipantForAnImportedOutcome`,
  and in `LeaseRetentionTest`, `answersThatItHasNoPartUntilItHasPrunedTheGuaranteedRetentionDate` and `keepsTheAbortOfARepairAsLongAsItsMark`.
