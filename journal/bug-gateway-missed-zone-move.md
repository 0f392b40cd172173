# A gateway that had missed a move misread cursors

Found by a model-run tester. A gateway that was partitioned during a zone move answered another gateway's cursor with a final 400, and `now` delivered commits from before the request.

It chose a stream's groups by its own configuration. So a cursor with the target looked like the caller's mistake, and `now` read no head of the target, which then started at the move's position.

In both cases the gateway now first waits for 5 statuses of one selected group, whose replicas send their membership changes first. Other cursors skip that, so they still resume while a group is down.
The test is `WatchedGroupsTest.learnsAMissedMoveBeforeItResolvesACursor`.
