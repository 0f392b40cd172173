# A retry committed again while the group's clocks were far ahead

With all clocks of a group 40 s ahead and a retention of 210 s, a caller's name was forgotten after 200 s.

**Cause.** The retention time absorbs a seventh of the retention, and no more. The caller's dates were already old when they arrived.

**Fix.** After the search by name, the home releases an implicit date that ended more than a 64th of the retention before the retention time.
The group clock would be the wrong measure, since it keeps a forward jump for ever.

The date alone does not show whether the caller's clock is behind or its id is old, as after a long think time or in a retry with the same object.
Refusing both would break such callers. So the release names the lowest acceptable date, and the client compares it with its clock. It then fails the call, or repeats it with `is_clock_checked`.
A lag below the limit still shortens the retention by that lag, on the caller's clock.

**Tests.** `RetentionScenarioTest.refusesANewImplicitDateWhileAllClocksStayOverASeventhOfTheRetentionAhead` and `acceptsAnOldImplicitIdFromACallerWithACorrectClock`.
