# The slow-link scenario failed on about half of all schedules

Found by a failure of the test. The slow-link test of
`FailoverScenarioTest` requires that the median latency returns to within 10% of the healthy one after the leader's links become
slow.

**Cause.** The test was wrong. Its commits overlapped, so they waited for the client's batches, and that wait moved the healthy
median between 12 and 19 ms. The earlier test failed on 3 of 6 other seeds on `834f8e4` too, as checked by a model that did not
write the change.

**Fix.** Commit `c07a21a5` measures both phases with 100 sequential commits. The seed, the delays and the bounds on the median,
the worst latency and the epoch are unchanged.

**Test.** The scenario itself, which still fails if the slow leader stays.

**Cost.** The scenario no longer measures overlapping commits.
