# Clock steps added up, and the current date was refused (known/16)

**Found by** a model-run tester of the documented limits.

**Symptom.** After 9 steps of 23 hours and a correction, a group refused the current date for days, and `resume-pruning`
had nothing to resume.

**Cause.** Each step was compared with the retention time that the earlier ones had raised, and the date floor followed
that time.

**Fix.** The floor follows the confirmed time of [known/6](bug-known-6-clock-jump-prunes-early.md), and the threshold is
measured from it. Steps that outrun the monotonic clocks pause pruning, commits go on, and the pause ends when the
clocks return. A floor that rules version 2 has already raised stays, since certified watermarks rest on it.

**Test.** `RetentionTest.pausesRetentionWhenStepsBelowTheThresholdAddUp`.

**Cost.** See known/6.
