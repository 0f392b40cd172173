# An independent check of the promises

## Problem

`fenceline check` and the simulator share their authors, their model and their Java classes with the product, so one misreading of
a promise could pass both. `tools/promise-check` was written from P1 to P6 and the user docs, without reading any Java source.
[The fault model](../docs/fault-model.md#the-black-box-check) has its commands.

## What the docs promise, and the check of each

| promise | check |
| --- | --- |
| A decision's first outcome is final, on any gateway and after any retry | `single_outcome` |
| A winner applies once to each of its resources, in all its groups | `atomicity` |
| The first feasible branch wins; only a request aborts, never a timeout | `choice`: each branch above the winner fails on a version that could have been current |
| Each outcome has a certificate for that decision and those effects | `certificates`; the checker computes branch ids itself |
| A certified outcome survives any crash | `durability`, with a final lookup of every decision after a kill of all 7 |
| Reads show only committed effects | `only_winners_visible`, `read_values` |
| The external service and the effect stream get each effect once, in order, never early | `deliveries`, `effect_streams` |
| Histories are in timestamp order; no overlapping lease, overdraft or wrong `expect_version` | `commit_order`, `feasibility` |
| Reads, launches and a client's next commit follow earlier certificates | `read_freshness`, `real_time_order` |
| Two liars cannot invert a hint | `hints`, for branches that are feasible on every state or on none |
| Real-time order holds, and other decisions commit, while a reservation's home group is down | the outage scenario |
| No decision without a quorum; only documented statuses; progress and rejoining after faults | `no_quorum`, `statuses`, `progress` |
| No alarm with 2 faulty members; an alarm and verifiable evidence with 3 | `no_alarm`, and the fork scenario |

## Choices

- **Partitions.** A TCP proxy needs a different cluster file for each member. Instead each process has its own Unix group id, and nftables
  marks a connection with its dialer's. Dropping every packet in one direction would also stop the other, through the lost acknowledgements,
  so only packets above 80 bytes are dropped. A partition within a group that drops nothing fails the run.
- **No search for a linearization.** Versions give each resource's order, so each check is a comparison with real-time bounds.
- **Short timeouts.** 2 of 5 commit calls have a timeout of 10 or 100 ms, so that `UNKNOWN` and its retries are common between faults too.

## Results

Each run had 7 cores of a shared machine, and includes the fork scenario. Calls are those during the load. The faults are 14 for each group;
a liar start draws 3 behaviors. Seeds 1 and 2 predate `effect_streams`.

| seed | commit | calls | `UNKNOWN` | decisions | committed | in 2 groups | faults | liar starts | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | af1aff2 | 23,068 | 2,790 | 6,840 | 3,816 | 1,132 | 28 | 11 | passed |
| 2 | af1aff2 | 21,009 | 2,545 | 6,277 | 3,495 | 1,050 | 28 | 11 | passed |
| 3 | 682d5f6 | 21,423 | 2,722 | 6,407 | 3,578 | 1,017 | 28 | 11 | passed |
| 4 | 682d5f6 | 20,938 | 2,660 | 6,039 | 3,313 | 970 | 28 | 12 | passed |
| 5 | 36cb2c1 | 17,247 | 2,465 | 5,362 | 2,918 | 816 | 28 | 11 | passed |
| 6 | 36cb2c1 | 18,713 | 2,488 | 5,649 | 3,246 | 1,010 | 28 | 11 | passed |
| 7 | 8e1983b | 21,082 | 2,734 | 6,267 | 3,547 | 1,037 | 28 | 12 | passed |
| 8 | 8e1983b | 21,626 | 2,514 | 6,494 | 3,690 | 1,119 | 28 | 12 | passed |
| 9 | 8e1983b | 20,813 | 2,574 | 6,337 | 3,440 | 974 | 28 | 10 | passed |
| 10 | 4ec686d | 20,055 | 2,831 | 5,857 | 3,169 | 943 | 28 | 11 | passed |
| 11 | 4ec686d | 21,578 | 2,666 | 6,532 | 3,640 | 1,031 | 28 | 12 | passed |
| 12 | 87d1f51 | 28,085 | 2,291 | 8,681 | 5,148 | 1,569 | 28 | 12 | the fork scenario failed |
| all | | 255,637 | 31,280 | 76,742 | 43,000 | 12,668 | 336 | 136 | |

Besides the altered records of the self-test, 4 of the planted bugs ran on real processes, each for 15 s of load with no fault.

| planted bug | failed checks, with their violation counts |
| --- | --- |
| `no-escrow` | `choice` 58, `read_values` 63, `feasibility` 3, `no_alarm` 1 |
| `no-read-barrier` | `read_freshness` 31 |
| `no-skeen-wait` | `commit_order` 23, `deliveries` 1, `effect_streams` 1, `no_alarm` 1 |
| `blocked-is-infeasible` | `choice` 6 |

## Findings and mistakes

- After one group's 7 clocks jumped 2 days forward for a few seconds, commit timestamps stayed 2 days ahead in both groups. The order
  holds, so no promise is broken, but the docs did not say that a commit timestamp is not the time of day.
- The docs did not say that `expect_version` leaves the version unchanged, or that a delivery can have no effects. The second crashed the
  checker, so the first run of seed 1 has no verdict.
- The first fork run reported that altered evidence was accepted. The checker was wrong: its alteration replaced a string that the file
  does not contain. It now alters `double_signers` and `bytes`, and both are rejected.
- Seed 12 passed the 17 checks, but its fork scenario formed no fork. The 3 colluders were not active and refused requests, so each launch
  had 4 acknowledgements and ended as `UNKNOWN`. That happened in 3 of 3 runs on 87d1f51, and in 0 of 6 on 4ec686d.

## The fork scenario's failure

It was a defect of the lying replicas. Colluding twins marked each frame's side in an unknown protobuf field, and the transport had begun to
discard unknown fields, so the colluders never heard each other. They now wrap the frame instead (`5248da6`). Seed 12 then passed in full
on `23c8052`, with 26,237 calls and 4,939 commits.

## Power loss on separate machines

Two groups ran on 14 one-core machines, at `87d1f51`, with the gateway, the external service and `load` on another. All 14 lost power at once,
twice in 110 s, which dropped their unsynced writes. `check` passed all 17 checks on 44,236 calls and 7,903 commits, 2,382 of them in both groups.
The external service did not lose power.

## The relay, assigned hints and timestamp windows

The check as it stood reached neither the relay nor assigned hints: its load is far below `relay_threshold_decisions` and `assigned_hint_launches`,
and it did not look at hints. Timestamp windows matter only if a reservation has committed, its participant cannot learn that, and the home's clock is ahead.
The random schedule does not arrange that, and its cross-group load keeps the two groups' hybrid clocks together.

- `--launch-path relay`, the default, sets both thresholds to their minimum, and gives each liar a relay behavior too. Liars also draw the 3 delaying behaviors, so seeds 1 to 12 now have other schedules.
- `hints` is the 18th check. 3% of the branches expect a version that no resource reaches.
- The outage scenario has no other load. In each of 8 rounds, one gateway gets 4 certificates, and is then paused with the home group's 7 replicas. The other gateway
  commits and reads on the same accounts in the participant. The home's clocks lead by 0, 1, 30 or 3,600 s. It fails if no round leaves a reservation in doubt.

A planted bug in each path shows that the check reaches it (seed 13, one run each):

| planted bug | scenario | failed checks, with their violation counts |
| --- | --- | --- |
| `no-timestamp-limit` | outage | `real_time_order` 11 |
| `no-launch-barrier` | outage | `real_time_order` 16 |
| `no-relay-tag-check` | outage | `atomicity` 132, `durability` 82, `deliveries` 20, `read_values` 12 |
| `PartLaunch` accepts a single assigned hint | faults | `hints` 12 |

These are all the full runs. Seed 13 had 4 busy cores, and the others ran in pairs on 14. The two commits have the same Java code. The counts are the fault
scenario's, with 28 faults a run, except the reservations in doubt, which are the outage scenario's. All 18 checks passed in both scenarios of every run.

| seed | commit | launch path | calls | `UNKNOWN` | decisions | committed | in 2 groups | liar starts | in doubt | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 13 | abe82a4 | relay | 12,239 | 2,694 | 3,605 | 1,691 | 467 | 11 | 27 | the fork scenario failed |
| 14 | 9ff4b8b | relay | 18,488 | 2,418 | 5,683 | 2,956 | 858 | 13 | 28 | passed |
| 15 | 9ff4b8b | direct | 22,020 | 2,718 | 6,783 | 3,712 | 1,119 | 12 | 31 | passed |
| 16 | 9ff4b8b | relay | 22,386 | 2,638 | 7,024 | 3,877 | 1,187 | 10 | 27 | passed |
| 17 | 9ff4b8b | relay | 19,194 | 2,519 | 6,007 | 3,231 | 973 | 12 | 30 | passed |
| 18 | 9ff4b8b | relay | 19,843 | 2,277 | 6,367 | 3,509 | 1,040 | 11 | 29 | passed |
| 19 | 9ff4b8b | direct | 20,925 | 2,500 | 6,224 | 3,364 | 1,014 | 12 | 32 | passed |
| all | | | 135,095 | 17,764 | 41,693 | 22,340 | 6,658 | 81 | 204 | |

In seed 13 the group forked, the external service and `audit` raised the alarm, and the evidence verified. But both gateways got the same winner, and the scenario requires rivals.
The scenario had a race: an honest replica forwards a resent request to its own side's leader, so a gateway whose side is slow gets the other side's outcome.
Pausing replicas 3 and 5 for 1 s reproduces it.

| partition during the two commits | runs that pass with that pause |
| --- | --- |
| none | 0 of 3 |
| each gateway from the other side's honest replicas | 0 of 3: the slow replicas fetch the other side's block |
| each side's gateway and honest replicas from the other side's | 3 of 3 |

Seeds 14 to 19 ran with the last one, and with the same assertions. The simulator's seeds 700,000 to 711,999 also pass on `9ff4b8b`.

## Compensation, pruning and restore

Release 0.1.0 gave wrong answers in all three, and the check reached none of them.

| promise | check |
| --- | --- |
| A compensation commits at most once, in all its groups | P1 to P4, on its calls restated as commits |
| It reverses exactly what was applied, and never a later lease | `reversing_effects`, `lease_origins` |
| A repeated one is `REVERSED`; any other status was true during the call | `compensation_statuses`, `progress` |
| With an implicit date, one home and name are one decision | `single_outcome`, with dates of 1 s in the pruning scenario |
| Another winner is a conflict; an explanation never calls a certified decision undecided | `statuses`, `durability` |
| Only a winner's command has a state | `command_states` |
| Nothing is pruned early or before its delivery, and what is pruned is reported | `retention`, `pruning`, `read_values`, `deliveries` |
| A restored group answers nothing until acceptance, and the reports name the loss | `suspension`, `restore_report`, `atomicity` |
| Delivered effects keep their versions; a cursor resumes exactly or gets `COMMITS_LOST` | `reinstated_effects`, `effect_streams`, `lost_cursor` |

The checks need whole histories, so the pruning scenario copies them every 3 s. After a restore they excuse only effects that the report
names, and calls from before the loss that saw a version beyond the external service's record.

| scenario | seed | commit | calls | committed | `REVERSED` answers | result |
| --- | --- | --- | --- | --- | --- | --- |
| pruning | 1 | 0a2ddad | 29,233 | 4,194 | 1,758 | passed |
| pruning | 2 | 7b60a32 | 35,638 | 5,200 | 2,134 | passed |
| faults | 1 | a58ac49 | 18,820 | 2,885 | 1,449 | passed |
| restore | 1 | 0a2ddad | | | | stopped: `audit` of 2,199 certificates had not ended after 100 s |
| restore | 1 | 2e3ee86 | | | | no verdict: the final compensations never ended |
| restore | 1 | a58ac49 | 20,116 | 2,794 | 1,422 | `progress` 38, for the same cause |
| restore | 2 | 7b60a32 | 20,724 | 2,987 | 1,554 | `reversing_effects` 16, an error of the checker |

- `audit` read one page for each certified block and replica, one at a time. In the later three restore runs it therefore got only the
  certificates from the end of the external service's record on. `accept-restore` got all of them.
- The compensation of a decision with missing effects was a retryable 503 forever. It now reverses the parts that survive (`b739cf4`).
- The checker then expected a lost command among `irreversible_commands`, although it never ran. It now expects the applied
  commands, which without a restore are all of them, and the same record passes.

## Parallel votes, key replacement and catch-up

The load already asked for format 2, but nothing aimed at the interval between such a certificate and the home's verdict. No key changed,
and no fault was known to cause a download of changed rows.

| promise | check |
| --- | --- |
| The home's vote excludes rival attempts and aborts | `single_outcome`, `atomicity`, `no_alarm`. 15% of the planners' decisions race a format 2 commit with another call, and make one more as it returns. |
| An outcome read waits for a bound decision | `durability` |
| Format 2 only on request; both formats name the same outcome and block | `certificate_formats`, `certificates` |
| Certificates outlive their key set, given the current cluster file and saved receipts | `certificates`, after 4 replacements in one group |
| A retired replica exits; members that missed the changes learn them from peers; no commit or delivery is lost | `progress`, `durability` and `deliveries` in the key scenario |
| A replica catches up from changed rows, or from the live state and then the history | `progress`, which also requires each transfer in the replica's log; `no_alarm` |
| Skipping epochs loses no commit | all checks, under the leader faults |

Three planted bugs each ran once, with 4 faults for each group:

| planted bug | result |
| --- | --- |
| `no-outcome-barrier` | `durability` 13, `command_states` 1, `compensation_statuses` 1 |
| `abort-while-bound`, `rival-while-bound` | The gateway reported a fork, and the run failed in its final lookups. |

Seed 41 passed every scenario on `8e3c8052`, and seed 42 the restore and key scenarios on later commits. The first key run of seed 42 failed
through an error of the checker: it waited for a log line at the start of the history's download, which the replica does not write. It now waits
for the line at the end. Seed 43 passed every scenario on `f89ae1a1`, two at a time on 12 shared cores:

| scenario | calls | committed | in 2 groups | format 2 certificates | key replacements |
| --- | --- | --- | --- | --- | --- |
| faults | 19,368 | 2,872 | 872 | 680 | 2 |
| keys | 23,243 | 4,005 | 1,279 | 1,016 | 4 |
| outage | 470 | 228 | 100 | 82 | 0 |
| pruning | 34,511 | 5,355 | 1,663 | 1,380 | 0 |
| restore | 19,849 | 2,427 | 653 | 531 | 0 |

No scenario uses a retired key, interrupts `member rotate`, combines it with pruning or a restore, or checks which leader a group chooses.
A history arrives within about 3 s, so few reads meet a replica that lacks it.

## Limits

SIGKILL keeps the page cache, so these runs do not test syncing; that takes a power loss, with `load` and `check`. "Never early" means not
before a commit request for the winner was sent, since a client cannot see the moment of the commit. Agreement among replicas rests on the
certificates and on `fenceline audit`. The fork scenario checks the external service's alarm, not the gateway's. The load is about
50 decisions a second, so each run has small states and small frames. The power loss predates the relay and the current state format.
