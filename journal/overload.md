# Overload

## Method

One group of real processes, warmed up and then pinned to 3 CPUs, so that 4 coordinators on 4 other CPUs can offer far more than its
peak of about 2,800 decisions/s. The other CPUs of the machine were busy. **One run of each version**, so trust only the large differences.

```sh
fenceline bench --directory D --profile port --rate 1000 --seconds 40 --warmup-seconds 10 --think-ms 500:1500 \
  --burst 15:10:8 --window burst=18:25 --window drain=27:32 --window after=35:40    # and --burst 15:10:40
```

| version | commits/s at 3x the peak | commits/s at 14x | leaders deposed at 14x | commits/s 10-15 s after 14x (of 1,000) |
| --- | --- | --- | --- | --- |
| refuse above 750 ms of backlog | 1,994 | 159 | 1 | 25 |
| + a 250 ms window, as an allowance for each tick | 2,770 | 58 | 3 | 9 |
| + reads share the allowance | 2,844 | 3,137 | 0 | 1,009 |

## What was wrong

**The first rule oscillated**, between 317 and 4,084 commits a second. It was a flag, renewed every 20 ms, on a backlog long enough to
trigger the client's retransmissions. Now that threshold only starts the throttling. While it lasts, the client keeps 16 requests plus 250 ms of
answers outstanding, and each tick hands out the difference as an allowance. The constant 16 makes the clients' shares converge.

**A wrong guess:** I expected that to cure the collapse at 14x too. It made no difference there. The clue was the read latency, 8.7 s at the
median, while almost no decision was admitted. The driver makes one read for every 10 *offered* decisions, 4,000 a second, and only `maxRequestCount`
limited them. The group spent its time on reads that then timed out, for longer than the burst itself. Reads now draw on the same allowance.

## Result

At 14x: no unknown outcome, a median refusal in 0.1 ms, the four coordinators within 4% of each other, and the first second after the burst's last
choice back at normal latency. `check` passed on the 3x history of each version.

## What remains

- The protection above is in the client. The later sections add the replicas' part.
- A history read parses whole blocks, so its cost grows with the load. Its share in the collapse was not measured.
- **A flooding coordinator slows its neighbours.** With `--profile flood --flood-rate 10000` beside 300 decisions/s (before these changes; replicas and
  clients sharing 7 CPUs), no neighbour was refused, but their p99 went from 39 to 311 ms, against a target of 20% more. The flooder committed 9,000/s:
  with no think time it never reaches the provisional quota, and fair queues do not shorten the blocks that it fills.

## A launch limit in the replicas

A coordinator that shares a group may now launch 1,500 decisions/s, or 4 times the next busiest one's rate if that is more. A fixed limit
would have capped a lone coordinator and equal ones for no benefit. On 8-core machines, the neighbours' p99 at 300 decisions/s, in ms:

| neighbour | before | after |
| --- | --- | --- |
| none | 13, 17, 24 | 17, 23, 28 |
| floods at 20,000/s | 402, 416 | 39, 43, 94 |
| abandons 5,000/s | 31, 36 | 29, 36, 57 |

The flood's effect fell about tenfold, but **the 20% target is still missed**. The flooder keeps five times its neighbours' total load, and
its generator and refused launches run on the same 8 cores.

## Refusing the same launches on every replica

A launch needs 5 acknowledgements. If each replica admits an independent tenth, almost none gets them. So a replica ranks launches by a hash of the id, and
admits a high rank only if its token bucket is nearly refilled and the coordinator's queue is short. The admitted sets then nest. In `LaunchThrottleTest`, two replicas
with 5 ms of jitter agree on over 90% of what they admit from a tenfold flood.

The burst of 5 s existed for reruns, but a flood spent it in its first 0.4 s. It is now granted at a leader change, and is 1 s otherwise. A refused client also paces
itself (`LaunchPacer`), since 7 replicas must still receive and parse what they refuse. These changes were measured only together, and with the launch slices.

`bin/measure-interference`, with 7 warm replicas on 7 CPUs, the neighbours at 300 decisions/s on another, and the offender in its own process on 2 more.
Cells are the neighbours' latency in ms, alone > beside, in three pairs of 10 s windows. Other benchmarks shared the disk and the memory bus.

| offender | p50 | p99 | median of the per-second p99 |
| --- | --- | --- | --- |
| abandons 5,000/s, before | 7.7 > 9.2, 9.2 > 10.2, 8.7 > 9.7 | 21 > 156, 24 > 53, 21 > 30 | |
| abandons 5,000/s | 13.3 > 13.8, 12.3 > 13.8, 12.8 > 13.8 | 32 > 51, 78 > 25, 47 > 139 | 30 > 28, 20 > 24, 25 > 25 |
| floods at 10,000/s, 48 MiB young generation | 12.3 > 17.4, 9.2 > 14.8, 8.7 > 13.3 | 35 > 205, 27 > 82, 21 > 102 | 28 > 49, 25 > 42, 19 > 46 |
| the same, 256 MiB | 15.4 > 19.5, 11.8 > 17.4, 12.3 > 16.4 | 37 > 70, 22 > 39, 23 > 119 | 32 > 44, 19 > 34, 21 > 29 |
| bids 5,000 branches/s for one berth | 15.9 > 17.4, 12.3 > 14.8, 11.8 > 14.8 | 39 > 45, 139 > 27, 57 > 31 | 36 > 35, 24 > 26, 22 > 28 |

A window's p99 is set by one or two stalls of 50 to 200 ms, which also occur without an offender. Apart from those, an abandoning coordinator is within about 20%.
**A flood is not**: the 750 to 1,250 commits/s that it keeps are three times its neighbours' load. A replica's profile then shows ordinary work (execution 30 to 35%,
speculation 23%, refusals not visible), and young collections become frequent enough to reach the p99. A lower `launch_rate_floor` should shrink the effect, but the default
must admit a legitimate skewed burst, about 1,350 launches/s from one coordinator to one group. Exempting a coordinator by its own history was rejected, because it refuses every ramp-up.

## Overload with refusals from the replicas

One warm group on 3 CPUs, whose best 7 s of a ramp gave 3,204 commits/s; 6 coordinators on 7 other CPUs; a burst of 10 s over a base of 800/s. Goodput is that of the burst's last 7 s.
The two versions ran 15 minutes apart against the same replicas, not alternately.

| client | 2x | 10x | launches refused by one replica, at 10x | leader changes |
| --- | --- | --- | --- | --- |
| paces after any refusal | 2,560; 2,737; 2,491 | 1,798; 1,546; 2,399 | 4,500 to 12,500 | 0 |
| a slow group's window replaces the pace | 2,605 | 3,209; 3,508; 3,420 | 7,800 to 14,400 | 1, in the 2x run |

**The pacer first made overload worse.** A tenfold burst fills the replicas' queues before many launches are acknowledged, so the pace was set near the rate before the burst, and commits stayed
at about 800/s for the 5 s that it takes to recover. The window is clocked by the answers and has no such memory, so it now takes over as soon as a request is 125 ms old. The pace remains for a
fast group that limits one coordinator.

With that, at 10x: no unknown outcome, refusals in 0.6 ms at the median and 170 to 215 ms at p99 (the generator's own lag), the coordinators' commits within 4 to 19% of each other, and a normal p99 from 3 s after the burst.
In the 2x run the followers found the leader silent. Its cause is unknown; that build had the 48 MiB young generation, with full collections of 200 ms on a whole core.

A first attempt used 2 CPUs and replicas that were still compiling, with the first client. Goodput was 320 to 790/s at 10x and about 1,000/s at 2x, against a noisy peak of 1,855/s, and 2 leaders were deposed in 7 runs.
With the client's window disabled there, the replicas' refusals alone gave 621/s and drained in about 8 s. A client that ignores refusals altogether has not been measured.

## Refusing only for a standing queue or a real neighbour

Reading `LaunchThrottle` against the targets showed three refusals that protected nobody:

- The launches that a pause had accumulated were refused, although they drain in milliseconds. A queue now counts only if it has not been empty for 0.5 s. That also replaces the limit on its job count.
- A coordinator that was alone had an empty allowance, so one launch of another throttled it. A group is now shared from 3 launches a second, and the allowance stays full until then.
- A decision counted in full in each of its groups. A launch now counts by its effects, from a quarter to 1 at 48 effects. Raising the floor instead would have admitted more of a flood in one group.
  A flood over several groups does get more now; that was not measured.

Three pauses of 300 ms of all 7 replicas, with one coordinator at 3,000/s on an 8-core VM, refused 1,024 decisions before and none after. That is one run each, and the client was rebuilt
between them, so the replicas' share of the gain is unknown.

Past capacity, with 3 coordinators, one run each:

| replicas | best 5 s before the burst | offered | goodput | leader changes in the burst |
| --- | --- | --- | --- | --- |
| 2 groups on 3 cores | about 990/s | 5,500/s | 851/s, with the coordinators within 2% and refusals in 0.6 ms at the median | 0, but 7 before it |
| 2 groups on 5 cores | 1,520/s | 6,500/s | 1,580 to 2,090/s | 0, but 5 in the first 45 s |
| 1 group on 3 cores | 3,170/s | 11,000/s | 700/s at first, and 2,130/s after 25 s | 1 |

**Goodput within 10% of the peak, with no leader change, is not achieved** at under half a core a replica. In the last run, young collections took 200 to 540 ms as the burst began, while the old generation grew.
First accesses to fresh memory are a suspect, and `-XX:+AlwaysPreTouch` is untried. The cause of the slow recovery is unknown.
The load generator was itself short of CPU time in the last two runs: its lag had a p99 of 0.3 and 2.2 s.
