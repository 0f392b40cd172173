# A failed `cluster start --move-data` destroyed a new data directory

Found by a model-run tester of the operator's procedures. After an unwritable data root, the retry started 7 replicas with lost
votes, and the group never formed.

**Cause.** The source was deleted before the target was formatted.

**Fix.** The target is formatted under another name first. The source is then renamed, the target renamed into place, and the
source deleted. A repeated command finishes from any step, and at no time can two directories start as new.

**Test.** `ClusterInitializerTest.keepsANewDataDirectoryThroughAFailedMove`.

**Cost.** None.
