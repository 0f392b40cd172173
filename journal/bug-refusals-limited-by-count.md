# A shard's refusals were limited only by count

**Found** by reading. 65,536 refusals with the longest command and reason have over 128 MiB for each group.

**Fix.** The oldest are also evicted beyond 32 MiB of serialized refusals, and read `EXPIRED` as before. A larger snapshot of an earlier release is cut when it is read.

**Cost.** With the longest texts, a shard keeps about 16,000 refusals.

**Test.** `RefusalLimitTest`.
