# `RestoreIT` let its consumer get ahead of the shard

A model-run fixer saw one timeout in `assertEachVersionIsDelivered`. Its logs were not kept.

**Probable cause.** Before it killed the group, the test waited for the application's consumer to reach the head, but for the shard only to show the last transfer.
Reads and acknowledgements add blocks after that. A consumer whose position is beyond the shard's record ends with `COMMITS_LOST`, as documented: nothing
shows that those blocks had no effects.

**Fix.** The test saves the consumer's position, waits until the shard has it, and subscribes from there after the restore. It still expects each version exactly once.
It now fails at once if the subscription ends.

**Cost.** None.
