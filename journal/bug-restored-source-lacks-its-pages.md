# A restored source lacked the pages that its target needed

- **Found by** a model-run tester, as a lead from reading.
- **How it showed:** a move's source was restored from before the move, with a complete record. A later restore of the target, without its record, could resume only by giving up the zone.
- **Cause:** the acceptance repeated the source's commits, but not its exported pages. The shard then replaced the lost blocks in its record.
- **Fix:** the acceptance gives the source those pages back from the record. The seal's digest still checks them at the target.
- **Cost:** one more read of the source's blocks for each such move. Pages that a lost purge had deleted return, until `zone purge` runs again.
- **Test:** `RepeatedPagesTest.importsAZoneFromASourceThatWasRestoredFromItsRecord`.
