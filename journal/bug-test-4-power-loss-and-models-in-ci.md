# CI lacked the checks that found the last faults

Found by a review of the tests. CI ran no black-box scenario, dropped no unsynced write of a real process, and searched
`disk_loss.pml` without skipped epochs.

**Power loss.** `bin/verify power-loss` runs the black-box load and checks on two groups, through two power losses. A preloaded
library logs the bytes that each write replaces, and each sync. After the kill, every write that no sync covers is undone. Changes
to directories are kept, so a missing sync of a directory goes unnoticed. The scenario needs no root, and each phase waits for 100
commits instead of a time.

It passed 4 runs of 42 to 51 s on 10 cores of a machine with a load average of 55 to 90. With the log's `force` removed it fails:
all 7 replicas find their logs damaged.

**Models.** `models/check` always searches `disk_loss.pml` with skipped epochs (3.5 million states, 49 s), beside the other
models. The whole stage took 134 s.

**The deleted planted bug** used a prepared payload for another block. No seed finds it, so the patch stays deleted. Applied by
hand, it fails `InputParserTest.usesPreparedResultsOnlyForEqualInput`.
