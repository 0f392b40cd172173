# A shard served a lost commit from a cancelled move

**Found by** a model-run tester, on real processes. A move had copied a resource's first commit when its source failed. The restore lost that commit and cancelled the move, and the zone moved again.
The target's shard then served the lost lease and ledger line, and skipped a certified lease as a double booking.

**Cause.** An import replaced only the resources that its pages named, and the restored source no longer had this one.

**Fix.** At page 0 the shard empties every resource of the previous import, unless that was activated. The stream names no zone, but each resource already carries the number of its import, so no stored format changes.
Such a resource then accepts any next version, since a group may have kept the lost one.

**Cost.** One scan of the group's resources, at the first move after a cancelled one.

**Test.** `ZoneImportsTest.discardsAResourceThatOnlyACancelledMoveHasCopied`.
