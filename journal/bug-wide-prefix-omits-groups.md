# A watch silently omitted the groups that its snapshot lacked

**Found by** a model-run tester, from reading. The cursor of one zone's snapshot with the prefix of a whole terminal gave a stream of one group, and no error.

**Cause.** Both the gateway and `SnapshotWatch` took the groups from the cursor alone.

**Fix.** `MovedZoneStreams.checkCoverage` refuses a prefix that selects another group, at the start and after each membership change. Adding that group is impossible, since the cursor has no position for it.
An outdated reader would refuse a valid cursor after a move that has emptied a group, so it first learns a quorum's changes. An empty prefix still means all effects of the cursor's groups.

The first fix required every group of the terminal. A model-run tester showed that a move of `T09/yard-1` then ended a watch of `T09/quay-`, and that `now` could follow a source outside its selection.
The check now follows only the moves that can hold the prefix, and `followsEverySelectedZoneThroughRandomMoves` tries random moves with each kind of prefix.

The check also ends a watch of `T0` once a new terminal in another group matched it, where 0.3.0 went on. A cursor does not say which terminals its snapshot knew, so exempting the added terminals omitted their effects silently again. That was tried, and undone.
Following the new terminal instead was rejected: its group's clock was never raised to the snapshot's timestamp, so the filter could drop its first commits.

**Tests.** `WatchedGroupsTest.endsTheStreamOfASnapshotWhosePrefixGainsAnotherGroup`, `WatchedGroupsTest.refusesAPrefixThatIsWiderThanTheCursorOfASnapshot` and the two after it, and `MovedZoneClientScenarioTest.endsAWatchWhosePrefixIsWiderThanItsSnapshot`.
