# `external status` stopped at the first refusal (api/160)

**Found by** a model-run tester of [the fix for a shard that is down](bug-review-425-status-stops-at-down-shard.md). A coordinator without a grant for group 0 saw no group,
and neither did the operator while group 0 was moving to a running shard.

**Cause.** The loop continued only after a timeout.

**Fix.** It also reports a refusal for its group, and continues. The exit code stays 1, because that group's state is unknown.

**Test.** `ShardStatusIT.reportsEachGroupThatRefusesTheRequest`.

**Cost.** None.
