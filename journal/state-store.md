# Checkpoints in RocksDB

Figures are from a shared 32-core EPYC VM, with one group, its client and the ledger on 7 cores. They are single
runs unless several are listed.

## The outbox

Block results are most of the bytes, and are appended at one end and pruned at the other. Ascending keys were
expected to make compaction a free move of files. But a flushed file holds the range tombstone at the low end and
new rows at the high end, so it overlaps everything. Writing 2,000 MiB in 4 KiB rows while keeping the last 700:

| layout | MiB written | MiB on disk at the end | CPU, s |
| --- | --- | --- | --- |
| level compaction | 5,546 | 920 | 12.8 |
| values in blob files, and a 16 MiB base level | 2,069 | 796 | 8.4 |

RocksDB does not notice a missing blob file when it opens a database; a test found that. The store checks the live
files itself.

## Latency spikes

At 600 decisions/s, commits were grouped by their distance from a flush. All 7 replicas flushed within the same
30 ms, because they start together and receive the same checkpoints.

| | p99 within about 300 ms of a flush, ms | p99 elsewhere, ms |
| --- | --- | --- |
| simultaneous flushes | 55.6 | 29.2 |
| the first flush staggered by replica index | 35.1 | 36.7 |

That exposed a second spike every 10 s, at the checkpoint in which the engine rewrites its changed resources. It
cannot be staggered, since snapshots need identical rows at each checkpoint. The checkpoint thread uses only 0.8%
of a core, but in one burst, and it shared the core equally with the event loop.

| nice value of the state's threads | p99, ms | p99.9, ms | worst commit at four such checkpoints, ms | at four control times, ms |
| --- | --- | --- | --- | --- |
| 0 | 30.1 | 64.5 | 79, 45, 28, 57 | 28, 21, 17, 31 |
| 0 | 31.8 | 69.3 | 79, 73, 31, 49 | 20, 20, 29, 16 |
| 8 | 28.1 | 41.4 | 46, 48, 27, 42 | 32, 23, 24, 19 |

About 20 ms remained. 19 was not chosen because a saturated core would starve the writer until back-pressure stalls
the loop.

The larger cause of pauses is the garbage collector. At 300 decisions/s a flush takes about 2 ms on the loop and 50 ms on its own
thread. I planned to pace that thread or lengthen its time slice, but a test in C on Linux 7.3 showed nothing to gain: five
wake-ups with 0.3 ms of work each had a p99 of 8.7 ms alone, and 8.6 ms beside a busy thread at nice 8. The safepoint log
showed young collections of 10 to 30 ms every 2.7 s instead. With one replica on each core, one run of 60 s each:

| young generation | pauses | commit p50, ms | p99, ms | p99.9, ms | peak memory, MiB |
| --- | --- | --- | --- | --- | --- |
| 48 MiB | 0.6% of the time | 8.4 | 26.8 | 65.1 | 263 |
| 256 MiB, `MaxTenuringThreshold=1`, pre-touched | 16 to 25 ms every 15 s: 0.13% | 6.8 | 21.8 | 62.3 | 691 |

Other work shared the machine, and the medians show that it differed between the runs. In neither run do the seconds with a
flush stand out in the p99 by second. They did slightly in one earlier run, with the old lease pages and unpinned replicas.

At saturation a spike remains, and it is not fixed. At 14,000 decisions/s each resource flush raises the p99 from 87 ms to
110-170 ms. In one run at 12,000/s the disk, which the 7 replicas share, took about 270 MiB/s in most seconds, and 1,550 and 1,030 MiB
in two consecutive ones, at about the time of the worst stall. The likely cause is that the changed pages push every replica over the
64 MiB threshold at the same checkpoint, which defeats the staggering, and that RocksDB's writes then delay the log's syncs. A rate limit
on those writes is the next thing to measure.

## Restart

The log was first meant to hold the history. A restart would then read all of it, so the history moved into the
state and the log became a redo log. A restart reads `retained_log_bytes` plus the blocks since the last flush.
From the start of the JVM to `ACTIVE`, with 82-89 MB of log, it took 3.6 s with 313 blocks to execute again and
4.6 s with 2,012.

A damaged database sets no lost-votes marker. The first design did, but the votes are in the log, and the marker
would make three such replicas block each other's return.
