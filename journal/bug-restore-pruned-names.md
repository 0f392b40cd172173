# A move's names were pruned, and had no effects to compensate

- **Found by** a model-run reviewer of [the earlier fix](bug-restore-names-after-the-seal.md), which admitted both.
- **How it showed:** a lease retains its commit for longer than any block. Once the target had pruned the move, a restore of the source left that decision undecided, and its retry applied its effects again. So did a move of version 4, also after the upgrade. The compensation of any named commit failed with `EFFECTS_LOST`.
- **Cause:** the names were only in blocks, and had only a digest of the part.

| option, compared on paper | result |
| --- | --- |
| Keep every page of names for 400 days. | 150 bytes for each commit of the zone's last week, most of which expire in days. |
| Give each name a decision row, and let the target refuse a retry. | The planner would get a refusal and not its outcome. |
| **Keep each name beside the copies of applied parts, which expire with their commit, and let the scan read both.** | Chosen. It also finds a cross-group commit whose blocks a participant has pruned, and it replaces `MovedCommitRuns`. |

- **Fix:** `AppliedCopies.retainName`. The move also names the commits whose blocks the source has pruned, and `finalize-upgrade` or any acceptance copies the names of earlier moves.
  A name has its commit's writes in the zone (`MovedParts`). The plan gives them to the source's mark, and a compensation reverses them beside any repair. It has no others, since the target's consumers may lack their terminals.
- **Wrong guess:** that a compensation of moved effects never reaches the restored source. The scenario's zone returns, and the source refused it as lost.
- **Bugs of this fix,** which a model-run tester found: the names of a cancelled move counted as moved effects, so a compensation refunded a fee twice. And a group with a missing part refused to reverse another group's part that had moved in. The mark now has the commit's timestamp, which tells where a resource was.
  A part without a history also counted as moved by any later move, which blocked its compensation. Complete names now rule that out.
  Tests: `callsNoPartMovedThatTheNamesOmit`, `takesNoMovedEffectFromACancelledMove`, `compensatesAPartThatHasMovedIntoAGroupWithAMissingOne`.
- **Cost:** a commit in a moving zone adds its writes to the pages once more.
- **Limit:** a source that is lost under version 4, before any name is copied.
- **Test:** `MovedZoneRestoreTest.keepsAWinnerWhoseBlocksArePruned` and `keepsWhatACompensationNeedsOfTheMovedEffects`, `Version4MoveRestoreTest.copiesTheNamesOfAnEndedMoveAtTheUpgrade`, `ZoneRestoreScenarioTest.compensatesAPartThatOnlyTheTargetHas`.
