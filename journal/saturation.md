# One group at saturation

The target was 50,000 decisions/s for one group on 14 cores at p99 <= 100 ms, on 265 us of replica
CPU a decision. **It is missed by a factor of 6 in rate and over 3 in CPU:** the highest constant rate
that was run is 8,000/s, at a p99 of 70 ms and on 889 us.

All runs are on an otherwise idle 32-core EPYC VM, with the port profile, TLS, signatures, fsync and
external delivery on:

```sh
FENCELINE_SERVER_JAVA_OPTIONS=@$PWD/bin/jvm/multicore.options bin/fenceline benchmark --profile port \
  --coordinators 6 --replica-cpus 0-13 --client-cpus 14-31 --set engine_cache_bytes=1000000000 \
  --no-reference --rate 1000 --ramp 4:24:7 --seconds 65 --warmup-seconds 35
```

The serial reference was not computed for them. The ramps use `--ramp 6:66:14 --seconds 72 --no-check`,
and their points are in `docs/data/latency-against-load.csv`: each is 3 s, with the p99 of its worst second.

## Where the time goes

The limit is each replica's one event loop. At 7,000/s a follower's loop is 76% busy, which is 110 us
a decision against a budget of 28, and its other threads use about 10% of a core. So of 14 cores, 7 are
nearly idle. `perf` on that thread, before the changes below:

| share | work |
| --- | --- |
| 23% | resolving parts and searching calendars, mostly cache misses in millions of leases |
| 16% | Ed25519: up to 10 checks a round, and one for each client batch |
| 12% | the provisional store, of which 8% is finding and withdrawing records |
| 10% | JVM stubs, presumably SHA-256 and array copies |
| 6% | the kernel and TLS |
| 5% | decoding effects, 3 times for each part |
| 28% | the rest, with nothing above 2.5% |

The budget assumed 7 us to run 67 provisional effects, which is about one cache miss for every two.
Each lease lookup takes several. Agreement is not the limit: apart from signatures, its code is under 1%.

## What was tried

| change | gain by itself |
| --- | --- |
| Look in the segment of the last match first | Store microbenchmark, us a decision: 19.4, 20.5, 19.8 to 16.7, 19.2, 20.5. Within the noise. |
| Hash a part when an attempt names it, not when it is launched | Then to 15.4, 16.0, 14.7. |
| Store each record's hold slots, so that a withdrawal parses nothing | Then to 15.2, 13.6, 14.8. Within the noise. |
| `min_round_interval_us=8000` | At 7,000/s, one run each: 1,013 to 892 us a decision, p50 23 to 30 ms, p99 67 to 63 ms. Only the first run recorded a history, so the CPU gain is uncertain. Not the default, because it adds latency. |
| ZGC instead of the parallel collector | No gain in 3 pairs of overloaded runs. One ZGC run collapsed to 78/s and changed leader. |

`multicore.options` was used in every later run and never measured against the default options. The first
attempt ramped to 8,000/s in 15 s with 12 coordinators and a 256 MiB young generation, and committed only
5,800/s. A slower ramp, 6 coordinators and a pre-touched heap with 512 MiB then gave 7,000/s at a p99 of
73 ms; which of the three mattered is not known. `pipeline_depth` was not varied.

## Against the baseline

Three alternating ramps each, with the same JVM options. The difference includes every commit between the two.

| | `baseline` | 32dd759 |
| --- | --- | --- |
| highest 3 s goodput, decisions/s | 10,073; 9,185; 10,043 | 10,757; 11,299; 11,647 |
| offered rate before the first second with p99 > 100 ms | 3,400 in all three | 7,600; 6,900; 8,700 |
| leader changes, up to 13,400/s offered | 0 | 0 |

## Other settings, one run each on 32dd759

| setting | result |
| --- | --- |
| 7,000/s for 30 s | p50 23 ms, p99 67 ms, p99.9 96 ms; delivery p99 83 ms; 1,013 us; `check` passes on 355,123 decisions |
| 150/s, after 70 s | p50 4.7 ms, p99 10.8 ms; 10.3 ms of CPU a decision, against a target of 5 |
| leader killed at 5,600/s | stall 250 ms; 7,587 reruns; p99 508 ms in that second, 147 in the next, then normal; `check` passes |
| 7 replicas on 7 cores, a ramp | p99 under 100 ms up to 3,800/s, and under 190 ms in most seconds up to 8,400/s; keeps up with 9,500/s |
| 3 groups on 21 cores, a ramp | p99 under 100 ms up to 2,000/s; keeps up with 5,100/s, then collapses to about 2,000/s |

## Repeated on d16e408, one run each

Between the two commits the client stopped repeating Finalize requests without a bound, and got a tighter window under overload.

| setting | result |
| --- | --- |
| 7,000/s for 30 s | p50 27 ms, p99 67 ms; 1,054 us; `check` passes on 355,858 decisions |
| 8,000/s for 30 s, no history | 7,945 commits/s; p50 26 ms, p99 70 ms, p99.9 89 ms; 889 us; no leader change |
| 3 groups on 21 cores, a ramp | p99 about 100 ms up to 3,200/s; keeps up with 5,100/s; dips to 2,800/s when overload begins, then refuses the excess and commits 5,600 to 7,100/s |

Three groups commit less than one, because most decisions then span groups: each costs several ordered requests, and
certificate checks in each group. That run was not profiled, and it used about 18 of the machine's 32 cores on average.

## What would close the gap

None of this is built. Running speculation on a second thread would use the idle cores, but it reads the
state that execution changes in place. Letting 3 replicas compute each hint, with the others as a fallback,
would save more than half of the calendar searches of speculation. Moving signature checks off the loop would save
16%. Together these might double the rate; 50,000/s needs the engine sharded by resource within a replica.
