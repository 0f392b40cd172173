# What the correctness fixes cost on the commit and delivery paths

`834f8e4` against `1d6427c3`, which has [the confirmation step](bug-limit-2-rollback-and-later-liar.md),
[the ledger's confirmed acknowledgements](bug-known-2-rollback-repeats-commands.md) and most other fixes of 0.2.0. No fix was measured by itself.

## Method

Three runs of each commit, alternating and beginning with `834f8e4`, on loopback on a 32-core machine that ran nothing else (a virtual AMD EPYC).
Settings and JVM options are the defaults. Each run measures 20 s at 600 decisions/s, which is about 12,000 decisions.

```sh
bin/fenceline benchmark --groups 4 --terminals 1 --profile port --replica-cpus 0-13 --client-cpus 14-21 \
  --rate 100 --ramp 5:25:6 --seconds 70 --warmup-seconds 50 --reference-seconds 5
```

Neither commit had AOT caches: a first attempt ended before any run, because [`train` failed](bug-user-7-start-succeeds-on-used-port.md) on the newer code until `59f96788`.
The warm-up is also 25 s shorter than that of [the published figures](../docs/performance.md#one-terminal-4-groups-on-14-cores), so compare the columns only with each other.

## Results

Each cell lists the three runs in order. Times are in ms.

| measure | `834f8e4` | `1d6427c3` | ratio of medians |
| --- | --- | --- | --- |
| single-group p50 | 14.8; 14.3; 13.4 | 12.9; 12.8; 13.2 | 0.90 |
| single-group p99 | 26.5; 24.6; 23.3 | 23.7; 23.5; 24.0 | 0.96 |
| multi-group p50 | 17.7; 17.0; 16.6 | 16.3; 15.9; 16.2 | 0.95 |
| multi-group p99 | 28.9; 27.7; 25.1 | 27.2; 26.5; 27.1 | 0.98 |
| p99.9 of all commits | 32.2; 33.3; 29.6 | 34.6; 36.8; 32.0 | 1.07 |
| slowest commit | 39.2; 40.9; 58.3 | 49.4; 55.2; 49.0 | 1.21 |
| `leader_queue` at the single-group p50 | 7.8; 7.2; 8.0 | 6.4; 6.6; 6.4 | 0.82 |
| `commit_phase` at the single-group p50 | 3.7; 3.3; 2.9 | 3.3; 3.1; 3.3 | 1.00 |
| `commit_phase` at the multi-group p99 | 6.2; 5.4; 4.8 | 6.1; 6.9; 6.8 | 1.26 |
| launch p99 | 67.7; 65.9; 64.0 | 67.5; 64.1; 64.8 | 0.98 |
| read p99 | 34.0; 33.5; 33.2 | 32.4; 29.9; 34.6 | 0.97 |
| delivery p50 | 37.4; 36.7; 35.5 | 34.0; 31.1; 32.0 | 0.87 |
| delivery p99 | 57.9; 56.3; 54.8 | 54.9; 53.8; 53.8 | 0.96 |
| delivery p99.9 | 64.8; 65.7; 64.1 | 71.3; 70.4; 61.8 | 1.09 |
| replica CPU time a commit | 12.63; 10.12; 9.22 | 11.57; 10.94; 10.95 | 1.08 |
| coordinator CPU time a commit | 0.906; 0.860; 0.811 | 0.917; 0.885; 0.872 | 1.03 |
| ledger CPU time a commit | 0.350; 0.300; 0.299 | 0.343; 0.325; 0.318 | 1.08 |
| seconds for which the virtual CPUs waited for their host | 5.36; 0.23; 0.13 | 0.23; 0.21; 0.23 | |

In all six runs `check` passed, no decision was refused or unknown, and no leader changed.

- **CPU time probably rose.** The medians of the replicas and the ledger are 8% higher. Both lie inside the older commit's range, but only because of its first run,
  whose host was contended. Against its other two runs, the replicas' median is 8% and 19% higher.
- **Latency up to p99 did not rise.** The medians are lower because requests wait less at the leader. The likely cause is `block_interval_percent`, which fell from 400 to 320.
- **The p99.9 is 7 to 9% higher**, but it rests on about 12 samples a run, and the ranges overlap.

## A repetition on `570cab4f`, on a contended host

That commit also has the timeout backoff, the relay's request sequence, the proof budget and the ledger's eviction. The method was the same, but the host
was contended: the virtual CPUs waited for 304 to 634 s in each run, and both commits refused decisions. Latency followed that wait, not the commit.

| measure | `834f8e4` | `570cab4f` |
| --- | --- | --- |
| seconds for which the virtual CPUs waited | 634; 360; 477 | 580; 496; 304 |
| refused decisions, of about 12,000 | 1,936; 0; 26 | 1,966; 1,142; 0 |
| commit p50 | 441; 48; 118 | 408; 274; 46 |
| commit p99, with refusals as infinite | infinite; 337; 455 | infinite; infinite; 184 |
| delivery p50 | 848; 96; 263 | 815; 608; 96 |
| replica CPU time a commit | 18.0; 14.9; 13.5 | 18.9; 17.0; 16.5 |
| leader changes | 3; 0; 0 | 0; 0; 0 |

In all six runs `check` passed and no outcome was unknown.

## With other groups' proofs verified at followers

The method was the same. The candidate was `c254db6c` with the change of `447f8db9`, which [verifies those proofs' signatures](bug-limit-5-unflagged-forks.md).

| measure | `834f8e4` | candidate | ratio of medians |
| --- | --- | --- | --- |
| commit p50 | 17.4; 18.5; 21.4 | 18.3; 19.4; 18.0 | 0.99 |
| commit p99 | 31.4; 44.5; 88.5 | 52.3; 60.9; 36.2 | 1.18 |
| single-group p99 | 29.4; 40.4; 78.8 | 48.1; 54.1; 33.9 | 1.19 |
| multi-group p99 | 33.0; 48.1; 97.9 | 57.7; 67.2; 38.2 | 1.20 |
| delivery p50 | 38.3; 38.7; 44.4 | 34.9; 37.8; 33.5 | 0.90 |
| delivery p99 | 61.2; 82.4; 156.9 | 98.6; 110.2; 66.0 | 1.20 |
| replica CPU time a commit | 14.43; 15.01; 16.91 | 16.53; 18.19; 15.57 | 1.10 |
| seconds for which the virtual CPUs waited for their host | 5.34; 24.67; 10.22 | 1.54; 15.67; 6.8 | |

In all six runs `check` passed, no decision was refused or unknown, and no leader changed. Each median that rose lies inside the older commit's range.

## Nearly all fixes of 0.2.0, on a quiet host

The method was the same.

| measure | `834f8e4` | `e9cc2563` | ratio of medians |
| --- | --- | --- | --- |
| commit p50 | 16.3; 15.8; 15.8 | 16.7; 16.7; 16.8 | 1.06 |
| commit p99 | 27.8; 27.7; 26.4 | 37.9; 31.1; 28.0 | 1.12 |
| commit p99.9 | 35.2; 42.7; 39.7 | 95.5; 60.7; 37.7 | 1.53 |
| single-group p99 | 26.2; 25.4; 25.3 | 31.8; 29.1; 26.2 | 1.15 |
| multi-group p99 | 29.5; 30.0; 27.1 | 49.4; 33.8; 29.4 | 1.15 |
| delivery p50 | 37.3; 32.1; 34.8 | 31.5; 32.3; 32.6 | 0.93 |
| delivery p99 | 57.2; 54.8; 55.2 | 87.0; 63.6; 54.5 | 1.15 |
| replica CPU time a commit | 12.36; 9.88; 10.14 | 13.63; 13.20; 13.41 | 1.32 |
| coordinator CPU time a commit | 1.173; 0.844; 0.858 | 0.891; 0.874; 0.878 | 1.02 |
| ledger CPU time a commit | 0.360; 0.294; 0.312 | 0.300; 0.286; 0.301 | 0.96 |
| seconds for which the virtual CPUs waited for their host | 0.45; 0.21; 0.31 | 0.46; 0.20; 0.22 | |

In all six runs `check` passed, no decision was refused or unknown, and no leader changed. The replicas' CPU time, and the commit p50 and p99, are higher in every run than in any run of the older commit.

## Not measured

- A real network. On loopback the additional message delay and packets cost little; on one-core hosts they will cost more.
- Peak throughput.
- The wait of a request for an unconfirmed command's state. Delivery latency does not include it.
- Commits after `e9cc2563`.
