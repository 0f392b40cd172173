# An old copy of a shard's directory forgot an outage (review/372)

**Found by** a model-run tester of the APIs, by reading. On real processes, a shard's directory was copied, `external set-down` succeeded,
and the shard was started on the copy. The resource's next command was `EXECUTED`.

**Cause.** Only the shard's journal records an outage. The replicas' acknowledgements revealed a copy that lacks a command, but not one that
lacks only an outage change.

**Fix.** The shard syncs the change. For [a second request](bug-api-150-resent-outage-change.md) it reads the group's certified head, and replies once the group has certified its acknowledgement of a later block.
Every copy without the change ends at or before that head, so it stops with `POSITION_ACKNOWLEDGED`. In an idle group the acknowledgement of the head is that
later block, so `confirmPosition` now also sends one for sequence 0. The replicated state and the journal's format are unchanged.
Storing the outages in the group would also preserve them, but needs new replicated state.

**Other state,** by reading. Refusals are confirmed like executions. Leases, balances and violations are recomputed from the blocks. The assignment is in the
membership log, and the replicas get a fork's evidence. A copy from before a recovery faces the checks that made the recovery necessary.

**Test.** `OutageCopyIT`. Three tests of `ExternalServiceIT` now append blocks while they change an outage, because their scripted group appends none for an acknowledgement.

**Cost.** `set-down` and `set-up` commit up to two blocks in an idle group. Without a quorum, or while delivery is stopped, they take effect but exit with 1, after up to 20 s.

**After a restore.** A restore discards the acknowledgement, and nothing then distinguishes an old copy from a current directory. So from protocol version 4, a shard that missed a restore stops at its next command until a recovery covers that restore.
`external recover` prints the outages and can change them, because a `set-down` after the start would race with the waiting commands.
A shard that missed a restore under 0.2.0 was at first not stopped, since that would halt delivery in the middle of an upgrade. [It is now.](bug-old-copy-after-an-earlier-restore.md)
Tests: `RestoredCommandsTest.executesNoCommandFromACopyThatPrecedesAnOutageAndARestore`, and `MissedRestoreIT` on separate processes.
