# Votes and verdicts between groups

In release 0.1.0 the coordinator carried every vote to the home and every verdict to each participant. A profile of 4 groups showed
1,158 us of 5,895 a commit spent on other groups' proofs, and a one-core coordinator was 60 to 75% busy at 750 decisions/s.

**Decision: leaders exchange both, with one proof for each block** (`4e52676` for verdicts, `7aaa174` for votes).
[The manual](../docs/commit-protocol.md#votes-and-verdicts-between-groups) has the protocol. Participants apply commits 6 ms sooner, and coordinators and
replicas check 28% fewer signatures. Commit latency hardly changes.

[Parallel votes](parallel-votes.md) later replaced the held `Commit` (`48968df`). With certificate format 1, the coordinator carries the votes again.

## The cost of one decision in two groups

Counted from the code, without launches, and with nothing shared by batching.

| role | cost | 0.1.0 | now | floor with the home last |
| --- | --- | --- | --- | --- |
| coordinator | batches signed and sent | 3, and repeats of each `Finalize` in flight | 2 | 2 frames, 1 signature |
| | flushes | 3 | 1 | 1 |
| | replies, each a wake-up and 5 signature checks | 3 | 1 | 1 |
| each leader | frames to and from the other leader | 0 | 2 | 2 |
| home replica | blocks, each with its votes, syncs and wake-ups | 1 | 1 | 1 |
| | client batches, attempts parsed, parts run, foreign proofs | 1 each | 1 each | 1 each |
| participant replica | blocks | 2 | 2 | 2; the second is shared unless the group is idle |
| | client batches | 2 | 1 | 1 |
| | attempts parsed, parts run | 1 each | 1 each | 1 each |
| | foreign proofs parsed and looked up | 1 for each verdict and repeat | 1 for each block of the home, and an unverified timestamp proof | 1 for each block |

The counts are now near the floor. What remains is the cost of a block, and two rounds.

## Simulated machines

`LatencyStudy`, seed 1: 3 groups, 2 coordinators, 500 decisions/s, free CPU. Counts are for each decision, and times are p50 / p99 in ms.
The client's rebuild and MACs came between the two pairs of columns, so compare only within a pair.

| | `Finalize` | verdicts in bulk | carried votes | forwarded votes |
| --- | --- | --- | --- | --- |
| multi-group commit | 22.5 / 32.9 | 22.4 / 32.6 | 20.8 / 29.7 | 20.2 / 30.4 |
| single-group commit | 12.0 / 22.8 | 11.7 / 22.3 | 10.4 / 18.8 | 10.9 / 19.9 |
| applied in a participant | 38.3 / 59.6 | 32.2 / 50.0 | 30.6 / 47.9 | 30.3 / 46.7 |
| hot berth, 500 branches/s | 18.6 / 34.9 | 18.2 / 32.8 | 15.5 / 31.6 | 15.8 / 31.7 |
| exhausted account, 100/s | 21.2 / 39.9 | 20.8 / 39.0 | 19.5 / 37.5 | 18.8 / 41.7 |
| 10 ms between 3 sites: multi-group | 80.2 / 110.9 | 80.6 / 110.1 | 71.2 / 101.5 | 69.0 / 97.4 |
| the same: single-group | 41.8 / 70.6 | 42.0 / 68.8 | 35.9 / 67.2 | 36.3 / 66.6 |
| the same: applied | 125.6 / 180.1 | 115.5 / 169.2 | 106.0 / 152.4 | 103.1 / 149.1 |
| signature checks, client | 5.9 | 5.8 | 5.6 | 4.0 |
| signature checks, all replicas | 94.5 | 93.8 | 54.8 | 39.6 |
| bytes submitted | 1,415 | 1,216 | 1,579 | 1,392 |
| frames between groups | 0 | 0.50 | 0.47 | 0.84 |
| blocks | 0.94 | 0.92 | 0.89 | 0.86 |

## Real processes

```sh
fenceline benchmark --groups 2 --terminals 1 --profile port --replica-cpus 0-5 --client-cpus 6-7 \
  --rate 100 --ramp 5:20:3 --seconds 90 --warmup-seconds 60 --reference-seconds 5
```

Three alternating runs of each pair on one 8-core VM, at 300 decisions/s. All pass `check`. The first pair also differs by unrelated fixes.
Latency varies more between runs than between variants.

| variant | coordinator us a commit | replica ms a commit | multi-group p50 | its p99 | p99 of launch; read; delivery |
| --- | --- | --- | --- | --- | --- |
| `Finalize` | 1,287, 1,225, 1,318 | 14.3, 13.7, 14.5 | 23, 17, 26 | 92, 52, 65 | 98-163; 57-83; 96-162 |
| verdicts in bulk | 1,108, 1,153, 1,245 | 13.5, 13.4, 14.2 | 14, 14, 24 | 49, 44, 99 | 84-139; 48-75; 77-142 |
| carried votes | 1,305, 1,264, 1,190 | 14.0, 13.3, 12.8 | 18, 13, 13 | 73, 41, 40 | 80-118; 47-61; 82-124 |
| forwarded votes | 1,189, 1,188, 1,145 | 13.5, 12.7, 12.5 | 14, 16, 12 | 56, 52, 33 | 75-107; 49-63; 80-104 |
| carried, `--multi-group-share 1` | 1,319, 1,414, 1,488 | 14.3, 14.1, 14.0 | 15, 16, 22 | 52, 40, 52 | 85-100; 50-62; 91-119 |
| forwarded, the same | 1,271, 1,156, 1,273 | 13.1, 13.7, 14.0 | 20, 13, 18 | 67, 41, 90 | 82-148; 49-97; 94-179 |

The coordinator's CPU time falls in all 9 pairs, by 4 to 18%. With only multi-group winners, forwarded votes have the higher p99 in all 3 pairs.
Launches and reads were slower in the same two bad runs; the cause was not found.

## Wrong guesses and failures

- **That bulk verdicts would save signature checks.** The verifier's cache had already made that one proof for each block. They save bytes, parses and a client's wait.
- **That forwarded votes would save a batching wait.** They save one message delay. Without block pacing the median fell from 15.9 to 14.9 ms, and at 1,500/s from 20.0 to 18.6.
  With pacing it stayed at 24 at that rate, and the single-group median rose from 12.6 to 14.0. A held `Commit` needs its own batch: 1.01 batches a decision there instead of 0.86.
- **Forwarded votes first gained nothing:** 5.5 client checks against 5.6, and 90.8 on replicas against 92.8. They pay through two later steps. A participant omits its reply,
  which saves the client's checks (at 1,500/s, 2.6 against 3.4). And a proof that goes from leader to leader brings MACs, which save the followers'.
- **Forwarding the votes of blocked decisions too** left the hot berth at 15.9 / 31.6 ms, and gives the home a request for each retry. They stay carried.
- **A participant's leader could ignore every verdict** and keep its role, since no client timed a `Finalize` any more. Each settlement then took about 4 s. Followers now ask from
  1 s on, subscribe, and time what they receive. Such a leader still costs a slow settlement once in 30 s, and is deposed only if it also ignores them.
- **A retry overtook its `TIMESTAMP_WINDOW_EXCEEDED` release,** which advances the participant's clock. The black-box outage check failed in the 4 rounds with a clock lead of 30 s or more.
  It passes now that the timestamp proof carries that release too.
- **The client dropped its timestamp proof after any reply.** A verdict names no batch, so a leader could answer with an earlier one. The client now waits for a certified timestamp that is high enough.
- **10,000 seeds missed a group that ignores timestamp proofs,** because the workload rarely had two commits of one client without a launch barrier between them. With such pairs, seed 294 found it.

## Designs that were not built

| design | why not |
| --- | --- |
| Order the `Commit` at once, and keep it in the replicated state until the votes arrive. | A second block in the home, and new rows, quotas and expiry. |
| Take a participant's vote as proof that the coordinator made the attempt. | One group with more than 2 faults could commit in every other. |
| Let followers collect votes and time a held batch. | Seven times the frames, and a missing vote could depose an honest leader. An undecided reply needs neither. |
| Track other groups' leaders. | The attempt names each group's epoch, and is fenced in any other. |

## What was checked

- 17,500 seeds with the liars `withhold_forwarded` and `tamper_forwarded`, and 2,300 after the window fix.
- Seeds find four planted bugs: a release by absence (seed 4), a release for a missing vote (8), an ignored implied release (18) and an ignored timestamp proof (294).
- `cross_group.pml` holds in 364,916 states, and fails with the first and third of those. It has no timestamps.
- Not measured: one-core hosts, 200 groups' links, and a leader change on real processes.

## What parallel voting would still gain

One round of two. [In its study](cross-group-commit.md) a multi-group commit took 10% longer than a single-group one. By that ratio, and not by a new measurement, the
median would fall from 20 to about 12 ms, and with 10 ms between sites from 69 to about 40. Forwarding removed only 0.6 and 2.2 ms.

It would give back what this design saved: the client must verify every group's vote, so it checks 5 signatures for each group. The home's verdict would still take two rounds, so delivery
would be no sooner. Nor would a program that needs a format 1 certificate gain anything, since only that verdict is one. A participant's outage would again be as wide as a home's.
Home last stays. Parallel voting remains the only large gain in latency for groups that span sites, if their planners accept a bundle of votes as the proof.
