# Overload collapses once commits take over a second

**Partly fixed.** One cause is removed. Goodput still falls far below the peak if a group holds too many commits.

## Method

4 groups and 3 coordinators, with the 28 warm replicas pinned to 4 cores of a machine whose load average was 60 to 115, and without `check`:

```sh
fenceline bench --directory D --no-reference --profile port --rate 800 --burst 4:20:5 --seconds 24 --think-ms 500:1500
```

A temporary patch counted the client's frames. The best seconds of a run varied from 1,500 to 2,900 commits with the machine's load, so trust only the counts and the large differences.

## How it showed

With default settings there was no collapse, and no leader changed in a warm cluster. At 4,000/s offered, goodput was 1,340 to 1,460/s, and a commit still took 18 to 20 copies of launches, as below the capacity.

The commit window admits at least 64 requests **for each coordinator**. Raising that to 256, to imitate 12 coordinators, made a batch take 1.5 to 3 s, and goodput fell to 45 to 134/s.
Cold replicas did the same with default settings: about 100/s for a minute, with 4 leader changes.

| for each commit | below the capacity | collapsed |
| --- | --- | --- |
| replicas' CPU time, ms | 3 to 8 | 28 to 87 |
| copies of launches | 20 | 74 to 218 |
| kB of batches to followers | 0.3 to 0.7 | 27 to 56 |
| the client's `Resolve` requests | 0.01 | 1.8 to 2.7 |

## One cause: the replicas' Resolve requests

Every 250 ms, each of 7 replicas asked for every reservation older than 0.5 to 3.5 s, whether or not its last batch had been answered. The other group ordered each request, and this one each answer.
In a collapsed profile, `resolveAttempt` took 4.8% of the CPU time against 1.9% for `commitAttempt`, and parsing batches 8.3% against 3.4% without the collapse.

**Fix.** `ResolveWindow`: a batch that is not answered and ordered within its round is followed by samples of 4. A prompt sample allows a full batch again, so a silent replica costs one more round.
In a group that is always slower than 250 ms, a backlog now takes a full batch every 2 s from the leader, and every 10 s or more from a follower.

**Test.** `ResolverScenarioTest.sendsFewResolvesToAGroupThatDoesNotAnswer` counts 151 requests a second for 360 attempts, and 1,651 without the samples. `ResolveWindowTest` has the rule.

## Results

Commits a second in the last 6 to 15 s of the burst, with the window of 256. Each cell lists its runs. The two rows are different clusters, 20 minutes apart, so they did not alternate.

| replicas | today's client | with retransmission probes |
| --- | --- | --- |
| before | 45\*; 131 | 104; 134 |
| with `ResolveWindow` | 69; 1,013; 946 | 542; 339; 349 |
| the same, with the default window | 1,521; 1,551 | 1,624; 1,768 |

\* With the longer delay target below.

## What failed

- **Retransmission probes** (`d631bf61`). The client repeated an overdue batch or launch only once a later one had been answered, and otherwise 32 requests a second. I had taken the client's copies for the main cause,
  since they were what I counted. The rule did nothing against the old replicas, and won one pair and lost one against the new. It is removed.
- **Adding the mean batch latency above 80 ms to the admission window's delay target**: 1,120/s against 1,456 and 1,336, in one run, with longer queues in the client.
- **A larger commit window**, to make larger blocks, is what caused the collapse.

## What remains

- **12 real coordinators still collapse with the fix and default settings:** 482/s and then 71/s of 4,000 offered, with one leader change and 182 to 405 copies of launches for each commit.
  That is one run, after a warm-up that did not finish, and the coordinators were short of CPU time too. Each may queue 1,024 requests in a group before its window starts, so 17% had one in seconds 7 to 15.
- The least commit window does not shrink with the number of coordinators. Shrinking it while batches are slow is untried: it would also limit a client whose group is slow only for its disks.
- A sudden overload starts the admission window after 2 to 4 s, and the commits admitted until then wait for up to 10 s. Goodput dips by a third as that queue ends.
- A window renews itself while any request is over 107 ms old. On saturated cores that is always so: after a leader's kill at 1,300/s, 2,898 decisions were refused from 5 s later on.
- A leader's pause at 1,500/s on 6 cores refused nothing. It stalled the group for 377 ms, and p99 was 623, 754, 508 and 328 ms in successive seconds, against 86 to 229 before. Both faults are one run each, before the fix.
