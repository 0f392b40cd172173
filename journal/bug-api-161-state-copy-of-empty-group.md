# A state copy of a group without a block failed (api/161)

**Found by** a model-run tester of the APIs. In a new cluster, `external copy-state` and `StateCopy.readState` got `INVALID_ARGUMENT` until the group's first block.

**Cause.** A group gets the current rules with its first block, and version 1 knows neither the resource list nor the group's time.

**Fix.** If the certified head is sequence 0, the copy is empty and needs no query.

**Test.** `StateCopyIT.startsFromACopyOfAGroupWithoutBlocks`.

**Cost.** One more head query for each copy.

**Upgraded groups.** An engine whose last block is from 0.1.0 refuses these queries too, but the first block of a new epoch brings the current rules without any request.
In 3 upgrades of an idle group of real processes, 2 of them with only the replicas started, each copy succeeded. None began within 5 s of the start.
