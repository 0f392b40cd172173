# Hot resources

Targets: a hot resource commits at least 95% of what the serial reference commits, at p99 <= 100 ms, nobody
starves, and unrelated decisions slow by under 10%. The hot berth and the hot account meet the first two. **The
nearly exhausted account misses the latency target, at 125 to 266 ms on real processes**; see the last section.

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

I first ruled out blocking new credits until waiting debits have their answer, reasoning that each credit would be a barrier
of two round trips. That was wrong: one low balance answers all waiting debits, and the blocked credits then enter together.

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

## Fewer rounds, and a bound on the doubt

Warm real processes still gave the exhausted account a p99 of 579 ms, beside 101 ms for other decisions. A credit can be spent only
once it is finalized, and by then the next one has usually committed. So the longer a reservation lasts, the rarer is a version
with a low balance, and only such a version lets a debit be rejected.

| change | what it does |
| --- | --- |
| skip | If the votes imply a release, the client omits the home round. A blocked vote is a proof of age. |
| stop | A participant reserves nothing below a blocked rank. Those reservations were nearly always released, and added doubt. |
| all | A blocked decision names all its ranks, as it did after a stale hint. |
| barrier | A claimed debit that the reserved credits cannot cover blocks younger credits. |
| scaled times | The claim's lifetime and the barrier's grow with the decision's retry interval. |

Virtual time, 3 groups, 750 decisions/s on the account and 50 elsewhere, seed 1. Cells are p99 in ms / the most attempts.

| variant | 2 ms round trip | 6 ms | 30 ms | 60 ms |
| --- | --- | --- | --- | --- |
| before | 89 / 9 | 499 / 14 | | |
| skip | 81 / 10 | | | |
| barrier, with no grace | 91 / 8 | | | |
| skip, stop | 67 / 8 | | | |
| skip, all | 72 / 8 | | | |
| skip, stop, all | 59 / 7 | 224 / 9 | | |
| and the barrier, with no grace | 59 / 7 | 190 / 8 | | |
| and the barrier, after 20 ms | | 161 / 8 | 3,019 / 24; 17% time out | 2,909 / 12; 0.3% time out |
| and scaled times | | | 1,618 / 13; none | 2,350 / 13; 0.9% |

The barrier gains nothing on a fast network and, without the grace, cost 1.7 points of first choices there. At 60 ms the scaled times
lower the commits from 95% to 92% of the reference's in a 14 s run; the likely cause is credits that are still waiting when it ends.

The scaled times came from a real collapse. With 14 replicas on 8 busy CPUs, retries took longer than the fixed 250 ms, so the barrier
never applied, the excess debits were never rejected, and their retries kept the groups slow (6 attempts a decision, p50 4 s).
The 30 ms column reproduces that. The fix was not rerun on those 8 CPUs.

| tried and dropped | result |
| --- | --- |
| Send every `Finalize` at once | 61 against 58 ms, and 9% more batches |
| Wait one attempt's duration before a retry | On real processes, 1.4 attempts against 1.5 to 1.7, but p99 159 and 179 ms against 116 and 157 |
| Reject a debit while credits are reserved, if the committed debits alone exhaust the balance | Not built. A credit that is certified but not finalized would be ignored, which is a wrong answer. |
| Let the account's group vote last and decide | Not built. It removes the reservations, and so the doubt, but moves the commit point out of the home group. |

Real processes, 2 groups on 16 CPUs of a busy machine, three runs of 20 s: p99 266, 160 and 125 ms, beside 87, 56 and 49 ms for other decisions,
with at most 10, 7 and 7 attempts. **That is still a miss.** The tail is 8 to 10 rounds: a credit settles (2), older debits reserve and settle (3), and the
waiting debit is told and rejected (3). A round took 10 to 15 ms there, so 100 ms needs rounds of under 10 ms or the last option above.

## The hot berth on warm processes

Two groups on 8 CPUs of a busy machine, beside 100 port decisions/s; 11 s measured. Every commit share is within 0.1 point of the reference's.

| branches/s, role | p99, ms | worst wait, ms | attempts, mean / max | p99 of the rest |
| --- | --- | --- | --- | --- |
| 500, home | 76, 48, 44 | 153 | 1.25 / 2 | 74, 40, 42 |
| 500, remote | 84, 90, 88 | 137 | 1.27 / 4 | 62, 66, 71 |
| 5,000, home | **257, 163, 258** | 437 | 1.19 / 2 | 265, 200, 255 |
| 5,000, remote | **272, 422** | 716 | 1.24 / 6 | 294, 369 |

At 5,000/s the attempts do not grow and all decisions are equally slow, which points to the CPUs and not to contention. One group on 7 CPUs gave 82, 74 and 48 ms.
