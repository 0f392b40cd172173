# A snapshot download blocked the event loop

Found by a model's design review. A lagging replica cloned its database on the socket event loop, which takes [1.3 s with a week of files](bug-review-361-files-grow-with-flushes.md), and later flushed the downloaded rows there.

**Fix.** The background task that writes the first chunk opens the target, and the one that writes the last chunk flushes it. The download has no new state, because those tasks already run in order.
The clone may now include a few later checkpoints. That was possible before, since it was taken at the first chunk and not at the download's start.

**Test.** The simulator's store refuses to open a replacement outside background work, so every snapshot test checks it.

**Left on the loop.** The installation still syncs one row and the file that selects the database. A rollback waits for queued checkpoints, and a full checkpoint queue blocks as back pressure.
