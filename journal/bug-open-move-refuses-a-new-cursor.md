# While a move stayed open past the retention, no watch of its zone could start

**Found by** a model-run tester. The cursor of a snapshot that was a second old got `DATE_OUT_OF_RETENTION` for the move's target.

**Cause.** A watch added the target at the position of the move's start, which the target had pruned.

**Fix.** A snapshot of a moving zone puts the target's current position into its cursor. That costs one ordered read in the target. If the target is down, the snapshot waits 1.5 s and omits it.
A watch without a prefix, from the snapshot of another zone of the source, still starts the target at the old position.

**Tests.** `MovedZoneClientScenarioTest`: `watchesFromASnapshotWhileAMoveStaysOpenPastTheRetention` and `opensASnapshotOfAMovingZoneWhoseTargetIsDown`.
