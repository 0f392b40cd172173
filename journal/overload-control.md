# Overload costs only the excess

## Problem

On [500 machines](where-the-time-goes.md#where-it-breaks), a group with many coordinators collapsed. Each of them could queue 64 requests, so the queue held seconds of work. Followers deposed the
busy leader, its load moved to a weaker host, and other groups' reservations waited for all of it. Refusals then outlasted the cause by up to a minute.

`HotGroupScenarioTest` reproduces it: 20 coordinators debit one account of a group that is charged estimated CPU costs. With 12 groups and 660 decisions/s, the old code committed 36/s,
changed its leader 7 times, and had 3,475 timeouts. The p99 of unrelated deliveries rose from 38 ms to 11 s.

## The design

The rules are in [client.md](../docs/client.md#overload) and [agreement.md](../docs/agreement.md#saturated-leaders). This table leaves out one at a time: simulator, 4 groups, 750 decisions/s for 16 s, one seed.
Without refusals the group sustains about 250/s; larger batches raise that under overload.

| left out | commits/s | timeouts | leader changes | unrelated delivery p99, ms (28 before) |
| --- | --- | --- | --- | --- |
| nothing | 328 | 0 | 0 | 24 |
| the commit window's delay rule (a fixed 64) | 2 | 1,966 | 1 | 13,199 |
| the admission window's rate (only its outage rule) | 3 | 3,864 | 0 | 20 |
| coordinators counted as the leader's load | 193 | 240 | 0 | 24 |
| a slow group votes first | 279 | 0 | 0 | 890 |
| followers hold their copies | 341 | 0 | 0 | 22 |
| blocks restart a forwarded batch's timer | 328 | 0 | 0 | 24 |

The last two gain nothing in this case. Holding proposed batches too cut the copies at the leader from about 250 to under 100 a second before probes were thinned. Restarting is for a leader with one coordinator, which gets no load factor; no run isolates it.

Real processes, with `bin/measure-hot-group`: 25 senders, and a leader with a seventh of a core. Cells are for 150, 400 and 1,200 debits/s, one run each, on a busy machine.

| build | commits/s | leader changes | timeouts | other groups' commit p99, ms (14 before) | their delivery p99, ms (28) |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 137; 330; 507 | 11; 4; 3 | 0; 0; 198 | 2,032; 2,884; 2,621 | 3,408; 4,194; 5,243 |
| `5b4c499a` | 144; 391; 747 | 0 | 0 | 43; 43; 43 | 344; 328; 66 |

Delivery was worst below saturation, where a group voted first only after it had missed the target. That threshold is now 100 ms.

## Options and wrong guesses

| option | result |
| --- | --- |
| Followers announce a credit and a load flag | Not built. Each notice makes a client resend its requests, and no request rate separates a weak host from a liar. |
| A credit of 32 divided by the configured coordinators | Dropped by arithmetic: it leaves a group's main coordinator 1, and so almost no rate once a cold leader exceeds the target. The share of certified results gives it most of the credit. |
| A target from the lowest recent latency | Not built. A saturated event loop looks like a slow disk, so the target would follow the queue. |
| Answers counted over one target delay | A block answers a whole window at once, which then sustained itself at any latency. The rate is now averaged over 3 latencies. |
| A target of 200 ms | It refused 1,100 to 1,500 of 5,000 decisions at round trips of 80 ms. |
| The leader's own sync time and round trip in the target | Both include CPU queues: syncs of 0.7 ms were reported as 656 ms. The sync is now the quorum's less its round trip, and the round trip cannot rise while commits wait. |
| Ending refusals as soon as the queue is empty | The flood returned for a think time, and queues reached 2 to 10 s in the queueing model. They stay under 1 s if refusals must pause for 2 s. |
| Refusing any backlog of 750 ms | It refused 10 decisions/s on a slow link. A small backlog now gets 1.5 s. |
| Half the credit | 332 to 373 commits/s against 297 to 332. Not chosen, since a real leader's cost is for each batch, and a cold one needs the larger window. |
| At most 2 batches in a late group | No gain in the simulator (618 against 788/s, 292 against 303, 267 against 272). It stays for that same real cost, unmeasured by itself. |
| Voting first also with leases | Not tried. The lease would block its rivals for one more round of the slow group. |

**A second collapse** appeared in one run of four, with 1 block a second. A commit that had passed the window found its group stalled, renewed its launch, and so took no room. The whole queue leaked that way, and then attempted at once.
A pass is now void once the commit awaits a launch. With that, and with copies that omit acknowledged parts, 10 further runs had no timeout.

## Lying leaders

A window that follows the delay lets a leader shrink it. `LoadedLiarScenarioTest` has 20 coordinators, so every allowance for load is at its maximum. One of them has 100 decisions/s.

| the leader | outcome |
| --- | --- |
| omits that coordinator's batches, or delays them by 900 ms | deposed after 0.7 s, with nothing refused. It took 2.0 s while overtaken batches had the load factor too. |
| delays them by 250 ms | deposed after 12 s, with nothing refused. |
| delays them by 450 ms | deposed after 13 s. **992 of its decisions were refused meanwhile.** |
| delays them unless a follower forwards them | It stays. The client sends every batch to all replicas, has a p99 of 190 ms, and refuses nothing. |
| delays all batches by 1.2 s | deposed after 1.8 s |
| sends heartbeats but commits no block | deposed after 1.6 s, 4 times as late as without load |
| fakes load | It cannot: followers count only the launches that they authenticate. |
| fakes a distance or a sync, or pads blocks | The first two only widen windows, within bounds. Padding lowers a credit, which matters only above the target delay. `LoadedLiarScenarioTest` has a faked distance, which delays refusals by up to 2.4 s. Padding has no test. |

**The cost:** in a group with 21 active coordinators, and less so from 7 on, a leader that slows its blocks too can hold everybody at up to 1 s, [now for 3 minutes](bug-load-excuses-a-liar-forever.md). No timer can tell that from saturation.
By arithmetic the group then commits about 100 requests/s. It may also keep one coordinator about 7 of those blocks behind. Withheld results are found as before.

## Other fixes

- `client.abort(id)` bypassed admission (`OutageAdmissionTest.refusesAbortsBeyondAFullWindow`).
- A window renewed itself for as long as any request was 107 ms old. It now needs a refusal too, and starts only for a backlog that is 750 ms old (`AdmissionScenarioTest`, whose slow disks and distant sites refused 1,100 to 2,300 decisions before).
- A relay's refusal made the client repeat all pending requests directly. It now names the request (`RelayScenarioTest.repeatsOnlyTheReadsThatTheLeaderHasRefusedToRelay`).

## What remains

- The first 2 s of a sudden overload are admitted in full. At 8 times the capacity, about a tenth of the admitted commits then timed out in an early simulated run.
- Just above its capacity for small batches, a real group refused 15% of 750 debits/s, although it committed 916/s of 2,250.
- Two unequal coordinators' commits differed by up to 1.8 times over 20 s. The old rule kept them within a quarter, in a queueing model; there they now differ by up to 7 times, since the model has no commit window. That bound and the old age of 320 ms remain as tests that are expected to fail.
- A hot group with leases still holds other groups' reservations for its latency, of 0.3 to 0.7 s. With `VERDICT` certificates, so does a hot home group.
- A cold cluster's burst of 4,000 cross-group decisions can still be refused or time out.
