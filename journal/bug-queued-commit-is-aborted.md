# A commit that was pruned while queued could be aborted

Found by a model-run tester. A commit waited behind a reservation in doubt until its home had pruned its date. Afterwards a lookup said `UNDECIDED`, an abort certified `ABORTED`, and the gateways declared the group forked.

**Cause.** Applying the commit created a new row for its effects, retained for 400 days and without the outcome. A lookup and an abort took any live row as proof that nothing of the decision had been pruned.
A participant's row has no outcome either, and the tester then showed the same through a zone move to that group.

**Fix.** Under rules version 5, only a row that has the original's outcome extends the accepted dates. The call gets `DATE_OUT_OF_RETENTION`, which is true: `retained_until` has passed.
Holding the pruning until the queue is empty would have fixed neither the participant's rows nor those that version 4 has already written. Blocks of version 4 must replay, so its aborts keep the bug until the switch.

**Test.** `RetentionTest.refusesACommitThatWasPrunedWhileItWasQueuedInItsHome`.
