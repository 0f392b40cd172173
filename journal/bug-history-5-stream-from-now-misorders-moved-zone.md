# A stream from `now` skipped and reordered a moved resource's versions

**Found by** a model-run tester. A reservation delayed the target's head query across a zone move. The versions of one account then arrived as 8, 9, 10, 2, 3, 4, 5, 6.

**Cause.** The heads were read independently: the source's preceded the seal, and the target's followed the activation. Only the activating block waits for the source, and the stream began after it.

**Fix.** `WatchedGroups.readHeads` reads an open move's source after its target. It then learns the membership changes, and reads again if a selected move has started meanwhile. That costs `now` one more round of status requests.

The first plan was to compare the heads with the seal, and read again if they lie on both sides. The membership log gets the seal only after the activation, and never if the operator's command dies, so that check could miss the case.

Both readers had a second hole in the same rule, found by reading, and shown by another model-run tester with a paused gateway. After two moves that a reader's membership log lacked, it had no position for the second one's source, and so did not wait. An activation now also waits until the reader knows its move.

**Tests.** `WatchedGroupsTest`: `readsTheHeadOfAnOpenMovesSourceAfterThatOfItsTarget`, `readsTheHeadsAgainIfAMoveHasStartedMeanwhile` and `holdsAnActivationUntilItFollowsTheSourceOfThatMove`.
