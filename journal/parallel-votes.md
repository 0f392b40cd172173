# Parallel votes against home last

**Problem.** Home last takes two rounds for the 40% of the port profile's decisions that span groups. [The first comparison](cross-group-commit.md) kept it.
This one repeats the comparison on one-core machines, with a delay, and during an outage.

**Decision: all groups vote in parallel when the caller accepts certificate format 2** (`48968df`). [The manual](../docs/commit-protocol.md#parallel-votes) has the protocol.
The median multi-group commit falls by a third. The p99 falls in five of six pairs, and still misses its target of 50 ms.

Home last stays for format 1, as it was in 0.1.0: old logs must replay, and it lets a caller abort while a participant has no quorum. The loser is home last with
[forwarded votes](forwarded-results.md) and a held `Commit` (`7aaa174`; the parent of `48968df` is its last version). Format 1 thereby loses that entry's saving on votes, which was not measured again.

## One-core machines

50 machines, 10 groups and 2 coordinators at 750 decisions/s each. The formats alternated in one cluster, with 25 s measured in each run and **no `check`**.
Cells are p50/p99 in ms, for each coordinator.

| build | format | single-group | multi-group | delivery | read |
| --- | --- | --- | --- | --- | --- |
| `e1fb716` | 1 | 22.2/57; 20.9/54 | 43.0/89; 39.3/86 | 74/154; 66/138 | 12.5/82; 11.4/69 |
| `e1fb716` | 2 | 23.1/60; 22.8/60 | 26.4/63; 26.7/67 | 59/107; 56/108 | 14.7/66; 15.2/70 |
| `e1fb716` | 1 | 21.7/55; 20.4/53 | 41.0/89; 38.5/82 | 70/137; 63/131 | 13.4/74; 11.6/73 |
| `e1fb716` | 2 | 26.1/85; 20.9/62 | 30.0/97; 24.4/77 | 64/136; 53/123 | 20/82; 12.9/66 |
| `e390ed0` | 1 | 25.1/90; 28.9/117 | 47.1/137; 54.1/166 | | |
| `e390ed0` | 2 | 24.0/69; 22.8/55 | 28.4/81; 25.8/63 | | |

On `e1fb716`, single-group commits were slightly slower with format 2. The hosts vary too much to show a difference in CPU time: the coordinators were 57 to 71% busy
with format 1, and 64 to 72% with format 2. With format 2, 0.5% of the decisions took a second attempt.

With a multi-group share of 100%, `e1fb716` gave 35.6/92; 26.9/70. On `e390ed0` the slowest hosts saturated: 56/538; 24.9/69. At that share a leader spent 27% of its
time on Ed25519 verification (16% on other groups' proofs), 19% on log flushes and 12% on execution. At the p99, a round took 12 to 17 ms in the client's queue, 16 to 19 on
the network and in event loops, and 14 to 19 for the two phases. The driver lagged by 8 to 12.

With 4 ms added to what each node sends, a round trip took about 10 ms, and the coordinators were 71 to 89% busy. One format 1 coordinator left no result.

| format | single-group | multi-group | delivery |
| --- | --- | --- | --- |
| 1 | 75/230 | 145/337 | 221/451 |
| 2 | 83/268; 62/157 | 90/289; 66/174 | 146/306; 132/248 |

On `e71dab0`, one leader was killed and restarted during each of two runs. Single-group and read medians were well above those of the first table, in both formats.
The builds did not alternate, so the cause is unknown: slower hosts, or a change after `e1fb716`.

| format | single-group | multi-group | read |
| --- | --- | --- | --- |
| 1 | 41/280; 31/100 | 77/544; 55/165 | 45/273; 27/162 |
| 2 | 45/164; 33/128 | 50/214; 38/149 | 44/174; 30/136 |

Neither run had a refusal or an unknown outcome. The hot berth beside the design load gave 33/102; 34/113 on `e390ed0`. On `e71dab0` it gave 48/257; 40/171, and passed `check`.

## Simulated machines

3 groups, one seed, and free CPU.

| | format 1 | format 2 |
| --- | --- | --- |
| multi-group, 2 ms round trip | 21.8/32.9 | 11.5/20.8 |
| single-group, 2 ms | 10.8/20.5 | 10.4/19.3 |
| applied in every group, 2 ms | 33.4/51.8 | 20.3/36.1 |
| multi-group, 10 ms between sites | 70.4/102.9 | 38.8/75.2 |
| single-group, 10 ms | 35.3/66.4 | 35.8/50.2 |
| signature checks for each decision: replicas; client | 48.0; 5.0 | 40.2; 5.3 |
| frames between groups for each decision | 0.45 | 1.10 |
| blocks for each decision | 0.73 | 0.83 |
| a group killed; paused for 10 s: unrelated decisions over 500 ms | 1.5%; 1.6% | 1.5%; 1.7% |
| the same: reservations waiting | 4; 17 | 5; 32 |
| the same: resources waiting | 30; 107 | 40; 212 |

The outage is wider because the home also holds a reservation. It cannot release it: the missing vote may exist, and a client may hold the commit's proof.

## The exhausted account

In simulation at 750/s, the hot p99 was 85.8 ms with format 1, and 83.9 with parallel votes that the home alone counted. Then every group counted the votes and settled
without the home's verdict: 69.6 ms, and 1.31 attempts instead of 1.51. Parallel retries gave 67.9. Removing the backoff gained 2 ms, and was dropped. `e71dab0` gives 55.0.

**The simulator misled us about urgent retries.** They are free there, but one-core hosts pay for the extra batches. These runs had 250 hot and 300 port decisions/s:

| first attempt | retry | hot p99, ms |
| --- | --- | --- |
| parallel | parallel, sent at once | 1,089; 1,227 and 967; 824 |
| parallel | home last, sent at once | 595; 538 and 322; 314 |
| parallel | home last, with the next flush | 193; 216 and 342; 308 |
| parallel | **parallel, with the next flush** (`e71dab0`) | 182; 162 |
| home last | home last, sent at once | 152; 138 |

The target of 100 ms is missed, and format 1 was the fastest. At 750/s, `e390ed0` refused about 7,000 calls for each coordinator.

## What was checked

- `models/parallel_votes.pml` has 1,519,240 states and no violation. Each of its 8 broken variants violates an assertion.
- Of 3,900 simulator seeds, one failed: a client took the age proof from the wrong vote when two proposals were equal (`e390ed0`). The simulator finds 6 planted bugs in the new code.
- `tools/promise-check` ran with both formats under faults, pruning and restore. One restore kept the home's vote and lost the outcome. That raised a false fork alarm
  (`a8e8c62`), and contradicted an assumption of the checker (`e1fb716`). Its outage and fork scenarios have not run with format 2.

## Not tried

- Sending a frame that holds only verdicts under the next block's proof, to save leaders' signature checks. That was [built later](shared-proofs.md).
- Format 1 from parallel votes and a pushed verdict. That would leave home last to replay only.
- Sending retries at once only while they are rare, or letting the hot account's group decide last.

## Corrections after these measurements

Frames with only votes were not marked urgent, so they waited for `finalize_linger_ms` or another request's block. Simulated p50/p99 in ms, 3 groups, one seed:

| decisions/s | votes | applied in every group | single-group | blocks for each decision |
| --- | --- | --- | --- | --- |
| 150 | lingering | 28.3/46.7 | 11.1/23.2 | 1.34 |
| 150 | urgent | 27.1/43.3 | 13.4/23.5 | 1.39 |
| 450 | lingering | 29.5/43.3 | 15.1/23.6 | 0.52 |
| 450 | urgent | 29.2/42.6 | 15.0/24.0 | 0.53 |

Urgent votes cost the light load's median 2 ms. They stay, because a read after a commit in an idle group otherwise waits for the whole linger.

Since the home now waits for its participants, it checks that the coordinator has a grant in each. It would otherwise connect to any group that an attempt names, and prune nothing while that group is down.
The collected votes count against the quota: by estimate, 31 votes on 16 candidates take about 25 KB of heap, and their attempt counted 1 KB.
