# A compensated part was repaired while its home was suspended

Found in review, and by a model-run tester.

- **How it showed:** `group repair` committed the part of a compensated decision.
- **Cause:** it asked the suspended home, which had not got the compensation back yet.
- **Fix:** the command refuses while such a home is suspended.
- **Test:** `RepairTest.repairsNothingWhileTheHomeMayGetACompensationBack`.
