# Forks that raised no alarm

Admitted in the documents. Every case needs more than 2 faulty members in a group, or a rollback of their disks. A model-run tester of
operations reproduced three on real processes. Each entry has the cause, the fix, the test and the cost.

| case | entry |
| --- | --- |
| A certificate above the head passed `audit`. | [ops/5](bug-ops-5-audit-misses-certificate-above-head.md) |
| The old data directories continued a lost history. | [ops/6](bug-ops-6-lost-history-extended.md) |
| Two outcomes with format 2 certificates stopped nothing. | [ops/10](bug-ops-10-format-2-conflict-disables-nothing.md) |

**An extended lost history.** A client, a consumer or an `audit` that has the acceptance in its membership log now refuses that
history. Portable evidence against it is impossible. Five faulty members choose every byte of their blocks, times included. So
they can sign after the restore exactly the block that they could have signed before it, for a planner that gave its certificate
to no holder. The restore may decide such a decision again, and an alarm would disable an honest group. The order in which a
verifier sees the two does not help, since a certificate can be shown at any later time.
`RestoreEvidenceTest.detectsASecondOutcomeThatExtendsTheLostHistory` is expected to fail.

A rule on commit timestamps above the restart epoch was rejected on paper. It catches only honest replicas, which now stop, and a
fast clock before the failure would raise a false alarm.

**A proof with valid MACs on invalid signatures.** With 3 colluders in a group and a faulty leader in its neighbor, the neighbor acts on one side
of a fork and holds no evidence of it. No safety promise applies, but such a fork [should be flagged](../docs/fault-model.md#beyond-the-model).
A fix was built and left out, because its cost is not established. Followers verified the signatures of other groups' proofs in each proposal and passed
them to the fork detector, and no MACs went between groups. In the simulator no follower then voted for an invalid proof, a follower proved a fork from an accepted one,
and the scenarios of key replacement passed. No result or row changed.

| `benchmark --groups 4 --profile port --rate 600`, seconds 25 to 45, one run a row | load average at the end | commits/s | replica CPU, ms a commit | commit p50, ms |
| --- | --- | --- | --- | --- |
| without the fix | 77 | 459 | 18 | 322 |
| with it | 111 | 36 | 112 | most were refused |
| without the fix | 84 | 324 | 19 | 863 |
| with it | 84 | 530 | 15 | 503 |

The 28 replicas shared 10 cores with other work, and got 3.1 to 7.8 of them. Neither build sustained the load, so the rows do not show
the fix's cost. On idle machines, [MACs for these proofs](mac-authenticators.md) saved 30% of a follower's verification time and no measurable latency. Repeat the comparison there.
`MacEvidenceTest.provesAForkWithTheProofThatANeighborHasAccepted` is expected to fail.
