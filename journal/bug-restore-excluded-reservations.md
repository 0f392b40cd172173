# Reservations that awaited an excluded group never ended

- **Found by** a model, reading the manual, which admitted it.
- **How it showed:** after `--exclude-group`, reads and delivery on those resources waited for good. New attempts could add more.
- **Cause:** only a home's verdict or a participant's vote ends a reservation, and no group accepts those of an excluded group.
- **Fix:** once the exclusion holds everywhere and all groups run, `ExcludedAttempts` looks for each such commit in the other groups. It completes those that it finds. A participant of an excluded home releases the others, and a home counts the missing vote as declined. No group votes on such an attempt any more.
- **Rejected, by reasoning:** settling them in the plan. The exclusion starts only with the plan's signature, so a group could act on the excluded group's verdict after the scan. For the same reason each group first drops the votes that it has counted from it.
  A home does not simply release, since a participant can still derive the commit of a branch that needs no excluded vote.
- **Limit:** a planner's certificate does not count, since a forked group has signed part of it.
- **Test:** `ExcludedGroupTest`.
