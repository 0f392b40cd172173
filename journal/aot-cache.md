# Cold starts: the AOT cache and the compiler's policy

## Problem

Unless stated, figures are single runs on half a standard cluster (5 groups on 23 one-core hosts, one coordinator) at the design load with no ramp, without `check`.
Most hosts carry two replicas. Hosts differ by up to 2x, and other work on the code went on between the builds.

At `023912f`, with an empty page cache, replicas were ready after 17 to 35 s. After a kill of all of them nothing committed for 23 s, and refusals lasted 55 s.
On a slow host with two replicas, the optimizing compiler (C2) took a third of the core for 130 s, and there was no idle time.

| step of a start on one core, from a log of class loading | s |
| --- | --- |
| pre-touching 640 MiB; the first touch of a page is very slow on these VMs | 2.0 |
| JVM and command line | 0.5 |
| cluster file and key validation | 0.4 |
| the crypto provider: its jar's signature, unpacking, self-tests | 0.6 |
| TLS: unpacking, and PBKDF2 for Netty's in-memory PKCS12 key stores | 0.8 |
| log, and unpacking RocksDB | 0.5 |
| protobuf descriptors for the frame limits | 0.7 |
| metrics, and the fake group of [the earlier warm-up](start-up.md) | 0.7 |

The compilers' share is inside those rows. A restart also reads the retained log twice, and executes up to 30 s of blocks.

## What was kept

| change | gain |
| --- | --- |
| An AOT cache of classes and profiles | Ready in 11 to 14 s instead of 17 to 25 on most hosts. Methods go from C1 code without profiling straight to C2: about 400 profiled compilations instead of 4,500. The table below has the latency. |
| No pre-touch, native libraries unpacked by the build, a JKS store | Together, ready in 6 to 10 s. A thread populates the heap with 3% of a core. |
| C2 at nice 5 in servers | See the policies below. |
| C2 after 8,192 calls instead of 2,048 | The same. |
| A state flush every 10 s, and 32 MiB of retained log | Not separated from other changes: the gap in commits fell from 12.7 s to 8.7 to 11.9 s. A profile of a restart had 0.3 s for 49 MB of log, 0.9 s of execution and 2.3 s of compilation. **Level 0 is compacted 3 times as often; that cost was not measured on a large state.** |
| C1 alone for short commands | With the cache, `resource read` on one core takes 1.3, 1.3 and 1.9 s instead of 3.5, 3.6 and 5.3. |

Earlier trials rejected the cache since it does not reduce the total compilation. That still holds. What matters on a full core is that the code is usable *before* C2 has run, so that C2 can wait.
The crypto provider lost its jar signature, because the cache omits signed classes. Only `Signature` and `KeyPairGenerator` are used, for which no JDK requires one. The fake group is deleted.

## Compiler policies

Commit p99 in ms for each 10 s from the first launch, on two sets of hosts at once. "r" marks refusals.

| cache | calls before C2 | C2's priority | faster hosts | slower hosts |
| --- | --- | --- | --- | --- |
| no | 2,048 | nice 5 | 8126, 5505, 459, 205, 213, 82 | r, r, r, r, r, 131 |
| no | 32,768 | nice 5 | r, r, r, 102, 139, 57 | 9437, 9961, 5505, 213, 377, 74 |
| yes | 32,768 | nice 5 | 3801, 590, 102, 90, 98, 57 | 8389, 6816, 3932, 147, 180, 86 |
| yes | 65,536 | nice 5 | 3408, 983, 188, 82, 98 | 5505, r, r, 119, 213 |
| yes | 65,536 | `SCHED_IDLE` | | 4063, 1966, 426, 295, 164 |

`SCHED_IDLE` is a trap even without profiled code. A slow host's event loops stayed at 59% with no idle time, and a minute after a restart p99 was 240 ms against 80.
On the standard cluster, 8,192 calls gave r, r, r, r, 238, 180, 94 and 32,768 gave r, r, r, 180, 127, 94, 102; both were at 74 to 86 from second 100 to 120.

**The price is CPU time in the following minutes.** Followers of one group at 450/s with spare cores, in hundredths of a second of seconds 150 to 180:

| variant | event loop | compilers |
| --- | --- | --- |
| no cache, 2,048 calls | 603; 614 | 34; 38 |
| cache, 2,048 | 645; 655 | 44; 59 |
| cache, 8,192 | 685 | 103 |
| that, with profile delay factors of 2 and 10 instead of 100 and 250 (**chosen**) | 656 | 40 |
| cache, 32,768 | 719 | 167 |

32,768 calls was the first choice, for its better first minute. Measurements between 75 and 175 s then showed a quarter or more CPU time than at `023912f`, of which this policy is a part.
Neither value meets the cold-start targets, so 8,192 is the default.
The cache alone costs 7%, probably because one JVM trains replicas, clients and the ledger together, with leader changes. A cache for each role was not tried.
Goodput in overload did not fall. One group on 7 hosts, offered 7,000/s, committed 2,590 and 1,780/s in seconds 60 to 85, against 2,390 and 1,640 with the earlier options, alternately.

## The result

The standard cluster **at 32,768 calls**, for each of its two coordinators. Times count from the first launch, or from the command that restarts the replicas.
Five of the six `check` shards passed, and one did not finish. The later runs had a p99 of 120 to 220 ms even before the kill; one host was lost at an unknown time during them.

| | target | power loss | kill | kill, with an empty page cache |
| --- | --- | --- | --- | --- |
| cold start: p99 of the first 10 s, s | 1 | **3.7; infinite** | **7.1; 9.4** | **3.0; 8.9** |
| cold start: refusals | 0 | 0; **1,280** | **1,441; 2,875** | 0; **2,722** |
| cold start: within 25% of 92 ms from, s | 20 | **40; 40** | **not in 80** | **not in 80** |
| restart: first commit, s | 10 | **13; 12** | **10; 14** | **13; 11** |
| restart: last refusal, s | 25 | **34; 32** | **36; 42** | **40; 41** |
| restart: normal from, s | 60 | **75**; 56 | **not in 90** | **not in 90** |

A group needs three of its five hosts with two replicas, each of which has about 9 s of CPU time to spend first. The last refusals come from the admission window, which brief stalls renew.
With 3 million leases, a state of 173 MiB against caches of 16 MiB, and the data evicted from the page cache, 7 replicas on 4 shared cores were ready 13 s after a kill.
Refusals ended after 24 s, p99 was normal after 36 s, and `check` passed (`bin/measure-recovery power-loss 1 3000000`).

## What failed

| idea | result |
| --- | --- |
| Training without C2, for complete profiles | 14 replicas in profiled code overloaded 4 cores: 197 commits in minutes. |
| `AOTCompileEagerly`, so that an idle process is warm before it reports ready | After initializing every class it produced 8,200 C1 methods in 6 s, and only 325 by C2, which waits for every class that it saw in training. A standby coordinator gained nothing. |
| That with `SkipTier2IfPossible` | 2,165 C2 methods while idle, but only 6 of the client's. By the JVM's source, under load a method would be interpreted until C2 reached it. |
| C1 after 1,024 calls instead of 128 | Half the C1 work at the start, and then busier event loops for 30 s. |
| Native SHA-256 | 4 to 16 times faster than C1's, which is 10 to 14% of an event loop, but up to twice as slow as the intrinsic for short inputs. C2 reaches it in the first second of load anyway. |
| C1 alone | p99 stays at 100 to 150 ms, and the first 20 s still have refusals. |
| Mapping the cache without relocation | 30 MiB less private memory and no time. It gives up address randomization. |

So `/readyz` does not wait for warmth: in JDK 25 only load produces it. What remains of a cold start is about 7,000 C1 compilations, or 3 s, in each replica, and a coordinator
whose cold code needs more than its core. Machine code in the cache, which later JDKs plan, would remove both. Synthetic load before readiness was not tried; after an outage it would only delay real load.

## A cold coordinator, and a cold burst

Against warm replicas, a new load generator with the cache had a p99 above 1 s for 5 to 6 s, and mostly 50 to 260 ms afterwards. With C2 after 8,192 calls it was first below 150 ms in second 12.
With 65,536 calls, or with nice 5, that was second 7. The options are what an embedding program can copy, so the load generator does not change its compiler's priority.

**A restarted gateway showed no gain from its cache.** Sharing one core with a cold planner at 300/s, it was ready in 7 and 10 s with the cache and in 6 and 7 s without. In both cases p99 was 2 to 6 s in the first 8 s, and then 0.2 to 1.1 s.

[The burst](attempt-limit.md) of 4,000 cross-group commits, on 2 new groups with a host for each replica and coordinator, alternately:

| | now | no cache, and the earlier options |
| --- | --- | --- |
| first commit, in second | 1; 1 | 2; 3 |
| last commit, in second | 6; 5 | 8; 11 |
| refused or timed out | 0; 0 | 359; 147 |

With all 16 JVMs on 4 busy cores it still failed, at 8,192 calls: 256 and 556 committed, and the compilers took 60% of the servers' CPU time. At 32,768 calls, 308 committed.
