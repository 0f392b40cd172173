# `external status` stopped at the first shard that was down (review/425)

**Found by** a model-run tester, as a lead. With the first of two shards down, the command exited with 1 and printed no group. It also omitted a group without a shard silently.

**Cause.** The first failed request ended the loop over the groups.

**Fix.** It asks all shards at once, and names each unanswered group and each group without a shard on standard error. Only the former gives exit code 1, since an application can consume the latter.

**Test.** `ShardStatusIT`, for the shard that is down.

**Cost.** None.
