# review/352: a stale mark made an applied compensation count as missing

A lead of a model-run tester of restores. If an interrupted acceptance marked a compensation's part as missing, and its repetition applied the part from a history, the group still answered `is_compensation_missing`, which a client reports as `EFFECTS_LOST`.

**Cause.** The answer used the mark alone.

**Fix.** Under rules version 3, it also needs a write of the compensation that is not applied.

**Test.** `RepeatedRestoreTest.showsNoMissingCompensationThatARepeatedAcceptanceHasApplied`.

**Cost.** One more result is read for a marked compensation.
