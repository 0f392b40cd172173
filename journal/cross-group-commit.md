# Cross-group commit: home group last, or all groups in parallel

[A later comparison](parallel-votes.md) reversed this decision for callers that accept certificate format 2.

About 40% of the port profile's decisions span groups. The product commits them **home last**: `Reserve` at
the participants, then `Commit` at the home. That is two rounds and one certificate. The alternative lets
all groups vote **in parallel**, in one round.

The alternative is commit `bec12f4` (about 750 lines, setting `parallel_votes`). The next commit reverts it.
It was rebased after the measurements, whose bases are named below.

**Decision: keep home last.** Parallel voting is faster for the decisions that span groups: 45% at the median
in simulation. It pays with a wider outage, a certificate of twice the size, and more work for each decision.

## The parallel protocol

1. The client sends `Reserve` to every group, the home included. The verdict is a function of the votes, and
   the bundle of their 5-of-7 certificates is the commit point.
2. The home's vote locks the decision. A racing attempt is released, an abort must retry, and a read of the
   outcome waits. Neither an expiry nor a cancellation ends the lock.
3. Every proposal is unique in the cluster, and the highest is the commit timestamp.
4. Off the critical path, the client takes the votes to the home, which records the verdict. `Finalize` then
   takes that to the participants. A rejection or a release still needs the home's verdict, and so two rounds.
5. For an abandoned attempt, the home's resolver asks each participant for its vote or a permanent refusal.
   It needs one refusal or all the votes.

Three things were not obvious:

- A participant cannot settle from the bundle and forget its vote. The home's resolver could then get a
  refusal, and release an attempt that has committed. So effects reach participants no sooner than before.
- A vote that reserves nothing must be kept too. An `INFEASIBLE` for rank 1 is part of the proof for rank 2.
- A client's next commit must follow its last one (P4), but a participant does not know the timestamp yet. The
  client's next batch therefore carries the highest vote, to advance that group's clock.

## Simulated machines

`LatencyStudy` of that commit: 3 groups of one terminal, 500 decisions/s, a 2 ms round trip and free CPU.
Ranges are over seeds 1 to 3, and latencies are in ms. The properties are `-Dparallel_votes=0|1` and
`-Dfault=none|kill|home|participant`.

| no fault | home last | parallel |
| --- | --- | --- |
| multi-group p50 | 15.2-15.3 | 8.4 |
| multi-group p99 | 24.7-24.8 | 17.5-17.7 |
| single-group p50 | 7.3 | 7.6-7.7 |
| single-group p99 | 15.8-16.2 | 10.4-10.5 |
| hot berth at 500 branches/s, p50 | 14.2-14.5 | 8.8-8.9 |
| hot berth, p99 | 34.0-34.9 | 34.7-35.1 |
| mean multi-group certificate, bytes | 787 | 1,581 |
| signature checks to verify it offline | 5 | 5 for each group |
| signature checks per decision, client | 8.3 | 10.1 |
| signature checks per decision, all replicas | 140-141 | 162-164 |
| signed batches per decision | 1.69 | 2.06 |

Attempts per decision (1.014) and the first-choice share are the same.

In the outages, one group loses 3 replicas for 5 s. The workload uses that group only as a home, or only as a
participant. A decision is **unrelated** if neither its home nor any of its branches is in that group.
**Delayed** means refused, unknown or slower than 500 ms, among the choices of the first 4 s.

| fault | figure | home last | parallel |
| --- | --- | --- | --- |
| leader killed | p99 of the next second, decisions with that home | 40-45 | 35-37 |
| | p99 of unrelated decisions | 16-19 | 10-11 |
| home without a quorum | reservations in the other groups at the end | 113-131 | 114-135 |
| | unrelated decisions delayed | 66-68% | 66-68% |
| participant without a quorum | reservations in the other groups at the end | 2-19 | 149-182 |
| | unrelated decisions delayed | 42-49% | 66-68% |
| | p99 of unrelated decisions | 1.8 s | refused or unknown |
| | decisions with a branch there delayed | 69-71% | 81-83% |

With home last, a participant's outage ends for the others at the attempt's expiry (2 s). In parallel it lasts
as long as the outage, because the missing vote may exist.

**A wrong guess:** that with home last, an outage would touch few unrelated decisions. It delays two thirds of
them, in both designs, because about 120 stranded reservations cover the terminal's busiest resources. The
launch barrier waits for those reservations even where they do not conflict. With the barrier removed, which
breaks P4, no unrelated decision was delayed in either design or role (seed 1, on the earlier base below). The
barrier, more than the commit protocol, decides how far an outage spreads. The study has one terminal, so it
does not show the spread to other terminals. [Timestamp windows](outage-spread.md) have since removed most of it.

## Real processes

```sh
FENCELINE_SERVER_JAVA_OPTIONS=-XX:TieredStopAtLevel=1 bin/fenceline benchmark --groups 2 --profile port \
  --rate 200 --seed "$seed" --seconds 26 --warmup-seconds 10 --set parallel_votes="$value"
```

All 16 processes shared 7 CPUs of a busy machine, so the runs are noisy. The designs alternated. Each cell is
home last, then parallel. The last three rows, like the simulated figures, have the base `8e1983b`; the first
three have `543adda`, where a batch repeated any number of `Finalize` requests.

| seed | multi-group p50 | multi-group p99 | single-group p50 | delivery p50 | replica CPU, ms per commit |
| --- | --- | --- | --- | --- | --- |
| 1 | 45.8, 30.1 | 94.5, 56.3 | 22.7, 25.5 | 57.3, 65.7 | 24.9, 25.7 |
| 2 | 53.9, 39.6 | 108.5, 90.7 | 27.8, 33.5 | 64.0, 86.2 | 23.6, 23.3 |
| 3 | 37.5, 29.9 | 78.5, 68.9 | 19.7, 25.6 | 50.3, 66.4 | 24.5, 25.1 |
| 1 | 26.9, 23.7 | 53.2, 83.5 | 13.4, 20.3 | 41.6, 56.8 | 23.5, 23.8 |
| 2 | 63.7, 26.4 | 170.5, 56.8 | 31.7, 22.7 | 76.5, 58.4 | 19.6, 25.1 |
| 3 | 37.0, 28.8 | 77.2, 63.0 | 18.3, 23.9 | 49.8, 63.3 | 24.8, 25.1 |

Parallel has the lower multi-group p50 in all 6 pairs, and the lower p99 in 5. In 5 pairs it has the higher
single-group p50 and the later delivery to the external service. Replica CPU is within 4% in 5 pairs.
Coordinator CPU is 2.9-3.6 ms per commit for both.

## What was checked

- All 12 runs pass `check`, extended to verify bundles. With parallel votes the commit share equals the serial
  reference's in every run, and the first-choice share is within 0.2 points.
- 6,000 simulator seeds pass with parallel votes, with faults, liars and faulty coordinators. The monitor takes
  the last vote as the commit point, and requires the recorded verdict to match.
- An earlier run of 3,000 seeds found one bug. A faulty coordinator marked a single-group attempt as parallel,
  and no resolver ever ended its lock. Such an attempt is now malformed.
- Six planted bugs were each caught: an abort, a second vote or an outcome read that ignores the lock, a release
  on expiry, and a forgotten refusal within 300 seeds; the missing clock advance once in 3,000.

Not checked, or not built:

- The monitor and `check` derive a bundle's verdict with the product's own `VoteTally`. The monitor's checks of
  reservations, ranking and feasibility are independent of it.
- No model, no unit test of the new code, no scripted failure scenario and no black-box promise check. No fault
  on real processes, and no saturated run.
- Fork evidence (P6), the JSON form of a certificate and the Node.js verifier do not know bundles.
- Refusals have no quota, and one with a far expiry is kept until then. A faulty principal could fill memory.
- An abort can starve behind successive locks, and a lying leader can replay its "locked" answer.

## Why home last stays

Home last already has a simulated multi-group p99 of 25 ms, against a target of 50 ms, and a planner thinks for
about a second. The 7 ms that parallel voting saves do not bring the effects to the external service any
sooner. It adds 16% more signature checks on replicas that have half a core, and a participant's outage becomes
as harmful as a home's. The certificate format, its verifiers and P2 also assume one certificate, and that cost of
change counted in the decision.

**One-core machines weaken that argument.** There home last misses the latency target, with a multi-group p99 of 88 to 131 ms, and parallel
voting has [63 to 72 ms](one-core-hosts.md#the-trade-offs-again-with-the-relay-and-block-pacing). Home last stays for the outage, which
[timestamp windows](outage-spread.md) now confine and which was not solved for parallel votes, and because of the gaps listed above. It is the
largest known gain in latency that is not taken.

Parallel voting is the better design where the time to a multi-group certificate matters most, for example with
groups in different regions, where a round costs tens of milliseconds.
