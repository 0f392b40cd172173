# Forks that raised no alarm

Admitted in the documents. Every case needs more than 2 faulty members in a group, or a rollback of their disks. A model-run tester of
operations reproduced three on real processes. Each entry has the cause, the fix, the test and the cost.

| case | entry |
| --- | --- |
| A certificate above the head passed `audit`. | [ops/5](bug-ops-5-audit-misses-certificate-above-head.md) |
| The old data directories continued a lost history. | [ops/6](bug-ops-6-lost-history-extended.md) |
| Two outcomes with format 2 certificates stopped nothing. | [ops/10](bug-ops-10-format-2-conflict-disables-nothing.md) |

**What remains.** Five faulty members can still extend a lost history, whose blocks look like those that the restore dropped
(`RestoreEvidenceTest.detectsASecondOutcomeThatExtendsTheLostHistory` is expected to fail). A neighbor
that accepted a proof by its MACs may hold no evidence. Neither was attempted: both are [beyond the fault model](../docs/fault-model.md).
