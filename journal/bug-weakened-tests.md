# Tests that had been weakened

Found by a model-run reviewer, who compared the tests of `09359e4` and 0.3.0. This entry covers those that the fixes of the restore oracle and the executors had not restored.

| test | what it let pass | now | what the strict test showed |
| --- | --- | --- | --- |
| Scripted client tests and simulator scenarios | Any bug of format 2, the default: they were pinned to format 1. | The client tests run in both formats. The scenarios have the default, and `format-1-scenarios` repeats them. | 22 test methods failed, and none on a bug: see below. |
| The pruning scenario's late retries | The same | Either format | Passes |
| The peak scenario's final calls | Aborts that starve lookups | They run together again. | Passes, since aborts are now admitted like launches. |
| `deliveries` | Skipped commands in any group | Only in the recovered shard's groups | Passes |
| `command_states` | Any state from an application | Its reports are exactly the winner's commands, and the state is theirs. | Passes |
| `retained_outcomes` | A blocked window that is pruned early | It counts like a lease. | Passes |
| `statuses` | Any expired snapshot at the peak or after a restore | Only one that spans a restore, or a page that spans a zone move | Passes |
| The id of a lost original's compensation | Any effects | Computed, with its `expect_version` | Passes |
| The peak's rate | A collapse: 282 of 2,000/s passed. | 90% before and after the faults and a third overall, after the first ramp of 30 s | At 300/s on 12 shared cores: 288, 303 and 153 |
| `check` on a moved zone | Versions out of order in one stream | Reported as P4 | `MovedZoneCheckTest.failsP4OnVersionsThatTheTargetAppliesOutOfOrder` |
| The simulator's `last_lease_end` | 0 for **every** format 2 commit, since the monitor's own verdict lacked the field; any larger value; any unknown one | `LeaseEndMonitor`: equality. A run that starts before version 5 may have a later date's time that the group's clock has reached, and 0 or unknown only for an attempt of version 3. | Passes |
| Expected failures of restores and merged parts | A failed setup, a refusal, any `IllegalArgumentException` | The setup throws another type, and the failure is pinned. | `declaresTheLossOfAnEarlierRestoreThatNoHolderKnows` passes by a refusal, which it now asserts. |
| `OverloadScenarioTest` | 51 of 600 decisions/s | 200 | 256 |
| Waits in `RocksStateStoreTest`, `GroupAdditionIT`, `EffectStreamIT` and `WatchHubTest` | 60 s | 10 s again. `GroupAdditionIT` first waits until the added replicas are active. | Pass at load averages above 130 |
| `SharedProcessIT` | A retired replica with a pid | The status lists only the neighbor, with its pid. | The first assertion could not hold: a bundle without a replica's current key does not list it. |
| `BenchIT.commitsACrossGroupBurstInAColdCluster` | Everything: a miss aborted it. | Expected to fail, on 2 CPUs, so that no host passes it by its size. A failed run is an error. | On 4 shared CPUs 60 of 3,990 committed. |
| `ZoneMoveIT` | It got 8 cores after a failure with no recorded cause. | 4 cores, and a warm-up of 25 s before the same 30 s of load | See below. |

**`ZoneMoveIT` failed on its cold start.** On 4 shared cores 3 of 4 runs refused 143 to 440 decisions. In the two that were examined, commits took 3 s from the first second and 6 to 11 s by the fourth,
and the latency fell below 1 s only after 15 to 25 s. That is the known cold burst. With the warm-up, 4 of 4 runs refused nothing, on 1 to 3 cores' worth of CPU time.
The warm-up hid the refusals that the test is for, so it is gone again. Without it, 7 of 7 later runs on 4 cores refused nothing, 3 of them beside a compiler on the same cores.

**Format 2 in the scripts.** 11 client tests and 3 scenarios script format 1's messages, and name that format. One client test and 6 scenarios now run in both.
The expected failure on slow disks is one of format 1 alone. `leavesSlowLinkButIgnoresDelayBetweenSites` compared two maxima of 100 latencies: in format 2 one commit took 11.4 ms
against a limit of 10.3, by a delay at the leader of the *other* group. Format 1 keeps that limit. In format 2 no commit may exceed the healthy median by the slow link's 15 ms.

**A false alarm.** The simulator no longer checks the snapshots of a coordinator that alters its own queries ([seed 5041479](fresh-seeds.md)). No seed is known to show it on this build.

## Every scenario and planted bug in CI

CI ran 1 of 8 black-box scenarios and 6 of 53 planted bugs. No scenario broke a promise, at load averages of 90 to 190 on 32 cores, and every planted bug is detected.
`keys` failed once in its setup: in 25 s a starved group committed too few blocks to force a snapshot. It now also waits for 512 blocks.

| option for the planted bugs | result |
| --- | --- |
| Search seeds for each, as before | A seed costs about 1 s in a cold JVM. `backlog-on-hybrid-clock` passed 400 CPU-seconds of seeds, and `balance-of-earlier-call` 120 seeds of its profile. A rare failure also [vanishes with the schedule](bug-test-6-planted-bug-undetected.md). |
| Redefine the patched classes in one warm JVM | No faster on a busy machine: 61 seeds in 104 s. |
| **Seeds for the 18 that fail over a tenth of them, and a directed test for the other 35** | 4 to 55 s each on a busy machine. `no-timestamp-proof` needed a new test. |

A directed test does not show that *random seeds* find a bug, so a review by a model put back 4 of the 5 searches that CI had run, as `planted-bugs.seeds-NAME`. They took 682, 339, 6 and 6 seeds.
The fifth, `read-after-snapshot`, passed 6,521 `catch_up` seeds on `cd20924c`. On `0b11b380` it failed 2 of about 1,360, and at first 8 of 2,000. The simulator was not at fault, but the patch.
It resumed the waiting reads inside `restartWaiters`, and `33349260` moved that call before the snapshot's load, so most reads got their answer from the old, correct state. The patch still applied, and its directed test saw only the unsolicited snapshot.
My first guess was that reads rarely wait at such an installation any more. A counter refuted it: 123 installations in 600 seeds had a waiter and dropped an executed block. The patch now resumes after the load, and fails 32 of 2,000 seeds, first the 54th.
Its search is back in CI, and its directed test is now the one that sees the stale answer.

The peak runs at 300/s in CI, since 2,000/s takes the whole machine for 17 minutes. It no longer runs `fenceline train`, which would change the jars' directory under the other jobs.

| peak at 300/s, on shared CPUs | load average | first 10 s | overall | last 10 s |
| --- | --- | --- | --- | --- |
| 12 CPUs | 60 to 160 | 288 | 153 | 303 |
| 12 CPUs | 76 to 179 | 278 | 113 | 307 |
| 16 CPUs, beside a compilation and other tests | about 160 | **13** | 142 | 302 |
| the same build and CPUs | 35 to 150 | 284 | 172 | 300 |

The third run failed `achieved_rate`. Its commits took 2 s from the first 10 decisions a second, with no leader change, which points to cold JVMs without CPU time. So the check needs CPUs of its own, as in CI.
