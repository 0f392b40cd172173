# One name across midnight

## The problem

`createDecisionId` took the date from the clock, so a retry or a standby after midnight named a new decision: two commits and two fees. An abort reported `ABORTED` for a name that had committed a minute earlier.

## Options

Only the last one was built.

| option | drawback |
| --- | --- |
| The client looks up yesterday first | One more round trip, and two calls can still race. |
| An index from name to date | One more write for every decision. It lacks the decisions of 0.1.0, and a range deletion cannot prune it. |
| The home group tries every date in retention | 1.2 million lookups at a granularity of 1 s. |
| **The home group tries the dates that have rows, at most 256 each way** | Up to 14 more lookups by default, and 7 without future dates. |

It stores nothing new, and explicit dates cost no lookup. Later dates are searched too, since the call from before midnight can arrive last. The flag is in the attempt, not in the key, so certificates keep their format.
The home group releases the attempt and names the date, which frees the participants' reservations in the usual way. The client then fetches that outcome and compares its branches under that date.
An error would have been simpler, but would make an honest retry fail only around midnight, which no caller tests.

## Cost

One group held 50,000 decisions on each of 8 dates and was restarted, so that no date had a Bloom filter in the engine: the worst case. Runs of 60,000 one-line commits alternated, with 7 replicas and the client on 3 cores of a busy machine.

| date | CPU time of one replica for a decision, in µs; the first run includes compilation |
| --- | --- |
| explicit | 174, 49, 51, 44, 54 |
| implicit | 138, 123, 132, 123, 76 |

The estimate was 16 to 40 µs more, and the measurement is 22 to 81. At 150 decisions/s a group, that is at most 1.2% of a core. It does lower the peak rate of a saturated group, whose callers should pass explicit dates.
A guess that RocksJava's `get` is slow for a missing key was wrong: alone it takes 1.0 µs, the same as `keyMayExist`. The rest of the difference was not profiled.

## A commit that lost

A commit returned `Committed` even if the winner was not among its branches. An exception would hide the certificate, and a flag is as easy to overlook as the empty `branchIndex` was. `Outcome.Conflict` is another type, so
`instanceof Outcome.Committed` is now right by itself. Histories keep format 1: a line records the decision's outcome and the call's branches, from which a conflict follows.
