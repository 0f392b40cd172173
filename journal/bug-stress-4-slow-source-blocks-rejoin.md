# One slow snapshot source kept a replica from rejoining

**Found** by a model-run tester of lying members.

**Symptom.** A liar stored a proof for every block and answered each chunk request after 1.5 s. A restarted replica asked only that peer, fell below the rate that its pins need, and began again every 204 s.

**Cause.** `ChunkSources` always selected the source that claimed the most proofs, so that a liar could not withhold any. The backfill used the same rule.

**Fix.** Every source that claims a required count is equal, and the least busy one is asked. That count is the third highest claim, and at least the third lowest.
It is therefore never below every honest claim, and with 5 sources never above them all. The third highest alone would let 2 liars among 3 or 4 sources withhold proofs.
A chunk also ends after 1,024 blocks, because the proofs of a megabyte of empty blocks could approach the limit of a frame; a model-run review found that by reading.

**Test.** `SnapshotTransferTest.finishesPromptlyDespiteTwoSlowSourcesThatClaimTheMostProofs` and `endsAChunkOfSmallBlocksBeforeTheirProofsExceedAFrame`.

**Cost.** A slow source still delays the end of each download by up to the chunk timeout of 2 s. Chunk boundaries differ from those of wire version 2.
