# A snapshot download ignored the free space

Found by a model-run fixer, from reading the code after [core/53](bug-core-53-backlog-drain-fills-disk.md).

**Cause.** A history backfill paused below `min_free_disk_bytes`, but a download of changes or of the live state never measured the disk.

**Fix.** Before each chunk, the replica measures its free space. Below an eighth of the setting and below 128 MiB, it discards the download and starts again after 30 s.
The setting itself would be too high: a nearly full group may need that replica to settle and prune.

**Test.** `SnapshotTransferTest.postponesADownloadThatWouldFillTheDisk`. On real processes, the replica exited without the fix. With it, it waited for space and caught up.

**Cost.** One system call for each chunk. A replica without space repeats the part that fits every 30 s, and a download that would only fit in that last eighth waits for space.
