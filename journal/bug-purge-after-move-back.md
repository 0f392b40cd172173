# `zone purge` failed after a move back

**Found by** a model-run tester. After a move there and back, the command that `zone move` prints exited with 1, and said that the zone's current group "keeps its copy".

**Cause.** The purge visits every move of the zone, and asked for a backup of each target. The move back had already replaced the first move's copy, and left only its pages.

**Fix.** Without a backup of the former target, the command keeps those pages, says so, and succeeds. Deleting them was rejected: a restore of the former target from before the move imports them before it repeats that group's lost commits.

**Test.** `MovedZoneRestoreTest.purgesWithoutABackupOfTheFormerTargetAfterTheZoneHasReturned`.
