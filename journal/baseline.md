# The baseline

The tag `baseline` is commit `35f57891a6b4072e9acfd18804ed1e90a30b9e2d`: the first that runs the whole main job and has
its tests and README. One command measures it and any later version:

```sh
bin/fenceline benchmark --groups 4 --profile port --rate 600 --seconds 60
```

## First figures

One run each, at `59849c3`, shortly before the tag. 28 replicas, the external service and the load
generator shared 21 virtual cores of a busy EPYC machine. Every JVM started cold, and there was no warm-up period, so the
latencies mostly measure the JIT compiler.

| run | committed | commit share (reference) | p50 / p99 | replica CPU per commit | `check` |
| --- | --- | --- | --- | --- | --- |
| 4 groups, 600/s, 60 s | 35,109 | 98.36% (98.96%) | 45.5 / 2,148 ms | 29 ms | passed |
| the same, all 28 replicas killed with SIGKILL at 30 s | 24,495 | 68.42% (98.89%) | commits stopped for 15.8 s | 44 ms | passed: no certified commit lost |

The missing 0.6 points of the first run are 211 decisions that the client refused while the cluster was cold. The demo
took 53 s, and 59 s on 2 cores.

At `23c8052`, on all 32 cores beside a build, the first run committed 98.92%, as the reference did, at p50 20 ms and p99 474 ms. The second
stopped for 14.2 s. Both passed `check`.
