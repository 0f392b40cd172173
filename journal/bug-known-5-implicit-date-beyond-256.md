# A retry committed twice behind 256 dates (known/5)

**Found by** a model-run tester of the documented limits.

**Symptom.** With a granularity of 60 s, a retry with an implicit date 290 dates after the first commit got a second
certificate.

**Cause.** The search stopped after 256 dates in each direction, and its callers took that for "no outcome".

**Fix.** Under rules version 3, and in every unordered read, the search is complete. If a retention period has over 256
dates, `DecisionNameIndex` keeps a bitmap of the decided dates for each name and sixteenth of the retention. Its key
starts with a date, so it is pruned by range. The dates that had rows at the upgrade are searched one by one until they
are pruned.

**Test.** `ImplicitDateTest.findsAnOutcomeBehindAnyNumberOfDates` and `findsAnImportedOutcome`.

**Cost.** None with the default settings. With the index, an outcome costs one more read and one more row. For one
retention period after the upgrade, such a group reads up to one row for each older date in each request with an
implicit date.
