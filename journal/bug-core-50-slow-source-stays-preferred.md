# After a slow start, a catch-up stays with one slow source

**Open.** Found by a model-run tester of catch-up. No fix was tried.

A replica began to fetch 34 MB at 4 Mbit/s. Then its own link recovered, and its source's link was limited to 2.5 Mbit/s.
It asked none of the 3 fast sources. The group needed the replica, and committed after 88 s, against 11 s if the replica was restarted. No answer was wrong.

**Cause.** `BlockFetcher.PREFERENCE` orders by `failureNumber` first. The duplicates of the slow phase leave the other sources with a failure, which only a reply to a new request clears.
They get no request while the preferred source answers within [the raised timeout](bug-core-31-catch-up-floods-limited-link.md).
Each of its pages postpones [the timeout's expiry](bug-review-105-page-timeout-outlasts-slow-link.md), and none is prompt enough to halve the timeout.
From the code, a faulty source can do the same with one block for each timeout. That was not run.

**Suggestion, untested.** While the timeout is raised, send every few requests to the source that was asked least recently instead of the preferred one, and keep the faster of the two. That adds no duplicate.

**Test.** `LimitedBandwidthTests.replacesASlowSourceAfterTheOwnLinkRecovers` is expected to fail. It delays the source's messages by 7 s.
All 13 further requests go to that source, and the catch-up takes 98 simulated seconds against a limit of 35 s. With a restart of the replica, it took 14 ms.
