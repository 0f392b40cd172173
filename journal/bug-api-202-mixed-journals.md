# A group that moved back to its first shard repeated commands (api/202)

**Found by** a model-run tester of the APIs. It copied the current `group-0` directory with `cp -a` over the first shard's old one, and ran `external recover --commands execute`.

**Cause.** The old snapshot and its segments survived the copy. The recovery kept them as the intact prefix, and the shard ran every later command again.

**Fix.** A recovery refuses a directory whose segments overlap, lie beyond its sync marker, or are unknown to its snapshot. Damage causes none of these.
Choosing one of the two journals was rejected, because the copy overwrites files of the same name. A journal id in each segment would need a new format, and would not cover existing directories.

**Test.** `MixedJournalsTest`.
