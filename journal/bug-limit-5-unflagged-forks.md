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

**A proof with valid MACs on invalid signatures.** With 3 colluders in a group and a faulty leader in its neighbor, the neighbor acted on one side
of a fork and held no evidence of it. No safety promise applies, but such a fork [should be flagged](../docs/fault-model.md#beyond-the-model).
Followers now verify the signatures of other groups' proofs in each proposal and pass them to the fork detector, and no MACs go between groups.
No result or row changed. In `AuthenticatorScenarioTest`, no follower votes for an invalid proof, and a follower proves a fork from an accepted one.

**Cost.** [MACs for these proofs](mac-authenticators.md) had saved 30% of a follower's verification time and no measurable latency.
[The comparison with `834f8e4`](correctness-costs.md#with-other-groups-proofs-verified-at-followers) has the total. An earlier comparison with the preceding commit,
on 10 shared cores at a load average of 77 to 111, showed nothing: of 600 decisions/s, it committed 459 and 324 without the fix, and 36 and 530 with it.
