# A restore applied reservations twice in a zone that had left and returned

- **Found by** a model-run tester, on real processes, without any override.
- **How it showed:** a group without a shard was backed up under load. A zone moved away and back, and the group was restored. The ledger lines of the backup's reservations were in the balance twice. A reserved release found no lease, which stopped all 7 replicas at every start.
- **Cause:** the acceptance imported the pages of the return, which have those commits, and then settled the reservations on top of them. A queued commit got a second version in the same way.
- **Fix:** if the backup has anything unsettled in such a zone, its import follows the settlements, and replaces what they have applied. The backlog otherwise waits for the resumption, so `drain_queues` applies it first.
  A command that is interrupted before the import derives a new plan, since only that path finds the pages.
- **Rejected, by reasoning:** marking those parts as moved. That loses their effects outside the zone unless a history repairs them, and leaves the queued commits wrong.
- **Test:** `MovedZoneRestoreTest.appliesNoEffectTwiceInAZoneThatHasReturned`.
