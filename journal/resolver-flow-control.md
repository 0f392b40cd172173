# Flow control of the resolver

## Problem

[Two](bug-overload-collapse.md) [fixes](bug-hot-group-collapse.md) for overload had taught the resolver that a batch is late after one round of 250 ms, and that a refusal is late too. Three bugs followed.

| bug | found by | cause |
| --- | --- | --- |
| Beside an attempt in doubt and 2 liars in each group, another reservation took up to 26 s to release. | a model-run tester | The refusals for the old attempt backed off the requests for all. |
| A group whose blocks take over 250 ms never subscribed to withheld results, and took a full batch only every 2 s. | reading the code | No batch was ever prompt. |
| A new leader asked for every reservation twice, and dropped the batch and its subscription if it was not connected. One pending answer then stopped the requests to all groups. | a model's code review | That path bypassed the window. |

## Decision

- **One batch is outstanding for each group,** so a slow group sets its own pace. The new leader uses the same path, and a batch waits for its handshake.
- **Silence backs off the group, and an answer that settles nothing only its attempts.** Two silent replicas may be liars, so the timeout doubles from the third on.
- **Only results that are still awaited are verified and ordered.** In a slow group most answers arrive behind the result that was sent unasked.
- **A replica subscribes if its own answer has been ordered and the unasked result has not** (`ResultSubscriber`). That holds at any speed.
- **The leader asks the other leader,** over its [standby link](standby-links.md). Only two followers cover for it within 6 s, since one of the three is honest.

## Measurements

The setting is that of [the standby links](standby-links.md#measurements), and every row but the first has them. Each cell is one seed.
In the outage, the hot group has no quorum for 30 s. In the overload, a hot account gets 750 debits/s for 17 s from a cold start, and the last 12 s count. All variants collapse there, and depose 3 to 7 leaders, so small differences mean nothing.

| variant | outage: batches | outage and return: handshakes | overload: batches | its handshakes | its commits |
| --- | --- | --- | --- | --- | --- |
| before | 878 | 974 | 3,755 | 1,877 | 6,454 |
| the old resolver | 878 | 705 | 4,075 | 1,975 | 6,034 |
| every replica rotates through all 7 after 800 ms | 449 | 1,004 | | | |
| a follower rotates among 3 | 504 | 686 | 3,060 | 2,910 | 5,435 |
| **that, 3.2 s for other terminals, and 4 dials a round** | 348 | 661 | 2,169 | 1,570 | 8,577 |

With the round's overload control as well (`2631f3c0`), that overload has 110 batches, 221 handshakes, 9,320 commits, no refusal and no leader change.

**My wrong guess** was that fewer batches mean less load. Each timeout moves to a replica without a connection, and a handshake costs as much as 20 packets. The first two versions therefore made a slow hot group slower than the old resolver did.
A timeout of 1 s also missed the limit of 5 s in the test with liars, because rounds start on ticks, 300 ms apart.

**Tests.** `ResolveBackoffScenarioTest` now passes. In `ResolveFlowScenarioTest`, the old resolver sends 56 batches in an outage where 45 are allowed, orders 8 blocks of answers that it has already, asks twice as a new leader, and never subscribes in a slow group.
`StandbyLinkScenarioTest.opensFewConnectionsWhileTheHotGroupIsSlow` allows 24 handshakes, and counts 100 with 800 ms for other terminals. `ResolveWindowTest` has the schedule. The limit of 4 dials has no test of its own.
The planted bug that discards late replies survived 1,200 seeds, presumably because the timeout now outgrows the delay, so it also keeps the timeout fixed. `ResolveFlowScenarioTest.acceptsAReplyAfterItHasAskedAnotherReplica` covers the discarded reply by itself.

## Cost

- If the leader and one follower lie, and the second follower meets 2 silent replicas in a group of another terminal, a reservation stays for about 8 s.
- A release that 3 replicas must request takes 6 to 8 s if the first three include liars, instead of 2 to 2.5 s.
- After a stall of the other group, the timeout stays long until one reply is prompt.
