# The slow-link scenario failed on about half of all schedules

Found by a failure of the test. The slow-link test of
`FailoverScenarioTest` requires that the median latency returns to within 10% of the healthy one after the leader's links become
slow.

**Cause.** The test was wrong. Its commits overlapped, so they waited for the client's batches, and that wait moved the healthy
median between 12 and 19 ms. The earlier test failed on 3 of 6 other seeds on `834f8e4` too, as checked by a model that did not
write the change.

**Fix.** Commit `c07a21a5` measures both phases with 100 sequential commits. The seed, the delays and the bounds on the median,
the worst latency and the epoch are unchanged.

That left overlapping commits untested, and it hid a bug. The drift was the client's switch to the relay. Measured after it, the median rose from 15 to as much as 22 ms
once the slow replica was a follower, and to at most 18 ms in the same runs if it was killed. The leader sends an urgent launch's replies when 5 replicas have answered, and it counted
the slow replica's reply to an earlier launch. The fifth real reply then waited up to 15 ms for a packet. A reply now names the latest request that its replica has handled,
and the leader also sends at the fifth current one.

**Test.** The scenario itself, which still fails if the slow leader stays. `leavesSlowLinkWhileCommitsOverlap` has the same bounds for 1,000 overlapping commits.
Its median is 17.9 ms without the relay's fix, against a bound of 16.4 ms. With the fix it passed on 3 seeds, with delays of 10, 15 and 20 ms.

**Cost.** One field in `RelayReply`, and a second packet for an urgent launch whose replies mix with older ones. In 4 simulated seeds the healthy median was unchanged,
and the worst of 300 commits was about 2 ms higher.
