# A group that moved back to its first shard got a mix of two journals (api/202)

**Found by** a model-run tester of the APIs. It copied the current `group-0` directory with `cp -a` over the first shard's old one, and ran `external recover --commands execute`.

**Cause.** Segments are named only by their first sequence, so the old ones survived the copy. The recovery ended its intact prefix at one of them, or adopted them and left a gap in the record. No command was seen to run twice.

**Fix.** A recovery refuses a directory whose segments overlap, lie beyond its sync marker, or are unknown to its snapshot. Damage causes none of these. It leaves out the segments below the marker's first one.
Choosing one of the two journals was rejected, because the copy overwrites files of the same name. A journal id in each segment would need a new format, and would not cover existing directories.

**Test.** `MixedJournalsTest`.
