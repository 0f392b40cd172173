# review/400: an acceptance silently omitted a late outcome

Found by a model's review of the documents. A file had an outcome that its home had resumed without. With a backup from after that resumption, or with another home, `accept-restore` neither imported nor named it.
If that home was ignored, the acceptance even applied the commit's part.

**Cause.** Only the outcomes that the last restore had lost were reported, and only a home that answered was checked for earlier resumptions.

**Fix.** `UnimportedOutcomes` searches the home's blocks after the cut for each such outcome, and names the others as `NOT IMPORTED`. An ignored home is checked like a suspended one.

**Test.** `RepeatedRestoreTest.namesALateOutcomeThatItsHomeDoesNotGetBack` and `appliesNoPartOfACommitThatAnUnreachableHomeHasResumedWithout`.

**Cost.** With such files, those blocks are read twice.
