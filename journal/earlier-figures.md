# Figures of builds before 0.2.0

These were in docs/performance.md, and most have not been measured again. The method and the large and small machines are [as described there](../docs/performance.md).
A medium machine is a large one with 8 cores, which the replicas, the external service and the load generator share. Misses of the targets are in bold.

## Small machines under more load and faults

One to three runs each, with format 2, on 25 to 54 machines and on builds shortly before the current one. Not all had a complete `check`; each link has the details.

| event | result | target |
| --- | --- | --- |
| [4 times the design load](coordinator-capacity.md) | nothing refused; p99 **120 to 481 ms** | 100 ms |
| 2,000/s from one coordinator | nothing refused; p99 **197 to 249 ms** | 100 ms |
| a threefold burst | nothing refused; p99 **0.2 to 4.5 s**, on a slow coordinator host | 150 ms |
| 750/s through a gateway | p99 240 ms in one run, and **20% failed** in another | sustained |
| [every winner spans groups](parallel-votes.md) | p99 70 to 92 ms; **538** on an earlier build | 100 ms |
| a hot berth; an exhausted account at 250/s | p99 **102 to 257 ms; 162 to 182 ms** | 100 ms |
| [every replica restarts at once](aot-cache.md) | first commit after **10 to 14 s**; refusals for **32 to 42 s** | 10 s; 25 s |
| a cold start into full load | p99 **3 to 9 s** at first; normal after **40 s or more** | 1 s; 20 s |
| [a leader is killed, is paused, hands over](leader-choice.md) | stalls of about **150, 259 and 100 ms** | 100, 250, 30 ms |
| a leader's link adds 15 ms | replaced after 6 s | 15 s |
| a rolling restart | nothing refused; p99 1.6 to 1.8 times | none; 2 times |
| [the site with every leader loses power](site-placement.md) | nothing refused; a stall of 825 ms | |

## 1,000 small machines

One run of 14 minutes, before 0.1.0: 200 groups on 940 hosts, 40 coordinators, 20 ledger shards and 60 terminals, at 30,000 decisions/s, with a hot berth at 500 branches/s.
**No promise was violated and no commit was lost.** `check` covered all 24.3 million decisions in 40 shards, in under 3 minutes.

| seconds | step | commits/s | single-group | multi-group | hot berth | all | p99.9 | delivery p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| | target (floor) | | p99 50 (6) | p99 100 (12) | p99 100 | | 1,000 | 250 |
| 330-390 | steady | 29,787 | 27 / **86** | 53 / **131** | 41 / **147** | 39 / 115 | 393 | 238 |
| 390-690 | faults | 29,767 | 28 / **147** | 53 / **254** | 43 / **197** | 39 / 188 | 950 | **393** |

Latencies are in ms, as p50 / p99, and each is the upper bound of a 7% bucket. No decision of these steps was refused or unknown.
Their commit share is 98.83% and their first-choice share 90.58%. The serial reference, over seconds 330 to 350, has 98.85% and 90.65%.
A few slow hosts set the tail: the median coordinator's steady p99 is 63 ms single-group and 102 ms multi-group.
[The journal](thousand-machines.md) has the profile.

![Throughput, faults and latency on 1,000 machines](data/thousand-machines.png)

The faults: 10 leaders a minute were killed or paused for 10 s; 10 groups had 2 liars each, until the end; 6 hosts lost power; twice, 5 hosts were cut off for 20 s;
and one replica returned with an empty disk. They orphaned 7,260 live decisions a minute (about 33,000 branches, at the profile's mean), which reran.
The 1.6 million fenced entries were reclaimed: a survivor's provisional store held 1,436 KiB before a leader's loss, and 1,474 KiB 30 s after it.
Only groups with an injected fault changed leader.

| seconds | step | result |
| --- | --- | --- |
| 700-730 | One group has no quorum | 0.9% of all decisions are refused or unknown. All but one of them belong to one coordinator, which loses 36% of its own. Delivery p99 is **29 s**. |
| 750-760 | Half of the coordinators send 3 times their load, for 2 times in all | Nothing is refused. Those coordinators saturate and fall up to 9 s behind, and the backlog takes **about 25 s** to drain, against 10. The others are unaffected. |
| 780-840 | A ramp to 48,000/s | **No rate holds the latency target.** At 37,000/s the p99 is 94 ms single-group and 147 ms multi-group. At 46,000/s it commits 45,300/s, at a p99 of 2 s. |

| host, in the steady step | count | CPU, mean / highest | target | resident memory of a process |
| --- | --- | --- | --- | --- |
| one follower | 280 | **31%** / 45% | 30% | 833 MiB |
| one leader | 200 | **51%** / 69% | 50% | 834 MiB |
| two followers | 460 | 58% / 91% | 60% | 832 MiB |
| coordinator at 750/s | 40 | 66% / 78% | 70% | 2.5 GiB |
| ledger shard of 10 groups | 20 | 31% / 37% | | 1.6 GiB |

CPU is the whole host's, the tunnel included. Memory is the highest sample, with the heap pre-touched.

| machines | groups | commits/s | for each machine | single-group p99 | multi-group p99 | seconds after the start |
| --- | --- | --- | --- | --- | --- | --- |
| 11 | 2 | 296 | 27 | 41 to 79 | 66 to 134 | 110-160 |
| 50 | 10 | 1,534 | 31 | 61 to 63 | 98 to 106 | 240-360 |
| 100 | 20 | 3,048 | 30 | 55 to 70 | 86 to 111 | 330-420 |
| 1,000 | 200 | 29,787 | 30 | 55 to 557 | 86 to 721 | 330-390 |

Each size ran at the same offered load for each group, with no faults in the window. The ranges are in ms, over coordinators or, for 11 machines, over three runs. The whole schedule also passed `check` on 100 machines.

The 1,000-machine run is a [distributed run](../docs/benchmarking.md#distributed-runs) of `9d85e3b` with the batch gap and block interval of `81f4499`:

```sh
fenceline bench --profile hot-berth --rate 5000 --ramp 20:90:6 --extra-start 30 --seconds 840 --warmup-seconds 330 \
  --burst 750:10:7 --burst-share 0.5 --ramp 780:60:9.6 --history history.bin --compact-history
```

- A zone override leaves only the hot berth's zone in its group, and each of that group's members has a host to itself.
- Servers add `-XX:+AlwaysPreTouch -XX:ThreadPriorityPolicy=1 -XX:CompilerThreadPriority=10`, and coordinators `-Xmn2g -Xms2400m -XX:+AlwaysPreTouch`. `leader_startup_grace_ms` is 180000.
- `check` ran with `--signature-interval 16`. It verifies the signatures of one certificate in 16, and matches the others with the verified stream.

## One group, against BFT-SMaRt

`4983000` with default settings, on a **contended** large machine, with builds and fault tests on 8 other cores and on its one disk. The peer peaked at 11,800/s there, against 16,700 two hours earlier. So trust the ratios more than the figures.
The peer is BFT-SMaRt 2.0 (`681cec8`) with 7 replicas, native Ed25519, signed 600-byte requests, a synchronous log, 40 clients and batches of 4,096.
It only orders requests: it has no execution, speculation or certificates. All of Fenceline's runs pass `check`.

| measure | Fenceline | BFT-SMaRt | ratio of medians | target | roofline |
| --- | --- | --- | --- | --- | --- |
| commits/s on 14 cores | 10,857; 10,326; 10,619 | 12,382; 10,773; 11,827 | **0.90** | 2 | 70,000 |
| p50 there, ms | 62; 110; 81 | 582; 622; 577 | | | |
| p99 there, ms | **270; infinite; infinite** | 952; 1,050; 973 | | 100 | |
| refused there | **0.5%; 5.1%; 2.1%** | | | | |
| replica CPU time a commit there, us | 888; 897; 841 | 967; 1,021; 972 | **0.91** | 0.5 | 200 |
| p50 at 150/s on 7 cores, ms | 15.9; 29.7; 25.8 | stalled; 24.9; 22.8 | **1.08** | 1 | |
| p99 there, ms | 49; 89; 64 | stalled; 64; 51 | | | |
| replica CPU time a commit there, ms | 17.8; 17.2; 16.0 | stalled; 32.1; 31.8 | **0.54** | 0.5 | 5 |

The 14-core runs alternate. The peer runs at its peak, with 8,000 requests outstanding, and Fenceline at 11,000/s offered. **That was Fenceline's peak on this machine, and no rate that holds
a p99 of 100 ms was measured beside the peer.** A run at 13,000/s committed 10,968/s and refused 14%. A coordinator spends 337 to 367 us a commit. The 150/s runs are simultaneous, on separate cores.

On an idle large machine, six runs at 150/s had a p50 of 4.5 to 5.1 ms and a p99 of 10.8 to 12.1 ms, on 9.3 to 10.8 ms of CPU time a commit: see [the journal](round-costs.md).

```sh
FENCELINE_JAVA_OPTIONS='-XX:+AlwaysPreTouch -Xms10g' FENCELINE_SERVER_JAVA_OPTIONS='-Xms4g -Xmx4g' \
  bin/fenceline benchmark --profile port --coordinators 6 --terminals 6 --replica-cpus 0-13 --client-cpus 14-23 \
  --rate 2000 --ramp 2:30:5.5 --seconds 60 --warmup-seconds 40 --reference-seconds 5
bin/fenceline benchmark --profile port --rate 150 --think-ms 200:1800 --seconds 70 --warmup-seconds 50 --replica-cpus 12-18 --client-cpus 19-23
```

The limit is total CPU time: about 109 us a decision for each replica at 13,000/s, against a roofline of 28. Execution takes a quarter of it, and most of every part is cache misses:
see [the profile](execution-thread.md).

![Latency against load](data/latency-against-load.png)

The plot and all but the last row below are from an idle large machine, without `check`. The plot has two of the three current runs, because the third one's series was not kept. Its ramp is `--coordinators 8 --terminals 8 --rate 2000 --ramp 6:66:14 --seconds 72`.

| measure | result |
| --- | --- |
| highest 3 s goodput in three alternating ramps, against the `baseline` tag | 20,937; 22,633; 21,200/s against 9,664; 9,716; 9,465/s: 2.2x, with no leader change. **Past that peak, it varies from 9,700 to 21,600/s.** The load generators differ too. |
| highest rate with a p99 of at most 100 ms for 5 s | 17,400; 19,300; 19,300/s against none; 6,300; 5,900/s. One run had a second at 102 ms at 11,100/s. The peer did not run on this machine. |
| 7 replicas on 7 cores, two ramps to 14,000/s | The first refusals come at 13,400 and 9,100/s offered, and goodput peaks near 12,000/s. |
| 3 groups on 21 cores, two ramps to 12,000/s | Goodput peaks near 8,100 and 7,000/s, at about 4,000 us a commit. **Both refuse decisions while the JVMs warm up, and the second never stops.** This setting is not profiled. |
| leader killed at 17,000/s, which is 80% of the peak; two runs | Goodput is back in 2 s, but **15,400 and 13,300 decisions are refused**, 93% of them in 3 s. The runs ended before the restarted replica had caught up. |
| the same at 10,400/s, the contended machine's peak; one run, with `check` | A stall of 395 ms, and **18% of the decisions refused over 20 s**, some before the kill. The restarted replica is ready in 28 s. |

## Leader changes

One group at 150/s: `benchmark --fault KIND --fault-every 10`. The first two rows are the worst of 4 faults on the medium machine, before the relay and block pacing.

| fault | longest stall | target |
| --- | --- | --- |
| SIGKILL | 69 ms | 150 ms |
| SIGSTOP | 425 ms | 500 ms |
| a process's first handover, on 10 cores of a busy large machine | **66; 52; 89 ms** | 50 ms |

[The fault model](../docs/fault-model.md#latency-with-two-liars) has the latency with two liars.

## Contention, orphans, growth and overload

These ran on parts of a busy large machine, with the replicas pinned apart from the load, and with `check` passing. There, the p99 of a 10 s window varies from 21 to 139 ms
with no offender, so the bounds of 10% and 20% are tested only roughly. The [profiles](../docs/benchmarking.md#other-profiles) have the same names, and each run is listed.

| profile | result | target |
| --- | --- | --- |
| `hot-berth`, 500 branches/s | 79 to 82 commits/s, the reference's share. As home, p99 76; 48; 44 ms. As a participant, 84; 90; 88 ms. The worst wait is 153 ms, with at most 4 attempts. | 95% of the reference; 100 ms |
| `hot-berth`, 5,000 branches/s | 91 commits/s, the reference's share. One group: p99 82; 74; 48 ms. Two groups on 8 cores: **257; 163; 258** as home and **272; 422** as a participant, with at most 6 attempts. | the same |
| other decisions beside that, one group | p50 **+9; +20; +25%** | under 10% |
| `hot-account`, 750/s, one run | the reference's share; p99 47 ms | 100 ms |
| `exhausted-account`, 750/s | the reference's share; p99 **266; 160; 125 ms**; at most 10 attempts | 100 ms |
| `fill`, 10 to 11.5 million entries | 332; 380; 333 MiB, and p50 within 4% of an empty store's or better. The space is back 4 s after a fence, which frees whole segments and writes nothing. | 800 MiB; 10%; 30 s |
| the 10 s after that leader change | p99 28; 30; 23 ms, against 57; 24; 24 before it. Two of three [further runs](orphans.md) were **26% and 30%** higher. | within 20% |
| `abandon`, beside 300/s | Only its launches are refused. The others' p50 rises by 4; 12; 8%. Their p99 goes from 32; 78; 47 to **51; 25; 139** ms, which is within the noise. | within 20% |
| `flood`, beside 300/s | Only its calls are refused. The others' p99 goes from 37; 22; 23 to **70; 39; 119** ms, because it keeps about 3 times their load. | within 20% |
| `overload`, 10x a peak of 3,200/s | 3,209; 3,508; 3,420 commits/s; refusals in 0.6 ms; coordinators within 19% of each other; no leader change; drained in 3 s | within 20%; 10 s |
| `overload`, 2x, one run | 2,605 commits/s, which is 81%; **one leader change**, whose cause is unknown | within 20%; none |
| [memory](../docs/memory.md#measured) with 3.1 million leases, the longest names and a full store, one run | The peak is 1,402 to 1,443 MiB. | 1,536 MiB |
| `preload`, 3 million leases | p99 20; 20; 18 ms, against 21; 18 without | the same p99 |
| 2 million leases and an engine cache of 4 MB, one run | p99 33 ms, against 36 with the default cache. The files were in the page cache. | |
| `bin/measure-growth`: 45 minutes at 600/s, 120 s of retention, three runs | The state stays between 82 and 237 MiB with no trend, and the log under 193 MiB. Memory levels off at 993; 981; 1,073 MiB, the last only from minute 37. Restarts take 6 to 41 s. One run had 0.5% of its launches refused. | flat and bounded |
| the external service down for 5 minutes, in those runs | 24 million effects in each run, each applied once | nothing lost or repeated |

The journal has the commands and profiles for [hot resources](hot-resources.md), [orphans](orphans.md), [overload](overload.md) and [growth](growth.md).

## Interfaces

| interface | small commit | 16 branches of 256 effects | read | 1,000 history entries |
| --- | --- | --- | --- | --- |
| HTTP | 15 ms | 76 ms | 4 ms | 27 ms |
| command line | 2.8 s | 3.1 s | 2.5 s | 1.9 s |

These are medians on a heavily loaded large machine, before the relay and block pacing; the command line's time is JVM start-up. At 750/s on the medium machine, once warm, the gateway
adds 0.4 to 1.3 ms to the Java client's p50, and a median of 1.2 ms to its p99 (the worst of 7 pairs: 3.5 ms), against a target of 2 ms.
