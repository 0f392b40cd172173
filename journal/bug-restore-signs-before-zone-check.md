# `accept-restore` signed a restore that it could not finish

- **Found by** a model-run tester, on real processes.
- **How it showed:** a move's target was restored from before the move, and the source was purged. The command signed the restore point, and then failed for the pages. The later, complete backup now counted as dropped.
  With no later backup, the target stayed suspended for good, and every other group's acceptance failed with its error.
- **Cause:** the pages were first needed after the signature, and their absence was an exception instead of a refused source. A zone step needs the signature, so nothing could ask earlier.
- **Fix:** an inspection lists each group's page counts and seals. `ZoneRecovery.checkTargets` and the whole scan run before any signature. The refusal has a waiver, after which the target resumes and refuses the zone.
  A running target never gets pages, so later acceptances skip that move.
- **Found on the way:** a purge does not delete the last copy. The replies to the export are results in the source's blocks, so `ZonePages` reads them there. The tester's case now loses nothing.
- **Cost:** an acceptance scans all groups twice.
- **Test:** `MovedZoneRestoreTest.signsNothingWithoutThePagesSoThatALaterBackupStaysUsable`, `importsAPurgedZoneFromTheBlocksOfTheSource`, `restoresSourceAfterWaivedMove`.
