# An unfinished `--commands skip` skipped new commands after a restore

Found by a model-run tester of the known issues. A recovery through sequence 106 met a restore to sequence 6. The 10 commands that
committed after the acceptance never ran.

**Cause.** `through_sequence` named no history. It also let a replay ignore the new history's acknowledgements.

**Fix.** A recovery records the epoch of its head. A restore that discards that head ends it, and only the commands from before
the resumption are still skipped. The replay's end falls to the last kept block. A command that a recovery has not reached has no
state yet, instead of `UNKNOWN`.

**Test.** `RestoredCommandsTest.endsAnInterruptedSkipWithTheLastCommandOfTheLostHistory` and
`EffectConsumerTest.endsAReplayAtTheLastBlockThatARestoreHasKept`. The reproduction script was adapted: it adds
`--ignore-unreachable`, because a recovered shard counts as an incomplete holder.

**Cost.** `--through-sequence` above 0 needs the group's quorum. A recovery that an earlier release left unfinished has no epoch,
and keeps the rule by sequence.
