# Hot resources

Targets: a hot resource commits at least 95% of what the serial reference commits, at p99 <= 100 ms, nobody
starves, and unrelated decisions slow by under 10%. The hot berth and the hot account meet the first two. **The
nearly exhausted account misses the latency target, at about 120 ms.**

## Method

The test machine was too busy for timings, so most runs used a throwaway driver on virtual time: the
production replicas and clients, `bench`'s generators, 3 groups, a 2 ms round trip, 0.3 ms syncs and free CPU.
Each ran for 12 s, the last 8 measured, beside 450 port decisions/s. It shows what the protocol costs, and
nothing about CPU. Each row is one seed unless it lists several.

| load | commits / reference | first choices / reference | attempts, mean / max | p50 / p99 / max, ms | read p99 | port p99 |
| --- | --- | --- | --- | --- | --- | --- |
| port alone | 3,570 / 3,570 | 3,320 / 3,320 | 1.01 / 2 | 9 / 22 / 32 | | 22 |
| berth, 500 branches/s | 612 / 612 | 310 / 310 | 1.24 / 2 | 15 / 36 / 37 | 30 | 22 |
| berth, 5,000/s, as home | 724 / 724 | 214 / 214 | 1.21 / 2 | 9 / 20 / 22 | 5 | 22 |
| berth, 5,000/s, as participant | 729 / 727 | 199 / 197 | 1.23 / 4 | 18 / 39 / 71 | 32 | 23 |
| account, 750 debits/s | 5,917 / 5,917 | 5,917 / 5,917 | 1.00 / 1 | 16 / 20 / 22 | 44 | 23 |
| exhausted account, first version | 4,842 / 4,915 | 4,371 / 4,857 | 17.1 / 83 | 368 / 3,337 / 3,767 | 52 | 30 |
| exhausted account, now | 4,968 / 4,915 | 4,726 / 4,857 | 1.85 / 9 | 18 / 116 / 151 | 44 | 23 |
| the same, seed 2 | 5,048 / 4,979 | 4,810 / 4,911 | 2.14 / 9 | 19 / 118 / 166 | 41 | 25 |
| the same, seed 3 | 5,013 / 4,942 | 4,783 / 4,865 | 2.06 / 10 | 19 / 122 / 170 | 39 | 24 |

With a 10 ms round trip every latency grows about fivefold, and the attempts stay the same.

On real processes, 14 replicas, 4 coordinators and the external service shared 8 cores
(`benchmark --groups 2 --coordinators 4 --rate 150 --seconds 90 --warmup-seconds 65 --profile P`). One run each,
before the fixes under "Collapse on real processes". All passed `check`.

| profile | commit share / reference | most attempts | p99 / max, ms | read p99 | p99 of the rest |
| --- | --- | --- | --- | --- | --- |
| `hot-berth` | 72.63% / 72.63% | 4 | 27 / 60 | 18 | 20 |
| `hot-berth --hot-berth-rate 5000` | 8.17% / 8.15% | 6 | 61 / 95 | 53 | 44 |
| `hot-account` | 99.09% / 99.09% | 1 | 47 / 75 | 73 | 46 |
| `exhausted-account` | 22.72% / 82.25% | 24 | refused | 3,494 | refused |

The last run collapsed; see the end of this entry. These runs have no baseline without
the hot load, and share their cores, so they do not test the 10% target.

## Exclusive holds

`--set exclusive_reservations=1` lets one decision at a time reserve a resource. With the berth at 500
branches/s and almost no other traffic, for 7 s:

| | attempts, mean / max | p50 / p99, ms |
| --- | --- | --- |
| admission without locks | 1.28 / 2 | 14 / 33 |
| exclusive holds | 131 / 203 | 6,742 / 9,160 |

A cross-group hold lasts about 15 ms and a retry adds its backoff, so the berth cannot serve 100 decisions/s and
the queue grows for as long as the load lasts. The port mix alone, at 450/s, retried so much that its run was
stopped after several minutes.

## The nearly exhausted account

Demand exceeds the credits by a quarter, so the reference rejects about one decision in six. The first version
gave them no answer for seconds, for two reasons.

1. A debit was `INFEASIBLE` only if it failed even when every reserved credit commits. At 75 credits/s and
   15 ms for a reservation, one is nearly always in flight.
2. A claim kept enough funds for the oldest waiting debit. That idle remainder also kept the balance from ever
   being certainly too low for the others.

These runs have no port traffic and last 10 or 11 s. Several figures are several seeds.

| variant | attempts | p50, ms | p99, ms |
| --- | --- | --- | --- |
| first version, retry backoff capped at 5 ms instead of 50 | 14.5 | 193 | 1,452 |
| claims keep no funds | 7.1 | 92 | 1,485 |
| both | 6.9 | 76 | 761 |
| lowest visible balance, claims keep funds at once, 5 ms backoff | 2.9 | 34 | 193 |
| lowest visible balance, claims keep no funds | 2.1 | 19 | 122 |
| the same, 5 ms backoff | 2.2 | 19 | 121 |
| lowest visible balance, each claim keeps its funds after 100 ms | 1.8-2.2 | 18 | 120, 131, 166 |
| the same, after 1 s | 1.8-1.9 | 18 | 114, 119, 133 |
| lowest visible balance, claims keep funds together after 40 ms | 1.8-2.0 | 18 | 101, 107, 116 |

My first guess, that claims and backoff were the cause, explained less than half. The gain comes from the **lowest
visible balance**: a claim records the lowest balance that a read, started when the decision was first blocked, could
have returned, and retries are judged against it. The branch then fails on a committed version between the choice
and the outcome, which the simulator checks; no reservation that may be released has a part in it.

Checking that balance before admission, rather than only for a blocked part, narrowed the first-choice gap from
3.8 points to 0.9-2.6. Otherwise lower ranks took funds that the reference gives to later first choices.

Keeping funds for each claim alone still had a bad mode: beside port traffic one seed in three reached a p99 of
644 ms. Adding the older claims' debits together serves them in order of age and removed it.

Not built: blocking new credits until waiting debits have their answer. Each credit would be a barrier of two round
trips, which 75 credits/s cannot sustain.

## Collapse on real processes

Virtual time hid this, because its CPU is free. A cold start puts latency near a second, and two feedback loops
kept it there. I first put it down to too few cores, but 250 decisions/s collapsed too.

1. A claim lapsed after 250 ms, with its lowest balance. Once a retry took longer than that, decisions were back to
   the first version's many attempts. A claim now stops blocking at 250 ms but keeps its balances for 5 s more. On
   virtual time at 400/s with a 50 ms round trip, 60% of the decisions timed out or were refused before, and none after.
2. A profile of a replica then showed mostly hashing and parsing of batches. Each batch repeated every unacknowledged
   `Finalize`, and one left every 8 ms, so the cost per second grew with the latency. This affects all cross-group
   traffic. The client now holds a batch while its repeats outnumber its new requests by more than 8.

Two groups on 7 cores of a busy machine with the C1 compiler alone, `--exhausted-account-rate 250 --rate 20`, one
run each:

| version | hot commit share / reference | refused or unknown | recovered after | replica peak memory |
| --- | --- | --- | --- | --- |
| before | 26% / 84% | 73% | not in 45 s | 792 MiB |
| balances kept | 59% / 88% | 30% | 32 s | 779 MiB |
| and repeats bounded | 87.2% / 86.9% | 0 | 14 s | 332 MiB |

The last run had a p50 of 50 ms and a p99 of 421 ms on the account, and a p99 of 100 ms elsewhere.
