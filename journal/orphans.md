# Orphaned branches and the provisional store

## One abandoned branch retained a whole segment

In the first real run, 300 decisions/s held 33,000 live entries in 41 MiB, about 20 times their size. A segment was freed only when it was empty
or expired, and with 1% of decisions abandoned none became empty. So the store held 18 s of traffic, and the default quota would have refused one
coordinator at about 780 decisions/s in a group.

A larger quota would hide it, and a shorter time to live would make slow planners rerun. Instead, a closed segment that is three quarters withdrawn
now copies its live records into its predecessor or a smaller segment of the same generation. Fencing and expiry still do no work per entry.

The store alone, with the port profile in virtual time and one coordinator; three alternating runs on a busy machine:

| decisions/s | MiB before | MiB after | us per decision before | after |
| --- | --- | --- | --- | --- |
| 750 | 62 | 14 | 22, 20, 22 | 29, 26, 18 |
| 3,000 | 232 | 47 | 28, 32, 31 | 22, 28, 24 |

The default quota now fits about 4,000 decisions/s for each coordinator, and the default total about 24,000/s for a group.

## Ten million entries

One run, before the change above, with 7 replicas and the clients sharing 7 CPUs:

```sh
fenceline benchmark --profile fill --rate 300 --seconds 100 --warmup-seconds 25 --extra-start 35 --coordinators 3 \
  --set provisional_ttl_ms=120000 --set provisional_quota_bytes=1000000000 --set provisional_total_bytes=1000000000 \
  --fault kill --fault-at 80 --repair-after 20
```

| measure | result |
| --- | --- |
| the store with 10.04 million entries | 698 MiB; the process peaked at 999 MiB |
| space after the leader kill | 6 MiB within 4 s |
| commit p50 / p99 with a full store | 7.9 / 24 ms |
| the same in the 10 s after the stall | 14 / 51 ms |
| longest stall, at the kill | 403 ms |
| `check` | passed, with the reference's commit share and first-choice share |

**The p99 after the failover missed its target** of 20% above normal. It was these JVMs' first leader change, on CPUs that they shared with their
compilers, and the run does not separate that from the cost of reclaiming. The window before the fill (p99 74 ms) was still warming up, so it cannot show what a full store costs either.

In the store alone, the fence took 0.1 ms with 10 million entries and 0.004-0.012 ms with 10 (one sample and three). It visits only the list of coordinators,
so the difference is probably cold caches. Reclaiming took 37 calls of at most 4.4 ms, one for each 100 ms tick. The store has no access to the log.

## A coordinator that abandons everything

With `--profile abandon` (5,000 decisions/s beside 300, default quotas, one run), the store levelled off at 73 MiB and 1.05 million entries. 78% of that coordinator's launches
were refused, and none of its neighbours'. Their p99 was 98 ms before (still warming up), 148 ms in the first 7 s and 45 ms afterwards, which is too noisy to test a 20% bound.

## Warm processes, pinned apart

The earlier runs were cold, and shared CPUs with the generator. These have 7 warm replicas on 7 CPUs, 300 decisions/s with think times of 3 to 7 s
on 2 others, and the filler in its own process. The leader is paused for 0.7 s, so that no cold JVM joins. Windows last 10 s; cells are p50 / p99 in ms.

| entries, millions | MiB | empty store | full store | after the leader change |
| --- | --- | --- | --- | --- |
| 9.5 | 315 | 12.3 / 24 | 11.8 / 24 | 12.3 / 31 |
| 10.0 | 332 | 13.8 / 64 | 12.3 / 57 | 12.8 / 28 |
| 11.5 | 380 | 11.8 / 31 | 12.3 / 24 | 14.8 / 30 |
| 6.6 | 218 | 12.3 / 24 | 11.3 / 35 | 14.8 / 30 |
| 9.0 | 296 | 13.3 / 41 | 12.8 / 49 | 12.3 / 23 |
| 10.1 | 333 | 13.3 / 41 | 11.8 / 24 | 12.8 / 23 |

The store was under 6 MiB within 4 s of each change. A full store costs nothing at the median. The p99 of an empty store varies from 24 to 64 ms on this
machine, so single windows cannot test a 20% bound; the medians of the six are 36 (empty), 29 (full) and 29 ms (after).

## The memory limit

Each replica ran in a memory cgroup of 1,536 MiB with its whole heap touched, about 12 million leases and a full provisional store of 11 million entries. The highest
resident size was 1,307 MiB with a 640 MiB heap and 1,374 and 1,459 MiB with the default of 736 MiB, and nothing was killed. So all but the heap takes 640 to 720 MiB,
and a heap of 850 MiB, which shortens the pauses further, may not fit.
