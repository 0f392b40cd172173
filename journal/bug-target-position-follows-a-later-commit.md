# A cursor's position in a move's target followed a later commit

Found by the simulator, before a release: `simulate --zone-moves --seed 30` failed with `SNAPSHOT`, after an unrelated change had shifted its schedule.

**Cause.** During a move, a snapshot's cursor also has [a current position in the target](bug-open-move-refuses-a-new-cursor.md). Its timestamp ignored that group's clock.
So the target could have a commit above the timestamp and before the position, which a watch with a wider prefix would miss.

**Fix.** The timestamp is the highest of all clocks that give a position, and the snapshot's groups are raised to it. That can cost one more round during a move.

**Test.** That seed passed with the fix. The other change no longer shifts it, so `MovedZoneClientScenarioTest.coversTheCommitsBeforeTheTargetsPositionWithTheSnapshotsTimestamp` scripts the case.
