# A liar delayed the restart of a download by 60 s (core/170)

Found by simulator seed 7045293, the only failure in 50,000. A replica still lacked history a minute after the faults had ended.

**Cause.** Only 3 peers had sent the range's manifest. One was excluded for an invalid chunk, and the other two answered probes but no chunk request.
A chunk counted as in transit until 3 sources had lost requests, and an excluded source gets none. So the backfill waited for the timeout of 60 s.

**Fix.** An excluded source counts like one that has lost a request. One of any 3 is still honest. Snapshot downloads share that code.

**Test.** `StalledDownloadTest` fails without the fix for 1 liar. The seed passes. It was not run on processes.

**Cost.** None.
