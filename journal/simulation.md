# The simulator: design, and what the seeds found

## Problem

Each module has its own randomized test, against stand-ins for its neighbours. The promises are properties of the composition:
client, replica, agreement, engine and consumer together, with liars. Real processes reach one fault every few seconds and never
replay. The budget was 100,000 seeds in about 10 minutes on 12 cores, or 70 ms of CPU per seed.

## Choices

- **Check signatures when they are made.** A fork needs an unsafe vote and then a rare schedule that exploits it. The simulated
  keyring sees every signature, so the monitor fails at the vote. It also counts a receipt as committed once its honest signatures
  plus the group's liars reach 5, whether or not a liar ever assembles that certificate.
- **Signatures are indexes into a registry.** Ed25519 costs 40 us a check. A keyed hash would be fast too, but only a registry is
  unforgeable by construction and gives the monitor its hook.
- **Short runs, with faults triggered by frames.** Heartbeats make idle time expensive, so most seeds last 1 to 3 s. Half of the
  faults wait for a vote, proposal, report or reply and hit its sender or receiver. The gain of this was not measured by itself.
- **Each seed enables a subset** of faults, lies and settings. Otherwise the frequent faults would mask the rare mixes.
- **Liars wrap an unmodified replica** and rewrite its frames, so they follow the protocol as it changes and run as processes too.
  Twins are two replicas behind one connection set.
- **Liars keep lying after the faults end.** The findings with a leader that is never deposed need this.
- **Frames are serialized and parsed**, once per broadcast. It costs 10% of the time, and no node sees another's arrays.

## Speed

A seed has about 17,500 events, 65 blocks and 27 outcomes. The first profile had one outlier: the provisional store's hold table,
512 KiB for each replica and epoch, made 30% of the allocation and 5% of the time. The table follows `provisional_total_bytes`,
so seeds now draw small values. After that the profile is flat (no method above 4%), and most of it is production code. Four
8-core machines ran 25,000 seeds each in 175 to 262 s: 71 ms of a core per seed.

## Findings

No seed has violated a safety invariant. The engine and agreement had passed their own randomized tests first. Every finding is
about progress or detection, and most lie between two modules.

| found by | symptom | cause | fix |
| --- | --- | --- | --- |
| 1 seed in 16,000 | After a group lost power, clients never committed again | Replicas announce an epoch before they sync it. All 7 came back in the previous one, and the client's epoch could only rise, so it ignored every acknowledgement. | The client follows the latest reports, downward too. |
| 9 in 3,000, once twins colluded | One coordinator's attempts all expired | The leader refused direct batches and ordered forwarded ones, so no follower suspected it. The client counted its own pause as latency, which raised the pause to the attempt lifetime. | The pause is no sample, and is at most a quarter of the lifetime. |
| real processes, with that lie | p99 192 ms against 18 ms | Every commit still paid the 150 ms pause. | A client with few requests in flight does not believe in overload, and broadcasts at once: 24 ms. |
| 2 in 100,000 | All attempts expired | A leader was slow, but not enough to be deposed, and the lifetime of 300 ms was fixed. | The lifetime doubles with each expiry. |
| 4 in 5,000 | A valid commit failed as `INVALID_ARGUMENT` | With skewed clocks and a short `max_attempt_lifetime_ms`, the expiry exceeded the cap. | The client leaves `clock_tolerance_ms` of margin. |
| large branches | Endless `QUOTA_EXCEEDED` with 0 bytes in use | The attempt was larger than the whole quota. | A coordinator's only entry is admitted. |
| large branches | Endless `RESOURCE_EXHAUSTED` | An open segment counted against the share until it expired, even when all its branches were withdrawn. Replicas expire at different times, so 5 never had room at once. | An empty segment is dropped before a refusal. |
| the fork scenario | Clients kept trusting a forked group | A client on one side sees no conflict, and the replicas kept the evidence to themselves. | Replicas send it to their clients. |

One failure was the simulator's own: it treated the client's documented, retryable load shedding as an exception.

With a progress timeout of 12 s instead of 60, 4 of 4,000 seeds fail. In three, a provisional store of 256 KiB is full, and they
finish after about its 15 s time to live. The fourth has two slow leaders in a row.

## Is a clean run believable?

The first 200 seeds all passed, which looked like a defect of the simulator. Two checks followed.

**Planted bugs** (the table is in docs/simulation.md). All 17 were caught at once, but a quorum of 4 took until seed 533, and then
only through a stale read. Twins changed sides too often to sustain a second chain. With two twins that collude on a fixed split,
and partitions along it, seed 12 catches it as a fork. The same change exposed the second finding above.

**Line coverage** of 1,200 seeds: agreement 97%, engine 98%, replica 95%, snapshots 98%, stream 85%, client 78% (the rest is mostly
operator calls and the Netty entry points). The report showed no seed with a long outage, reranked branches or `awaitApplied`; these
were added. Pipelining and pruning had needed large blocks and 16 s runs for the same reason.

## Liars on real processes

The first flood sent 1,000 votes in a burst every 50 ms, and gave a p99 of 82 ms against 18. Sent evenly, the same rate gave 33 to 37 ms.
The likely cause is the bursts stalling the liar's own event loop while it was the leader; that was not isolated.

A leader that adds less than `slow_leader_margin_ms` to each block is never deposed, so no bound of twice the healthy p99 holds
against it.

## A second 100,000 seeds

Seeds 500,000 to 599,999 on `87d1f51` had no failure of safety or progress, and the 17 planted bugs were all caught again on `f25f0f1`.
