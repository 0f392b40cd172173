# Clock steps added up, and the current date was refused (known/16)

**Found by** a model-run tester of the documented limits.

**Symptom.** After 9 steps of 23 hours and a correction, a group refused the current date for days, and `resume-pruning`
had nothing to resume.

**Cause.** Each step was compared with the retention time that the earlier ones had raised, and the date floor followed
that time.

**Fix.** The floor follows the measured time of [known/6](bug-known-6-clock-jump-prunes-early.md), and the threshold is
counted from the confirmed time. Steps that outrun the monotonic clocks pause pruning, commits go on, and the pause ends when the
clocks return.

**A floor that rules version 2 has raised cannot be lowered.** Take two groups that such steps have made prune today's
decisions. One had committed a fee with today's date, and the other the same effects under another name. They have the
same balances, and neither has the name any more. A request for that fee must commit in the second and must not in the
first, so both must refuse. A group that has pruned nothing is no safer. It may have certified a watermark above today,
of which it keeps no record, and on which a home has pruned its commits; a reservation with such a date could then be
released although its decision committed. Real time ends the refusal, and until then callers can name an explicit date
from the range in the error.

**Test.** `RetentionTest.pausesRetentionWhenStepsBelowTheThresholdAddUp`. `acceptsTheCurrentDateAfterClockStepsUnderVersion2` is
expected to fail.

**Cost.** See known/6.
