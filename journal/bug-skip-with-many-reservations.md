# Past 8,192 restored reservations, a skip dropped new commands

Found by reading, and confirmed by a unit test of the shard.

- **How it showed:** after `external recover --commands skip`, a reservation of the backup committed at timestamp 10. A new command with timestamp 9 applied later, and never ran.
- **Cause:** the resumption's list of reservations had overflowed, so the shard took every decision up to that timestamp for one of them.
- **Fix:** under rules version 4, each block names the decisions that it applies and that were unsettled at the last resumption. After an overflow the shard skips only those.
  The engine needs no new state, because a queued commit already stores the time of its reservation.
- **Rejected, on paper:** a list without a limit. The shard journals it with each change and sends it in each status, and `copy-state` reads it in one answer.
- **Cost:** 8 bytes for each such result, and one comparison for each commit of a group that was ever restored. After an overflow, an undelivered command is still `UNKNOWN` instead of `PENDING`.
  Past 65,536 skipped reservations, their timestamps widen the skipped range, so a lookup of a command that has run can say `UNKNOWN` too.
- **Test:** `RestoredCommandsTest.runsANewCommandBelowARaisedBoundIfTheListHasOverflowed` and `RestoredTimestampTest.namesARestoredReservationInTheBlockThatAppliesIt`.
