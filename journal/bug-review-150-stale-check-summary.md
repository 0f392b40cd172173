# `check --merge` passed with a stale summary

Suspected by a model-run reviewer, and confirmed in unit tests. A summary of an earlier run on the same cluster merged with the
current ones, so the check could pass although nothing had read that shard's history.

**Cause.** A summary named only its cluster and its shard. A shard that failed also left its earlier summary file in place.

**Fix.** A summary has its histories' run ids, the end of their last call, the start of the check and each group's restart epoch.
The merge refuses different run ids, a shard that started before another's last call ended, and different restart epochs.
A shard deletes its summary file first.

**Test.** The three `FaultyClusterTest.refusesToMerge…` tests of stale summaries, and `CheckIT.checkInShards`.

**Cost.** The summary format is version 2, and an older summary is refused. Every shard needs the same run ids.
A set of summaries that are all stale still merges: the merge is offline, and is true of that earlier run.
