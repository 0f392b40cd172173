# Parallel votes, one batching wait and the AOT cache together

Each of these was measured on a moving main branch, and three people saw later builds get slower without finding out why. So four clusters of 50 one-core hosts ran side by side,
three times, with `3938262` and 0.1.0. `docs/performance.md` at `09359e4` has the figures.
**The single-group median is about 6 ms above 0.1.0's, and format 1's multi-group median about 12 ms.** The cause is not found.

## The cache's profiles

The fourth cluster had `-XX:-AOTReplayTraining`, which keeps the cache's classes and ignores its method profiles. Ranges over six coordinators' runs, with format 2:

| variant | single-group p50 / p99, ms | multi-group | % busy, two followers |
| --- | --- | --- | --- |
| default | 27-36 / 88-138 | 32-43 / 100-154 | 63-66 |
| no profiles | 28-30 / 84-137 | 33-39 / 100-147 | 58-60 |

Two groups on 6 cores at 300/s, seconds 75 to 100, without `check`. Cells are replica CPU time a commit in ms, on three machines.

| build | default | format 1 | no cache | no profiles |
| --- | --- | --- | --- | --- |
| `023912f`, which has no cache | 11.0; 10.0; 9.4 | | | |
| optimization after 32,768 calls | 14.0; 13.7; 12.1 | 12.7; 14.7; 12.9 | 10.2; 12.0; 10.3 | |
| after 8,192 calls (`3938262`) | 11.0; 11.8; 15.2 | | | 10.5; 12.4; 13.3 |

So the profiles cost about 5 points of a host with two followers, for minutes at least. They stay on, because [the restart figures](aot-cache.md) rest on them and were not measured without them.

## The flush interval, reads and polling

Our guess was the client's flush interval, which grows with the round trip and takes 12 to 14 ms of a median commit. A build of `d95db0a` switched variants every 10 s by the wall clock, in four clusters,
without `check`. Cells are medians of 16 windows, as p50 / p99 in ms.

| variant | format 1: single-group | multi-group | format 2: single-group | multi-group | delivery | % busy, a leader |
| --- | --- | --- | --- | --- | --- | --- |
| default | 28 / 96 | 53 / 147 | 30 / 88 | 35 / 102 | 51 / 143 | 69 |
| a flush every 12 ms | 28 / 96 | 54 / 139 | 28 / 90 | 34 / 100 | 49 / 127 | 70 |
| every 6 ms | 28 / 100 | 56 / 147 | 30 / 102 | 37 / 119 | 56 / 147 | 77 |
| deferred reads, and a poll every 30 ms | 28 / 86 | 52 / 125 | 28 / 84 | 32 / 90 | 68 / 147 | 68 |
| that, and a flush every 12 ms | 28 / 100 | 56 / 147 | 29 / 88 | 36 / 100 | 70 / 156 | 70 |

**The guess was wrong:** a shorter flush interval gains nothing, presumably because the wait moves to the leader. The fourth row may gain a tenth at p99, but the fifth does not confirm it, and it delays delivery. Nothing was changed.

Untried: the leader's old interval (300%, at most 12 ms) in such a run; format 1 with forwarded votes, which it lost; format 1 from parallel votes; and a bisection with all builds side by side.
