# A watch test assumed which reader subscribes first

**How it showed.** `WatchHubTest.catchesUpAReaderBesideMoreStoppedOnesThanTheGroupHasFeeds` failed twice on a loaded machine: the first subscription was cancelled.
With 6 JVMs on 3 cores it failed in 34 of 85 runs.

**Cause.** The test was wrong. It sent the request for `now` and went on without the response. That request first reads the head, so the next reader, at sequence 380, could get the first feed.
That reader stops, so its feed rightly yields. The first subscription started at 380 in all 34 failures, and at 400 in all 51 passes.

A second race was found by reading. At the end two feeds are at the head. If a tick falls between their deliveries of the last block, the reader moves to the one in front, and the other closes.
That is the intended merge, and loses no event.

**Fix.** The test reads the response first. It checks the first subscription before the last block, and afterwards that the current reader has needed no second one.

It was also too weak: it passed without the rule that the leading feed never yields, because that feed was usually younger than a time slice. It now waits for that age, and fails without the rule.

`resumesManyPositionsFromFewSubscriptions` bounded the number of feeds, of which each tick can open one while the 300 requests still arrive. It now blocks the hub until all have arrived.
The bound is the same, and it still fails if feeds go only to the longest waiter.
