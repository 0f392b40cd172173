# One process for a host's replicas

## Problem

Most one-core hosts run two followers, and those hosts set the p99 of a commit. At the design load they were 78% busy, and the two JVMs' compilers took 13 points of that
for the same code. A prototype with three replicas in one JVM used 0.73 to 0.80 of the CPU time.

One process is also one failure domain. Every failure used to halt the JVM, and every stop was a signal.

## Measurements

Two groups on 7 loopback hosts, each with two replicas, with the AOT cache and the port profile. Variants ran side by side in one cluster, so they got the same blocks.
The two measured hosts had two followers and a CPU each. The other five, the ledger and the load generator shared a third, which they saturated, so there are no latencies. The machine had a load average of 100 on 32 cores.
The figures are CPU seconds in seconds 43 to 80 of 30 decisions/s. Compare only within a run.

| run | variant | event loops | compilers | other threads | resident MiB | signature checks in the run |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | two processes | 7.5 | 5.0 | 0.9 | 781 | about 25,000 |
| 1 | one process, separate signature caches | 6.1 | 3.6 | 0.7 | 608 | 24,400 |
| 2 | one process (**chosen**) | 6.7 | 4.7 | 0.8 | 608 | 15,600 |
| 2 | that with one event loop | 6.5 | 4.6 | 0.8 | 602 | 15,800 |
| 3 | one process | 7.8 | 6.0 | 0.9 | 604 | 16,200 |
| 3 | that with one event loop | 6.4 | 4.5 | 0.8 | 594 | 16,000 |

**One process** used 0.77 of the CPU time in run 1. A first series put 2 or 3 measured hosts on each saturated CPU. It mostly showed how much time the scheduler gave each compiler:
two processes took 16 to 22 s and one 14 to 18 s, and one of its three runs had the order reversed.

**One event loop** saved 3% and 17% of the loops' time, and a sixth of their context switches. It was not taken. A loop syncs its log inline, waits when checkpoints are behind, and replays its log at a start,
so a neighbor's votes would wait for each of these, and a hung replica would take its neighbors down. The gain is worth another look on real one-core hosts, with their latencies.

**One signature cache** is safe because a hit needs the same key, content and signature. It needs neighbors that share decisions, as these two groups do. Runs 2 and 3 had about a third fewer checks than run 1,
but not the same blocks. Side by side in a short, overloaded run it was 2,400 against 2,800. Coordinators keep separate caches, since those of `benchmark` stand for separate machines.

**`benchmark`** packs followers too. Two groups at 30/s on 3 saturated CPUs, alternately, had a p50 / p99 of 91 / 444 and 155 / 394 ms in 8 processes, against 594 / infinite and 125 / 497 in 14.
The CPU time of a commit was no lower, 93 and 91 ms against 83 and 76, since both filled the CPUs. That is weak evidence, and needs repeating with spare cores.
With 4 groups, a process holds a follower of each and finds more signatures in its cache than a host with two would. Four leader kills, two of them with a neighbor, refused nothing and passed `check`.

## Stopping and failing alone

| option | result |
| --- | --- |
| Halt the JVM on any failure | A full volume or a retired key would keep every neighbor down. |
| Restart a replica inside the process | `stop` and `start` would no longer load a new release or new options, and each failed start could leak. |
| **A replica can leave a process, and never joins one** | Chosen. The price is the heap and the provisional store that it leaves behind, until the host's replicas restart together. |

- A failure stops the replica's callbacks and output on the failing thread, as the halt did. Another thread then closes its ports and files without a flush.
- A stop request is a lock on a byte of the pid file, which the process polls every 200 ms. It needs no space on a full disk and no socket path, and it ends with its requester.
- A replica's threads inherit a thread group, which attributes log lines and uncaught exceptions at no cost on the commit path.
- A collection pauses all replicas of the process, so 4 is the default limit, and hosts with several CPUs use the parallel collector. The limit is an estimate: pauses were not measured.
- Under systemd each replica keeps its unit. A shell script waits there while the shared process holds the pid file. After a crash of the JVM the replicas therefore restart apart, which isolates a replica that caused it.
  `SharedProcessIT` runs that script, and `systemd-analyze verify` accepts the units. They have not run under systemd.

An exhausted heap ends all replicas of a process, and that stays so. A JVM has one heap, and throws the error in whichever thread allocates next, so it cannot name the replica at fault.
No promise depends on it: a process has at most one member of each group, like its host, and `--replicas-per-process 1` separates them.

## Compactions

Flushes were already staggered by a seventh of their interval. But every replica compacted at its twelfth level-0 file, so a group's seven compactions began within 10 s, and one of over 3 s overlapped two others.
The trigger now depends on the index, from 9 to 15 files, with 12 for the first leader. `CompactionScheduleTest` shows that no two coincide in the first 29 flushes. Later, three rarely do. The effect on p99 was not measured.
