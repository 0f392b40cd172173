# Standby links for a hot group's leader change

## Problem

On [500 machines](where-the-time-goes.md) the hot berth's group shares decisions with 99 others. Only groups of one terminal were connected in advance, so its new leader dialed every other leader, and each of them dialed it.
That was a suspicion from reading the code. The simulator now reports handshakes, and confirms it: 154 on the new leader in its first 3 s, and 965 in the cluster after a site's loss.

## Decision

1. **The leader and its successor connect to the leader of each group whose proofs they see in blocks.** A follower verifies those proofs anyway, so it learns the partners and their epochs without a frame.
2. **Results use a connection in either direction.** The other leaders therefore need no connection of their own to the new one. An empty frame of results marks a dialed connection, because `cluster status` may connect with a replica's key too.
   With two connections both use the lower group's, now for as long as it is open instead of 200 ms after its last frame.
3. **A standby link opens after a random 3 to 20 s.** Otherwise the handshakes for the next change would hit this leader at its start.

No frame changes, so this also runs under protocol versions 3 and 4.

## Measurements

The simulator ran `HotBerthLoad` with 100 groups, 25 coordinators, the hot berth's 500 branches/s and 20 other decisions/s, and the fault after 28 s. Only the hot group was charged CPU time, at estimated costs:
130 us a packet (twice that between groups), 59 us a signature check and 5.2 ms a handshake, and 1.5 times that on all replicas but the first. Its first leader was 60% busy. Each cell is one seed, from before the round's changes to admission and block intervals.

| fault | measure | before | standby links alone | with [the new resolver](resolver-flow-control.md) |
| --- | --- | --- | --- | --- |
| the hot leader is killed | its successor's handshakes in 3 s | 154 | 0 | 0 |
| | median commit in seconds 1; 2; 3, ms (14 before it) | 203; 286; 25 | 17; 15; 15 | 16; 14; 17 |
| | batches that followers forward | 959 | 0 | 0 |
| a site with a quarter of the leaders hangs | handshakes in 3 s: the hot leader; the cluster | 160; 965 | 21; 24 | 23; 27 |
| | median commit in seconds 1; 2; 3, ms | 347; 464; 40 | 64; 27; 16 | 65; 40; 16 |
| the hot group regains its quorum after 30 s | seconds until the median is normal | 4 | 1 | 1 |
| | decisions refused or unknown after the return | 205 | 42 | 36 |
| | `Resolve` batches after the return | 810 | 39 | 64 |

The links give nearly all of this gain. On 21 real processes, the results of both directions moved to the successor's links when the hot leader was killed.

**Tests.** `StandbyLinkScenarioTest` has 16 groups. It allows no handshake after the hot leader's kill or another's, and 6 after that of 4 leaders. Without the links it counts 46, 23 and 108.

## Cost and limits

- The hot leader has about 300 connections to other groups instead of 200, and its successor 100. By arithmetic the added keepalives are 40 packets a second on each. They also keep those links from being idle for 30 s.
- Two successors have no link, so a site's loss still costs the hot leader a handshake for each other new leader.
- A second leader change within 20 s finds some links missing, and so does a leader that was not the successor. They open on demand, as before.

## Rejected

| option | why |
| --- | --- |
| Each leader also dials the other's successor | It would save a handshake only for a `Resolve` to the new leader, and doubles the idle links. |
| `Resolve` on a connection in either direction | It saves 100 idle links, but needs a protocol version, and lets any replica send replies of 16 MiB unasked. |
| A link between all successors | Another 100 idle links, for about 25 handshakes after a site's loss. |
