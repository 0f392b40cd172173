# Executing blocks on a second thread

## Problem

After [the flat commit path](launch-records.md), the event loop was 95% busy at 13,000 decisions/s, while 4 of the 14 cores were idle.

## Options

| option | judgement |
| --- | --- |
| Shard the engine by resource | Rejected on paper. A branch's 15 effects fall in all shards, so each commit needs a barrier between them. With 2 cores a replica, total CPU time is the next limit anyway. |
| Move the client sockets and the provisional store to a second thread | It moves about 14 us, and adds two wake-ups to each message of a sparse load. |
| Execute a block when it is proposed | It hides execution under the prepare round, but each leader change would need a rollback, which takes seconds under load. |
| **Execute a prepared block on a second thread, one at a time** | Chosen. It moves 27 us, and changes no message and no result. |

The state machine still has one user at a time. `ExecutionChain.getEngine` waits for a running execution, so a caller that is not adapted is slow, not wrong.
Reads and slices of speculation are deferred instead, and run between two blocks. A follower defers a commit proof whose block is still executing; otherwise the
slowest followers, which need the overlap most, would never get it. Blocks of under 24 requests, and all blocks on a one-core host, stay on the loop.

The simulator gives half of the processes a background execution with a random delay, from 1 or 2 requests on. That covers the orders of events, but not data races.

## Gain

One run each, with a profiler attached for 10 s of it:

| | offered | goodput | event loop | execution thread |
| --- | --- | --- | --- | --- |
| before | 13,000/s | 11,825/s; p50 140 ms | 94 to 97% | |
| after | 17,000/s | 14,315/s; p50 73 ms | 72 to 84% | 31% |
| after, with 48 KiB launch frames | 13,000/s | 12,851/s; p50 34 ms | 50 to 60% | 32% |

## What limits it now

Total CPU time. At 13,000/s a follower spends about 109 us on a decision:

| us | work |
| --- | --- |
| 27.5 | execution, of which 19 find and change resources, lease pages and histories |
| 15 | RocksDB, checkpoints and the log |
| 14 | receiving, storing and withdrawing launches |
| 13 | parsing blocks and verifying signatures, on the worker |
| 9 | speculation |
| 23 | validating blocks, votes, replies and reads |
| 7 | the compiler and the collector |

Twice the peer's rate on 14 cores allows about 55 us. Each row is a few hundred cache lines or a few signature checks, and none has one large cause left.

A stall near the limit still fills the launch queues. The client's pacer then refuses a few launches for about 8 s, as its rate recovers.

The final comparison with the peer ran beside builds and fault tests, on a busy host. The peer's peak fell from 16,700 to 11,800/s and both systems' CPU time an operation rose by about a quarter.
I chose its rate of 11,000/s from the earlier runs, and it proved to be the peak, so it shows no rate that holds the latency target. On an idle machine, without the peer, ramps held it up to 17,400 to 19,300/s.

A review by reading found no data race, and one delay: if a step ends one block and starts the next before the first one's callback, the first one's commit vote waits for the next vote or execution.
