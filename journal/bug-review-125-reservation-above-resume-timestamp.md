# A reservation of the backup committed above the resume timestamp, and its command ran again

Found by a model's review of the fix for `copy-state`, and confirmed by unit tests of the engine and the shard, not on real processes.

**Cause.** After a restore, a shard skips, or asks about, the commands up to the resume timestamp. That was the group's clock after the import. A home that is
unreachable during `accept-restore`, and whose clock is ahead, holds a commit above it. For a reservation without a timestamp window, a copy used the clock too.

**Fix.** Under rules version 3, the resumption advances the clock to the reservations' timestamp limits, so new commits exceed it. The recovery and the copy use that one bound.
Two commits can still exceed it: that of a reservation without a window, and that of a reconstructed outcome, which can have a later attempt's timestamp.
The receipt of their block has `unbounded_commit_timestamp`, and the shard raises its bound before it applies that block. A copy is refused while a reservation
of the first kind is unsettled. Skipping every command until then was rejected, since a home can be down for long.

The SQLite example has no such gap by its code: it skips through `readHead`, which waits for every reservation (`HeadScenarioTest.followsTheBlockThatAppliesAnEarlierCommit`).

**Test.** `RestoredTimestampTest.resumesAboveACommitOfAHomeWhoseClockIsAheadAndBelowANewCommit` and `declares*`,
`RestoredCommandsTest.skipsAReservationThatCommitsAboveTheResumeTimestamp` and the one after it, and `StateCopierTest`.

**Cost.** A receipt field in those rare blocks, and a field in the restore's row. The hybrid clock can jump by up to a window, 60 s at most.
A raised bound also skips new commands that apply later with a lower timestamp. Until such a reservation applies, the shard reports its command as `PENDING`, and then as `UNKNOWN`.

## An application's copy

An application has only the bound of its copy, which a reconstructed outcome could exceed later. The group cannot tell which reservation will get such an outcome.

**Fix.** `StateCopy.readState` fails with `UNAVAILABLE` while any reservation of the backup is unsettled, so a bound that it returns is final. Refusing every copy
would keep a shard down during another group's outage, so `copy-state` sets `allows_provisional_bound` in its query, and relies on the receipts as before.
Exposing the receipt's field was rejected: each application would have to save and raise the bound itself.

**Test.** `RestoredTimestampTest.coversAReconstructedCommitBeforeItApplies` and `hasAFinalBoundBesideAReservationFromAfterTheResumption`.
`RestoredStateCopyIT` runs `StateCopy.readState` and `copy-state` against scripted replicas. Each of its tests fails if its caller's `allows_provisional_bound` is inverted.

**Cost.** A field in the query. After a restore, an application cannot copy the state while the home of such a reservation is down.

## A restore that an earlier release accepted

Its blocks have no resume timestamp, so a recovery that replayed them used the time of the restore, which a home's clock can exceed.

**Fix.** The group already recorded a bound in its first block under version 3. That block's receipt now declares it, and until then the shard takes every command for a restored one.

**Test.** `RestoredCommandsTest.skipsACommandAboveTheTimeOfARestoreUnderEarlierRules`, `endsTheSkipOfARestoreUnderEarlierRulesAtTheBoundOfTheUpgrade`
and `RestoredTimestampTest.declaresTheBoundOfARestoreUnderVersion2InTheFirstBlockUnderVersion3`.

**Cost.** For a journal from before such a restore, the choice covers every command up to the upgrade, also with a lower `--through-sequence`.

## Identity instead of a raised bound

The raised bound skipped new commands with lower timestamps, and the shard called an unsettled reservation's command `PENDING`, because it learned of it only from the block that applied it.

**Fix.** Under rules version 4, the resumption's block has a result with the fingerprints of the unsettled reservations' decisions. A group that resumed earlier declares them in its first block under version 4, and `copy-state` reads them with its bound.
The bound is then final. Above it, the shard skips only a listed decision, and only up to the timestamps that receipts declare, so a retry of a released reservation runs.
A flag in each `Applied` result was rejected: it would have to pass through the stored commit queue, and would come too late for `PENDING`.

**Test.** `RestoredCommandsTest.reportsAnUnsettledReservationAboveTheResumeTimestampAsUnknown`, `runsANewCommandBelowARaisedBound`, and `RestoredTimestampTest.declaresTheUnsettledReservationsOnceForEachResumption`.

**Cost.** One result of at most 64 KiB for each restore. Past 8,192 reservations, no command is `PENDING`, and [each block names those that it applies](bug-skip-with-many-reservations.md).
