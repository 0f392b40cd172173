# The cost of other groups' proofs

## Problem

On one-core hosts at the design load, other groups' proofs took 18% of a follower's event loop, all before its prepare vote, and 16% of a leader's. A block held 1.5 of them.
A packet costs 50 to 115 us there, so a remedy may add none. A follower must authenticate every proof before it votes, and [what a group acts on must be usable as evidence](bug-limit-5-unflagged-forks.md).

A group sends each of 3 neighbors about 56 votes and 24 verdicts a second, in 83 blocks. If they arrive independently, 62% of the blocks need a proof for a given neighbor, and 49% would for the votes alone.
So without delaying a vote, at most a fifth of the proofs can go.

## Decision

1. **A verdict that the participant derives from the votes waits for the next frame to that participant**, or for the first tick after 50 ms. Its proof is the receipt chain up to that frame's block,
   so it adds no signature check and no packet. The participant needs it only to discard its vote. Release 0.2.0 accepts such proofs already.
2. **Two leaders that exchange results use one connection**, so that data packets carry the acknowledgements.

## Measurements

`LatencyStudy SEED 0 default` with `-Dgroups=4 -Drate=600 -Dseconds=12 -Dcoordinators=1`, and a block interval of 12 ms. CPU time is free there. Counts are for each decision, and times are p50 / p99 in ms.

| variant | seed | proofs between groups | replicas' signature checks | applied in a participant | multi-group commit |
| --- | --- | --- | --- | --- | --- |
| a proof for each block | 1 | 1.338 | 79.7 | 25.3 / 35.9 | 14.1 / 20.6 |
| | 2 | 1.260 | 75.6 | 25.0 / 35.1 | 13.8 / 19.9 |
| | 3 | 1.289 | 77.4 | 25.1 / 35.5 | 13.9 / 20.4 |
| **derivable verdicts wait** | 1 | 1.112 | 71.7 | 25.3 / 36.4 | 14.1 / 20.7 |
| | 2 | 1.043 | 68.0 | 25.0 / 35.1 | 13.8 / 20.2 |
| | 3 | 1.073 | 69.6 | 25.2 / 35.7 | 13.9 / 20.6 |
| that, for groups outside the winner too | 1 | 1.104 | 71.3 | 25.4 / 36.5 | 14.1 / 20.8 |
| that, and no linger for the other verdicts | 1 | 1.111 | 71.6 | 25.3 / 35.7 | 14.2 / 21.0 |
| that, and the votes of even blocks wait too | 1 | 0.611 | 53.7 | 37.4 / 116.7 | 14.2 / 21.0 |

The change removes 17% of the proofs and 10% of all signature checks of replicas. A part applies as soon as before, within 0.5 ms, and that is what reads and delivery wait for.

For the connections, a script sent 700 to 2,000 bytes in each direction in half of the 12 ms intervals, over loopback, and read `TCP_INFO`. For 706 data packets, two connections sent 709 pure
acknowledgements, and one sent 219. That is a third fewer packets between leaders.

CPU time was not measured. Two groups of real processes on 4 shared cores, at a load average above 120, refused decisions with and without the change.

## Rejected

| option | why |
| --- | --- |
| One proof for several blocks' votes | It saves another 45% of the proofs, but a part then applies 12 ms later at the median, and reads and delivery with it. The p99 in the table is mostly the tick; a timer would shorten that, but not the median. |
| Deferring the verdict for a group outside the winner | It saves under 1%. Such a group may have blocked its own candidates, and keeps that claim until the verdict. |
| No linger for the verdicts that are not derivable | No difference at this load: the next flush starts a block anyway. |
| Splitting the signatures among the followers | See below. Not built. |
| Sending a proof ahead of its block | It removes no work, and two followers share a core. The only packet that leaves between a proof's arrival and the next proposal is the prepare certificate, and the groups run in step, so most proofs arrive after it. The bound is a block's 7 checks, under 0.5 ms. Not built. |

**Splitting.** Under a faulty leader, a prepare quorum has 3 honest followers of 6. So 4 followers must check each signature, and each checks 3.3 of 5. That would save 6% of a follower's loop.
It is safe while the recipient has at most 2 faulty members. But today a block with an invalid signature needs 5 faulty voters, and it would need 3, since two honest followers skip that signature.
The third may even turn faulty later. If the other group has forked, the recipient would act on one side without evidence of it, which is the case that P6 is for.
A follower would also vote for a proof that it cannot export, so the fork detector and `VOTE_DISCIPLINE` would need exceptions.

## What it costs

A participant keeps its vote up to 150 ms longer, within its quota. If it has missed a vote, it also applies the commit that much later; a subscriber is therefore never made to wait.
A leader that fails loses the verdicts that it has deferred, and the participants ask for them after 500 ms.

## Later: groups that share few decisions

A hot group has a decision with each of 99 groups only every 130 ms to 2 s, so its deferred verdicts mostly left alone. They were 40% of the hot berth's incoming proofs.
**They now wait 200 to 300 ms instead of 50 to 150.** The simulator had 100 groups and free CPU time; counts are for each decision, at the hot group, from one seed.

| load | deferral from | packets from other groups | the leader's signature checks | a follower's |
| --- | --- | --- | --- | --- |
| 750 debits/s on one account | 50 ms | 1.45 | 9.1 | 7.8 |
| | **200 ms** | 1.15 | 7.6 | 6.3 |
| | 350 ms | 1.05 | 7.1 | 5.8 |
| the hot berth | 50 ms | 1.26 | 14.7 | 11.0 |
| | **200 ms** | 1.22 | 14.5 | 10.9 |

Four groups of one terminal at 600 decisions/s gain nothing, since their next frame comes sooner. The homes in the table are otherwise idle; one with a block every 12 ms exceeds the 16 chained receipts after 190 ms, and then saves only the packet.
At 350 ms the verdict would race with the resolver. `SharedProofScenarioTest` counts 21 proofs for 20 decisions, and 40 before. A participant that has missed a vote applies the commit up to 150 ms later than it did.

| also tried | result |
| --- | --- |
| One connection for a sparse pair | A script sent two votes and a verdict every 0.5 s over loopback: 6 packets on two connections, and 5.8 on one. Linux acknowledges at once after an idle period. Clearing `TCP_QUICKACK` gave 5.6, and was not built. |
| No deferral for such a pair | 5.0 packets, but a proof for every verdict. |
| The participant fetches such verdicts in bulk, every few seconds | By arithmetic it saves the hot berth's leader 1.5% of a core, and every home orders a request. Not built. |
| Fewer packets for ledger shards | One real group with a shard and a standby, at 150 decisions/s, by `ss`: each exchanges 4 or 5 packets a second with the leader, and a request and a page for each block with one follower. The request carries the TCP acknowledgement, so none is spare. A standby that polls less often would delay delivery when its shard is lost. |
