# ops/105: a group that was never restored did not show a missing compensation

A model-run tester of restores found this by reading the fix of [ops/92](bug-ops-92-second-restore-imports-superseded-effects.md). It was shown only in the engine.

**Cause.** The query read the compensation's mark only after a restore of its own group, but another group's acceptance can now set it.

**Fix.** From rules version 3, the query always reads it.

**Test.** `RepeatedRestoreTest.showsAMissingCompensationInAGroupThatWasNeverRestored`.

**Cost.** One more row read in each query for applied effects.
