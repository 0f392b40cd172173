# Proposals that are read late

## The problem

Bookings beyond the cache make a block take seconds to execute. With `leader_timeout_ms` at 60 s, a group then [stalled for up to a minute](replica-memory.md#under-an-enforced-limit) with idle replicas.
A follower compared a block's time with its clock when it read the proposal. After a stall of more than `clock_tolerance_ms` it never voted for that block, and three such followers forced a leader change.
`LateProposalTests` reproduces this.

## Options

| option | why not, or why |
| --- | --- |
| Record the arrival time in the transport | Not tried. A stalled thread or process reads no socket. |
| Accept any time from the parent's on | Not tried. A faulty leader could stop the group clock, and nothing would expire. |
| Propose the block again with a new time | Not tried. Some followers have voted at that sequence, so it needs a new epoch. |
| Allow for the follower's own stalls | Chosen. The allowance is the real duration of its last 7 ticks, which is one `leader_timeout_ms` without a stall. It also covers consecutive stalls, and one between two ticks. |

A block that needs the allowance must not be older than its parent. Otherwise a leader could use a stall for a step back that `GroupClock` takes for a jump, and so make the clock run fast.
The upper bound is unchanged. The cost is that a faulty leader's block times can lag by 2.35 s instead of 2 s by default, and by more with a longer leader timeout.
The time of a snapshot's or checkpoint's block is unknown, so its child gets no allowance.

## Result

One group on a virtual machine with 8 cores, `leader_timeout_ms` at 60 s, and 64 small commits in flight. Three followers were stopped with `SIGSTOP` for 3 s. Two alternating runs each:

| build | after the pause |
| --- | --- |
| before | 16 or 17 commits completed, and then none in the remaining 17 s. |
| with the allowance | Every commit succeeded. The slowest took 3.2 and 3.4 s. |

With one commit in flight neither build stalled, in three runs each, probably because no block was proposed during the pause.

## What failed: smaller blocks

An experiment limited the leader's blocks to the requests that recent blocks had executed in 100 ms, with at least one batch. The load was 60 s of bookings of 100 leases in random gaps of
3.1 million leases, 64 in flight, with default settings and 1,536 MiB for each replica. Another coordinator sent 550 to 650 small commits. The table counts those that were refused or timed out, in the order of the runs.

| machine | failed small commits (leader changes) |
| --- | --- |
| A | before 225 (1), allowance 191 (0), smaller blocks 11 (1), before 105 (1), allowance 26 (1), smaller blocks 0 (1), before 0 (0), allowance 0 (0) |
| B | before 113 (3), smaller blocks 172 (0), allowance 81 (1), before 11 (1) |

The runs shared their data, so the gaps filled and the share of rejected bookings on A rose from 17% to 95%. That trend is larger than any difference between the builds, so the table shows no gain for either change.
B's first run also shared its cores with a simulation.

The limit was dropped because a leader cannot split a signed batch. With it, 8 of one replica's 12 blocks above 300 ms on B were a single batch, and the slowest took 3.6 s for 13 requests.
A trace of `pread` showed reads of 17 kB from several table files for each page, and a replica read 6 GB in under a minute, 1 GB of it from the disk.
Shorter blocks need a block budget that charges for each page that is read, or a page index that replaces the seek with a filtered lookup. [Later work](page-loads.md) found the larger cause in the launches.
