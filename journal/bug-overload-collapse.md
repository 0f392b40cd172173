# Overload collapses once commits take over a second

**Fixed.** The client no longer multiplies the load of a slow group. [Overload control](overload-control.md) has since fixed what the last section lists.

## How it showed

With 12 coordinators offering 4,000 decisions/s to 4 groups on 4 cores, goodput fell to 71/s, with 182 to 405 copies of launches for each commit against 20 below the capacity.
With 3 coordinators it stayed at 1,340 to 1,460/s, unless the least commit window was raised to 256 or the replicas were cold.

## Method

- **Processes.** 2 warm groups on 3 cores and 12 coordinators on 4 others, without `check`, on a machine whose load average was 90 to 170. A temporary patch counted the client's frames by the rule that sent them.

  ```sh
  fenceline bench --directory D --no-reference --profile port --rate 400 --burst 4:20:9 --seconds 24 --think-ms 500:1500
  ```

- **Simulator.** `CpuModel` gives each replica of 2 groups a fixed share of a core. Its costs are rough: the first version charged for bytes, until a profile showed that packets cost more.

## The first cause: the replicas' Resolve requests

Every 250 ms, each of 7 replicas asked for every reservation older than 0.5 to 3.5 s, whether or not its last batch had been answered. The other group ordered each request, and this one each answer.
In a collapsed profile, `resolveAttempt` took 4.8% of the CPU time against 1.9% for `commitAttempt`, and parsing batches 8.3% against 3.4% without the collapse.

**Fix.** `ResolveWindow`: a batch that is not answered and ordered within its round is followed by samples of 4. A prompt sample allows a full batch again, so a silent replica costs one more round.
In a group that is always slower than 250 ms, a backlog now takes a full batch every 2 s from the leader, and every 10 s or more from a follower.

**Test.** `ResolverScenarioTest.sendsFewResolvesToAGroupThatDoesNotAnswer` counts 151 requests a second for 360 attempts, and 1,651 without the samples. `ResolveWindowTest` has the rule.


## The other causes: timeouts that ignored the group's latency

A run of 20 s with the old rules sent 53,000 launches. Their first direct copies were 166,000, and timeouts added 220,000 more.

| cause | fix |
| --- | --- |
| A relayed launch's timeout was fixed when it was sent, from the latency before the burst. Its expiry suspended the relay and sent every pending launch to 7 replicas (91,000 copies). A direct launch's timeout was 300 ms whatever the latency, and each copy waited at the read barrier again (129,000). | A launch is not overdue before 300 ms plus four current latencies. Copies after timeouts fell to between 500 and 9,000. |
| Every overdue frame of launches was repeated to a replica that had been silent for 300 ms. | Only the latest is. Its answer shows which others are lost. |
| A group that answered one client nothing for 150 ms seemed to have no quorum, so commits in several groups launched again: 2,384 and 5,176 times in two runs. | The limit is two latencies if that is longer: 0 to 228 times. |
| Batches behind an unanswered one were spared only above 128 requests in flight, which a small client never has. | They are spared at any load, still for half of `attempt_lifetime_ms` at most. |
| The admission window saw the longer of a commit's wait in the client and a request's age. Without the copies, the replicas refused launches later, and up to 7,212 commits timed out. | The limit of 1.5 s applies to the wait plus one round. |

**Tests.** `RetransmissionTest` has each rule. `OverloadScenarioTest` runs 48 coordinators on `CpuModel`.

## Results

The processes, in three alternating pairs, during the last 19 s of the burst. The machine's noise is as large as the gain in the mean, and a ramp with the old client peaked at about 1,000/s.

| client | commits/s | worst second | unknown outcomes |
| --- | --- | --- | --- |
| before | 1,038; 1,073; 1,444 | 256; 340; 828 | 1,258; 0; 2 |
| after | 1,197; 1,701; 1,506 | 739; 818; 1,022 | 3; 0; 0 |

Three earlier pairs, whose new client spared batches for 2 s, gave 1,381, 997 and 1,153/s before, and 1,375, 1,673 and 1,153/s after.

The simulator, with one value for each seed:

| case | before | after |
| --- | --- | --- |
| 48 coordinators, 600/s, 14 replicas a core: commits/s | 27; 22 | 114; 127; 120; 122 |
| 12 coordinators, 1,200/s, 10 replicas a core: commits/s | 348; 331; 264 | 313; 309; 365 |
| a threefold burst of 3 s, 7 replicas a core: p50 and p99, ms | 106, 302 | 122, 309 |
| a leader killed at 450/s, about 80% of the capacity | 98, 523 | 110, 546 |
| a leader paused at that rate | 104, 611 | 158, 670 |
| a leader paused at 600/s from 3 coordinators | 205, 1,165 | 298, 1,314 |
| a threefold burst with syncs of 100 ms | 379, 1,021 | 377, 824 |
| a threefold burst across sites 60 ms apart | 189, 385 | 189, 385 |
| a leader that orders only forwarded batches | 8, 165 | 7, 167 |

The last seven rows refused nothing. The four with CPU costs are slower after the change in that seed. In seven more pairs of the first three, p99 was lower in four, equal in two and 1% higher in one. With syncs of 400 ms, a burst had 62 refusals and 10 timeouts before, and 66 and none after.

## What failed

Most of these are single runs.

- **A budget of 32 retransmissions a second** (`d631bf61`) won one pair and lost one.
- **Adding the mean batch latency to the admission window's delay target:** 1,120/s against 1,456 and 1,336.
- **Scaling both windows by the client's share of each block's results** ended the timeouts in the simulator, but real replicas on 2 cores committed only about 170/s: small windows make small blocks. A flooding neighbour would also shrink the others' windows.
- **Starting and shrinking the admission window by the age of launches**, which disks do not affect: with 48 coordinators, a third of the timeouts and no more goodput.
- **One leader probe at a time, a longer second timeout for batches, and sparing batches for 2 s between commits** gained nothing.
- **Ignoring the reported round trip** gained nothing either, although it includes queueing and so widens both windows by up to 420 ms in overload.

## What remains

- **Admission starts late with many coordinators,** since each may queue 64 requests in a group. With 48, the median commit takes 10 s, and about half of the admitted ones time out. A lower limit would refuse small planners during an outage.
- **Overload deposes leaders in the simulator,** for a forwarded batch that is not committed. With 12 coordinators that happens in both groups, and hides any gain. The real runs had no leader change.
- A leader that relays over 10 MiB/s refuses, and each refused client sends all its pending launches directly: 18,000 to 84,000 copies in a run.
- A window renews itself while any request is over 107 ms old. After a leader's kill at 1,300/s on saturated cores, 2,898 decisions were refused from 5 s later on. The simulator does not reproduce that, and it was not measured again.
