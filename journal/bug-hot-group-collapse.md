# The hot berth's group collapsed among 100 groups

**Mostly fixed.** The group now recovers by itself, but a leader change can still cost it up to 20 s of refusals.
See [overload control](overload-control.md) for the later fix of its leader changes.

[Standby links](standby-links.md) and [a new resolver](resolver-flow-control.md) have since replaced the fix below.

## How it showed

On [500 machines](scale-run.md), without any fault, about 250 decisions a second failed from 5 s after the hot berth's start. They were those of its group, which shares decisions with all 99 others.
After 320 s that group had committed 2,900 blocks, and its neighbors 28,000. A follower had refused 270,000 requests, had 600 inbound connections, and its host had no idle time.
A batch had waited 17 s in a leader's queue on average. The group left that state by itself near second 490, and then carried twice the load. So the state was metastable, and the capacity was sufficient.

A profile of one follower had 23% in block validation, 11% in `Submit` frames and 10% in the resolver's replies, with signature checks and `send` as the top frames.

## Cause

This is from reading the code against those counts; the three parts were not measured separately. Once the group is slow for half a second, as in its first cold seconds:

1. Every replica of every group with a waiting reservation sends it a signed `Resolve` every 250 ms: up to 2,800 batches a second, and a TLS handshake for each new pair. [Sampling](bug-overload-collapse.md) limited a batch's size, but these have one or two requests.
2. Its own 7 replicas ask 99 groups as often. Each answer has a proof, which must be ordered behind the original result that is still queued.
3. Each answer counts as a withheld result, so 3 replicas subscribe to that group for 30 s, and further copies of each proof arrive.

The run before 0.1.0 gave the hot zone a group and hosts of its own, and had no votes between participants.

## Fix

- The interval to a group doubles after each late or refused batch, up to the existing time between full batches. A leader first asks 8 times at the normal rate, to get past 2 silent replicas.
- A replica asks nobody while its own group has not ordered an answer.
- It subscribes only if its previous batch to that group was answered and ordered promptly.

The cost was found by a model-run tester, in the simulator. Beside an attempt in doubt and 2 liars in each group, one of them the leader, a stranded reservation took 2.4 to 26 s to release, against 2.4 s before.
Without liars it took at most 3.2 s. Changing the replica after every backed-off batch would shorten that, but adds handshakes in exactly the state that the fix is for, and I could not measure it again.
It is a known issue. Also, a group whose blocks always take over 250 ms never subscribes, so it gets withheld results only by asking.

**Tests.** `ResolverScenarioTest.sendsAboutOneBatchASecondToAGroupThatDoesNotAnswer` allows 30 batches in 20 s, and counted 134 before. `ResolveWindowTest` has the intervals. The last two rules have no test that fails without them.

## Result

One run each, on the same hosts, in seconds 30 to 260. The second build also had that day's other changes, none of which touches the commit path's messages.

| | before | with the fix |
| --- | --- | --- |
| refused or unknown | 54,097 | 1,624 |
| seconds with any | 227 | 29 |
| the group's blocks a second | 9 | about 65 |
| requests that its replica 3 refused | 115,000 in 320 s | 38 in the whole run |

## What remains

The refusals came at seconds 152 and 190, with 2 and 5 leader changes. The first began with a forwarded batch that was not committed, and the second with a handover. Killing the leader at second 231 refused nothing.
I suspect the handshakes: a new leader has no connection to the 99 other leaders, and each successor shares its host with another replica. No profile shows it.
Moving the hot zone to a group with hosts of its own should help, and was not tried.
