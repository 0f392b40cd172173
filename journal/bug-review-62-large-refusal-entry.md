# Refused commands inflated a journal entry

Found by a model-run reviewer, by reading, and reproduced in a unit test. With an outage reason of 1,024 bytes, a result of 3,381
bytes with 256 commands gave a journal of 282,903 bytes. At that ratio, a block of 4 MiB gives an entry of about 350 MB, which can
exhaust the shard's heap or make requests for the record time out.

**Cause.** Each refusal repeated the reason, the decision and the resource. So did the refusals of a snapshot, and the skipped
commands of a replaced block in a page of the record. One entry for each block would not bound a single block.

**Fix.** All three use `PackedCommands`, which names a decision once for its consecutive commands, and each resource and reason
once. `LedgerClient` unpacks them into objects that share their strings, so its callers are unchanged. A packed list is one value
of a frame, so no limit on a count applies to it.

**Test.** `GroupLedgerTest.boundsTheEntryOfRefusedCommandsByTheSizeOfTheirBlock` and
`keepsEachRefusalWithItsOwnReasonInTheRecordAndASmallSnapshot`.
`ExternalServiceIT.returnsMoreSkippedCommandsOfOneReplacedBlockThanAFrameAllows` reads 76,800 skipped commands of one entry. It also passes without
packing, since a large entry is sent in fragments; `RestoredCommandsTest.boundsTheSkippedCommandsOfAReplacedBlockByItsSize` does not.
`returnsRefusalsOfReplacedBlocksThatExceedAFrame` now has more and longer commands, so that its packed refusals still exceed a
frame.

**Cost.** Two fields in `LedgerEntry`. The entries of earlier releases keep their size until retention deletes them.
