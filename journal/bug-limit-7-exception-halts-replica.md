# An exception in a certified block halts every replica (limit/7)

**Found by** a model-run tester of the documented limits, in [the frame limits](frame-limits.md).

**Limit.** An exception in agreement, in snapshot transfer or at the end of a block stops the replica, because its state
may be half changed. A certified block repeats the exception on every replica and at every start.
[stress/1](bug-stress-1-line-pair-halts-group.md) and [review/3](bug-review-3-line-pair-halts-import.md) were such cases.

**Search.** After the changes of rules version 3 and wire version 3, three fuzzers found no other trigger:

| fuzzer | input | result |
| --- | --- | --- |
| `GeneratedFrameTest`, which takes new fields from their descriptors | Seeds 7000 to 7019 for 6 roles, with at least 2,500 frames each | No exception |
| Two faulty coordinator processes against 2 real groups, while members were killed | 7 minutes, about 70,000 `COMMITTED` replies, and then reads and 300 compensations | No exit, logged error or remaining reservation |
| A temporary test of the engine, for a suspended group, which generated frames do not reach | 4,945 restores with 60 random steps each, among them `settle_attempt`, `resolve_attempt`, inspections and time reports, and extreme values in half of the seeds | No exception, and no difference from a replica rebuilt from the rows |

The last one never had a `complete_commit` or a `void_lost_blocks` accepted.

Under rules version 5, the engine fuzzer ran 10 times for each of the seeds 1,200 to 2,299, and threw nothing. It had 1.1 million clock reports, 49,189 resumptions and 19,709 prunings accepted, and 23 kinds of restore request, both of those among them.
Its counts show no accepted request of a zone move, which only the simulator's own runs cover.
That gap matters: at the same time, a model-run tester found a trigger in a restore after a zone had moved away and back.

Rejected on paper: rolling such a block back and refusing its requests. A replica cannot tell a defect that all share from its own damaged row, and would sign a receipt that the others do not.

**Status.** The limit stays, since a replica that went on could answer wrongly. It has no known trigger, and so no test.
