# A restore rewound a moved zone in a shard that started from a state copy

**Found by** a model-run tester, on real processes. A zone moved into a group and got another commit. One shard then ran `external copy-state`, and the group was restored from a backup before the move.
That shard served the zone as it was at the move, and reported itself healthy.

**Cause.** The acceptance repeats the move's pages, and then the lost commits. A consumer skips the pages of the moves that it has seen activated, and the stream omits the commits before its position.
A copy named no move, so its consumer applied the pages and skipped the commits. An application that started from `StateCopy` had no way to do better.

**Fix.** `StateCopy.activatedMoveId` names the last move that the group activated through the copy's position. The copier asks the group with a certified `inspect`, since the membership log can be ahead of the group.

Omitting the pages in the stream would need no field, but is wrong: a consumer whose position precedes the move gets them in the same repeated blocks, and needs them.

**An application that ignored the field** still had the bug. A page that the acceptance repeats from the record now names its lost block, as an `Applied` result does, and the subscription omits it if its position covers that block (`RepeatedPagesTest`).
A page from the source has no such block. A consumer that is past it is past the record too, and stops with `COMMITS_LOST`.

**Limit.** A copy that 0.3.0 made has no such id. Repeat `copy-state` on that shard.

**Test.** `RestoredStandbyIT.keepsAMovedZoneInAShardThatStartedFromACopy`.
