# The independent check at 2,000 decisions/s

## Problem

[The independent check](independent-check.md) ran at about 50 decisions/s, with closed-loop clients that slow down when the cluster does. It had no executors,
standby shards, blocked windows, prefix watches, added groups or zone moves. [The fault model](../docs/fault-model.md#the-peak-scenario) lists the scenario that adds them, and the check of each promise.

## Choices

- **One record, one set of checks.** The open-loop processes write the same rows as the other clients and share their busiest keys, so every existing check covers every decision.
- **The offered rate is a check.** It is computed from each row's scheduled and actual start, and a late process omits no decision.
- **Branch ids under a move.** An id covers the groups of its effects. The checker computes it for every routing that the fault log allows, and the winner must have one of them.
- **Executors are a small Java program** on the public API, which logs each start and report. One command in 8 gets two more reports, so that "the first definite result stays" has rivals.
- **Signatures are verified once for each block,** by caching `crypto.verify` beneath the unchanged verifier. 854,440 certificates took 83 s on 8 shared cores.

## What failed

| attempt | result | change |
| --- | --- | --- |
| 8 load processes at normal priority | They ran up to 11 s late beside 30 JVMs. | `nice -10` |
| 64 idle connections a process, and log writes on the event loop | Still up to 15 s late, with 19,449 sockets in `TIME_WAIT`. | 300 connections and a writer thread, changed together. The worst delay since is 0.6 s. |
| The default JVM options | The compiler threads took half of the 6 cores that the cluster got, and it fell behind at about 500/s. | With `-XX:TieredStopAtLevel=1` it followed the ramp to 1,270/s. Both runs had no liars and no closed-loop clients. With those clients it fell behind at about 550/s, with less CPU time. |
| Final lookups and aborts together | Gateways admit aborts without limit, and refused some lookups with 429 for over 120 s. | Lookups come first. |
| Expecting every command among a shard's deliveries | `external recover --commands skip` lists some as `skipped_command`, as documented. | Those are accepted if their commit was requested before a recovery ended. |
| Computing every compensation's id | One whose original was lost in a restore has an unlisted `expect_version`, as documented. | Its id is taken from the response. Its effects are still checked. |

## Results

All runs shared a 32-core machine whose load average was 80 to 400, so the cluster was overloaded throughout the two at 2,000/s. The gateways refused most of their decisions with 429, and those were aborted and checked afterwards.
The achieved rates describe that machine under these faults, and not the system's capacity.

| seed | CPUs | seconds | offered/s | achieved/s | decisions | committed | rejected | certificates | commands started | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 8 | 453 | 96.8 of 100 | 59 | 60,421 | 38,349 | 3,888 | 108,303 | 7,447 | An early version. `offered_rate` failed, and `deliveries` lacked commands of 5 resources, before it read `skipped_command`. |
| 1 | 8 | 346 | 2,000 | 176 | 760,027 | 92,514 | 24,936 | 854,440 | 5,715 | The final lookups timed out, as above. After a restart from the same disks, with only a part of those lookups, all 43 checks passed. |
| 4 | 18 | 435 | 2,000 | 282 | 942,586 | 158,094 | 50,082 | 1,108,394 | 10,150 | All 43 checks passed, in 17 minutes, on `566b1360`. |
| 7 | 18 | 244 | 500 | 246 | 142,826 | 74,874 | 14,027 | 222,336 | 7,098 | All 43 checks passed, on `566b1360`. |

The `faults` scenario, with seed 5, found that a compensation listed equal `reversing_effects` next to each other, and so not in their committed order.

## Limits

None of the runs above committed 2,000 decisions/s between its faults, for lack of free cores. The new checks have failed only on altered records, and not on a planted bug in real processes.
A snapshot page may fail with `SNAPSHOT_EXPIRED` at any time in this scenario, since the checker does not model `scan_undo_bytes`. A watch is not checked for effects that it lacks at its end; the three streams from the first block are.

## After the last fixes

A model-run tester repeated the scenario on 32 cores with the optimizing compiler. Both runs passed all 43 checks that apply.

| commit | offered/s | answered/s | decisions | committed |
| --- | --- | --- | --- | --- |
| `8fe44d09`, which lacks [one fix](bug-outage-of-a-starting-shard.md) | 2,000 | 1,540 | 470,769 | 308,282 |
| `630ba699`, beside other load | 500 | 331 | 146,363 | 93,549 |

The first run reached 2,000/s in 7 of its 19 ten-second windows. The worst windows had the last zone move and the total power loss.

The same tester reviewed the checks that the scenario had relaxed. These gaps remain:

- `retained_outcomes` omits the end of a `block_resource`. The first run's 712 were checked separately, and held.
- `command_states` accepts any state that an application has reported, also in scenarios without `command_results`.
- `statuses` accepts any `SNAPSHOT_EXPIRED` page in this scenario.
- `deliveries` excuses a skipped command in groups other than the recovered shard's too.
