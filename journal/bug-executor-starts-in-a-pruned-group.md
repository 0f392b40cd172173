# An executor that got a pruned group ended with `POSITION_PRUNED` at every start

Found by a model-run tester, on real processes.

- **How it showed:** after `member add` or `member edit --groups` in a group older than `retention_seconds`, or after a restore from a backup that preceded the `member add`.
  The executor ended in all its groups, and every later command of the group stayed `PENDING`.
- **Cause:** the first update stored the consumer's acknowledged position as both cursors, and that is 0 for a new consumer. No stream can start there, and nothing changed the stored cursors.
  The same held for a shared consumer whose instances had all left the group for longer than the retention.
- **Fix:** under rules version 4 the group records the block at which each consumer joins, and the first start begins there, or at a later acknowledgement.
  This also applies to a group that has not pruned, where a new consumer used to run every command since block 1.
  If the group has pruned and there is no record (a change under version 3, or a restore's `reinstate_consumer` before the change), it begins at the current block.
  An instance that joins after the stored finished cursor was pruned starts like a new consumer.
- **Rejected, by reasoning:** starting at the first retained block, which runs up to 7 days of commands that another consumer has run.
  Always starting at the head, which skips the commands between `member edit` and the first start, such as those of a zone that has moved while the executor was down.
- **Test:** `SharedConsumerStartTest`.
