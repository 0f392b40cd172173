# A stream reordered a moved zone's versions after a restore

Found by a model-run tester. After the source of a move was restored from an earlier backup, `/v1/effects` delivered a resource's versions as 1 to 5, 11 to 15, 6 to 10.

The stream holds the target's blocks until the source's position is at or after the seal. A restored history has a later epoch than any seal, so its first block
counted as after it, although the lost commits were still to be repeated.

Waiting while the source's last block is suspended fixed that, and deadlocked after a move there and back: the restore repeats the second activation, which waits for the other group.
Two more rules, and a mark in the event id, passed the tester's scripts (`e41efc84`). After three breaks they were removed in favour of one rule:
a stream that reaches an activation whose seal a restore has lost ends with `SNAPSHOT_EXPIRED`. The test is `WatchedGroupsTest.endsAStreamThatCrossesAMoveAndARestoreOfItsSource`.
