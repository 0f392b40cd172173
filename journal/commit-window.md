# The commit window

[Overload control](overload-control.md) has replaced the rules below.

## Problem

Goodput collapsed as soon as a load passed the capacity. In a ramp on 4 groups and 14 cores, it fell from 5,700 to 2,100 commits/s within 10 s, and needed 10 s more to recover.

The admission window refuses launches, but the commits of the last second or two of admitted decisions still follow, and they queued in the groups. Profiles showed that such a queue lowers the capacity:

- Reservations last longer, so more commits wait behind them and are applied in several results: about 8% of a follower's CPU time.
- Batches time out and go to all 7 replicas, which forward them: 12% of the leader's CPU time for parsing alone.
- More objects survive. The mean young collection was 2.5 to 3 times as long without the window as with it.

## Options

| option | result |
| --- | --- |
| Refuse launches sooner | Not tried. It acts only after a think time, and a stall of a second must refuse nothing. |
| The existing limit of 4,096 effects for each set of groups | It allows about 3,000 attempts for one client of 4 groups, and ignores single-group commits. The runs "without" below have no limit at all; the ramp above had this one. |
| Hold commits in the client, for each group (**chosen**) | It acts at once, and a waiting commit holds no reservation. Each group answers its own requests, so a failed group fills no other group's window. |
| Also lower the launch allowance in proportion to the queue, reaching 0 at 1, 2 or 3 windows | 2,311 and 2,585; 2,478 and 3,431; 2,445 commits/s, against 2,053, 2,823 and 3,276 without, on one cluster that was still getting faster. No gain is established. |

## Results

Two warm groups on 5 cores of an 8-core VM, and 2 coordinators. The load rises fourfold within 1 s, and cells are commits/s over the following 24 s.
The variants alternated on one cluster for each VM, without `check`. The VMs' speeds differ by a factor of 4, and each cluster's first run is its slowest.

| VM | offered | without | least window 64 (**chosen**) | 128 |
| --- | --- | --- | --- | --- |
| A | 4,800/s | 1,045; 1,282 | 2,078; 3,133 | 2,860 |
| B | 4,800/s | 408; 909 | 1,122; 1,789 | 1,857 |
| C | 10,000/s | 3,009 | 5,704; 7,287 | |

Four of the five runs without the window had unknown outcomes, up to 809. No run with it had any, and no leader changed. The median refusal took 0.5 to 0.6 ms.
With the window and [the other changes](replica-cpu.md), 4 groups on 14 cores peak at 9,264/s for 5 s, and commit 8,723/s of 11,000/s offered, with no leader change. That is one run.

In the `flood` profile, on 2 groups and 6 cores, the other coordinator's p99 was 199; 126; 159 ms, with nothing refused. In alternating runs, 0.1.0 had 686 ms once, and twice refused over 1% of its decisions.

## Stalls

The admission window started once a queue held 750 ms of answers, so a stall of a second caused refusals. It now discounts the requests that the usual rate and the queue's age explain, and the time in which
a queue drains. A window that refuses only a few calls is no longer renewed by short stalls. Both rules were tested in the queueing model of `AdmissionWindowTest` only.

## What remains

- **One group past its capacity still oscillates.** On 4 cores, goodput varied from 1,900 to 7,700/s, and each of three runs lost a leader. The window made no difference there.
  On 14 cores it was 15,500/s after a peak of 21,300/s, with no leader change.
- Earlier such runs blocked event loops for up to 1 s behind the checkpoint thread. `state_thread_nice=0` ended those waits, but not the leader changes. Three runs with 3 had neither, and no more goodput. The default is unchanged.
- If a round takes over 80 ms without load, the window [limits a client's rate](../docs/client.md#overload). That limit is computed, not measured.
- The coordinators' shares were not measured on a real cluster.
