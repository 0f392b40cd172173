# A hung volume stopped the other replicas of its process

Found by a model-run tester.

**Symptom.** The syncs of one replica's volume blocked. After 20 to 35 s, another replica of the same process, on a healthy volume, executed no block and did not answer on its metrics port.

**Cause.** RocksDB's flush and compaction pools belong to the process, and each had one thread whatever the number of replicas. The hung flush held the first. The neighbor's checkpoint thread waited for its own flush, and its event loop for that thread.
On healthy volumes, a long compaction likewise delayed those of the neighbors.

**Fix.** Opening a database enlarges both pools to two threads for each other open store, and one more. A store has at most two databases, each of which still runs one flush and one compaction at a time.

**Test.** `SharedThreadPoolsTest` blocks one store's flush or compaction, and has another flush and compact. The tester's script passes too, in one run.

**Deletions.** A model-run code review noted that the pool of flushes also deletes files, in one job for each reader that was the last to hold one. Three such jobs on a hung volume blocked a neighbor's flushes again.
That pool now has 4 more threads for each other store, one for each of its reading threads. Deleting in the reader was rejected on paper, since that can be the event loop. `flushesWhileTheDeletionsOfFourReadersOfAnotherStoreHang` shows it.
