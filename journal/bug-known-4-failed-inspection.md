# known/4: `accept-restore` swallowed a failed inspection

Found by a model-run tester of the known bugs. A home awaited a vote that the restored group had lost, and was paused
during the first 20 s of the acceptance. The command exited with 0, the home released the attempt, and a rival of the
certified winner committed.

**Cause.** `LostVotes` turned the timeout of its inspection into an empty set of bound decisions, and kept that set. A
failed `complete_attempt` was blamed on whichever holder was being read, and cut that scan short.

**Fix.** Either failure now reports the home as unreachable, so the group stays suspended, and the scan goes on. The
same kind: a shard with an unfinished recovery, fork evidence or a stream error other than `RESTORE_PENDING` counted as
a complete holder, and no longer does.

**Test.** `RestoreAcceptanceTest.staysSuspendedIfAHomeThatAwaitsALostVoteFailsOnce` and
`staysSuspendedIfTheExternalServiceMayHaveDeliveredMoreThanItsRecord`.

**Cost.** One more run of the command after such a failure.
