# A move's names were absent when its source's restore needed them

- **Found by** a model-run tester of [the first fix](bug-restore-source-applies-twice.md). A model-run fixer found the third case by reading.
- **How it showed:** after an accepted loss, a retry applied its effects in the moved zone twice. The source had failed between the seal and the names, or had been lost together with its shard, or an earlier restore of the target had lost the names.
- **Cause:** the seal gave the target the effects, but the names followed later, only without a shard, and only once.

| option, compared on paper | result |
| --- | --- |
| The command reads the source's stream in each round of the copy. | Rejected. The last read falls into the freeze, and a new subscription waits for 5 heads and then for one replica, which can be a liar. |
| The engine names every retained commit. | Rejected. No row says which zones a commit wrote. |
| **The command names the commits before the export, and the pages name the later ones.** | Chosen. The seal's digest covers the second part, and the pause has no new step. |

- **Fix:** a seal implies that the target has every name. `ZoneMover` finishes `MovedCommitCopy` first, for every source, and the target remembers that, so a repeated command reads nothing again.
  `ZoneExport` adds a name for each commit that writes the zone. The acceptance gives a restored target the names again. An ended move takes no names, since a restore may have left them undecided.
- **Cost:** every move reads the source's retained blocks once, so it takes longer in a busy group. Each commit in the zone during the copy adds its name to the pages.
  On 3 shared cores, a whole command took 5.2 s with about 1,070 source blocks, and paused the zone for 30 ms. A long history is not measured.
- **What remains:** a move of version 4 has no names, and the target prunes them with its blocks. [A later fix](bug-restore-pruned-names.md) ends both.
- **Test:** `MovedZoneRestoreTest.keepsTheWinnersOfAMoveThatIsInterruptedAfterItsActivation` and `keepsTheWinnersAfterARestoreOfTheTargetAndThenOfTheSource`, `LostShardMoveRestoreTest`, and `models/moved_commits.pml`. The simulator accepts a move's waiver only if its groups prune.
