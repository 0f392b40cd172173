# Snapshot chunks timed out on a slow link

Found by a model-run tester of catch-up fixes. Behind a link of 1 Mbit/s, a replica finished neither a snapshot nor its history. No answer was wrong.

**Cause.** After a fixed 2 s, a chunk in transit was requested again, so copies filled the link, and the download restarted as stalled.
In a group that kept committing, the peers' pins also expired, because they required 1 MB/s.

**Fix.** A request stays open until its reply arrives, or the reply to a later probe shows that it is lost. A source with a late request gets no other.
The timeout for asking a second source follows the third highest latency. A download waits up to 60 s for a chunk in transit, unless 3 sources have lost requests.
A pin requires 0.5 Mbit/s for its first 128 MiB.

**Failed attempt.** A first version kept the 2 s while only 2 sources were busy, and let one lost request end the wait. It failed 2 of the tests and the runs on processes.

**Test.** `SlowLinkTest`: 15 cases, each seen failing without its part of the fix. On processes, with a proxy that limits the inbound link, and 11.3 MB to fetch:

| case | before | after |
| --- | --- | --- |
| changes, 1 Mbit/s, 6 peers, 2 commits a second | restarted, and unfinished after 232 s (first version) | installed in 109 s, 13.7 MB received |
| changes, 4 Mbit/s, 4 peers | installed in 67 s, 33.5 MB received | installed in 25 s, 12.5 MB received |
| changes, 1 Mbit/s, 4 peers | 4 restarts, and unfinished after 232 s | no restart; installed in 224 s in one run, and 90% after 232 s in another |
| history, 1 Mbit/s, 4 peers | unfinished after 232 s | complete in 118 s |

**Still slow.** In the third case the 4 peers have no quorum, and change epochs. In a build that logged each snapshot message, those were 11.3 of the 28.8 MB received, with 3 duplicate chunks.
The other 17.5 MB were not identified. The likely cause is that agreement resends its messages every 2 ticks, whether or not the earlier copies have arrived.

**Cost.** Two snapshot messages in wire version 3. A liar can delay a chunk by up to 30 s on a slow link, delay the restart of a stalled download to 60 s, and hold a pin for up to 34 minutes longer.
From the code, a snapshot above about 290 MB still loses its pins at 1 Mbit/s while the group commits. Without that bound, a liar could make its peers keep their logs for many hours.

**Regression.** A probe with an unknown `content` stopped its recipient. `ReplicaInputTest` and `GeneratedFrameTest` found that, and such a probe is now ignored.
