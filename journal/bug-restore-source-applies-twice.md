# A retry applied its effects twice after a restore of a move's source

- **Found by** a model-run tester, on real processes. [An earlier fix](bug-zone-5-source-restored-without-a-record.md) had only refused the backup, with an override.
- **How it showed:** in a cluster without a shard, a decision posted a line in a zone that then moved. The source's only backup preceded both. After the override, the retry doubled the balance.
- **Cause:** the pages have the effects of commits whose home is outside the zone, but not their names.

| option | result |
| --- | --- |
| The engine puts the names into the pages. | Not built. No row says which zones a commit wrote, so that needs a write for each commit, or reads of old blocks during execution. It also lengthens the copy before the seal. |
| The target refuses the source's older decisions by date. | Not built. It would refuse new names for a week. |
| **The command reads the source's stream after the activation, and the target repeats the names in its own.** | Chosen. No row changes, and the zone already serves. |

- **Fix:** `MovedCommitCopy`. The scan takes the names as applied parts, and the pages' outcomes as recorded ones. It refuses the backup only if no complete run of names survives.
  A part with effects on both sides now gets a repair of those outside the zone, which it lacked before.
- **Cost:** the move stays open while the command reads the source's retained blocks. So it does that only for a source without a shard, whose record has the same commits.
- **Limit:** the names are absent after a move under version 4, if the source fails before they are copied, or if it had a shard whose record is lost. [A later fix](bug-restore-names-after-the-seal.md) ends the last two.
- **Test:** `MovedZoneRestoreTest.keepsTheWinnersWhoseEffectsOnlyTheTargetHas`, `repairsOnlyTheEffectsOutsideTheZone`, and `ZoneRestoreScenarioTest` with a retry.
