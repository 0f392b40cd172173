# A decision of which only the compensation survived got a second winner

- **Found by** the simulator, in restore seed 2064 of that build.
- **How it showed:** the operator had the certificate of a compensation, but not that of its original. The plan kept the former and left the latter undecided. A rival won, and counted as compensated while its effects stayed.
- **Cause:** the plan took the two for independent decisions, although a compensation proves that its original has committed.
- **Fix:** the original gets the mark of [an unknown winner](bug-restore-unknown-winner.md).
- **Test:** `RepairTest.givesNoSecondWinnerToADecisionOfWhichOnlyTheCompensationSurvives`.
