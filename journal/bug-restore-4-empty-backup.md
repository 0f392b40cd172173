# A backup of a replica without data succeeded

**Found** by a model-run tester of restores.

**Symptom.** `backup` of a replica that was still downloading the live state exited with 0, and held an empty state and an empty log.

**Cause.** It refused only a state with a backfill boundary, which is written when the download ends. It never read the source log's lost-votes marker.

**Fix.** `backup` refuses a replica with that marker, and tries the next selected replica, as it now does for one that lacks history. A group without any intact replica still needs a copy of what remains:
`--allow-lost-votes` permits that, unless the replica holds no certified block. Two faults that a model-run review found by reading went with it:

- `BackupVerifier` matched blocks by sequence, so a replaced block could stand for a missing certified one. It follows the parent hashes from the highest certificate.
- Each attempt of `StateFiles.linkState` linked every file again, so a large database could change during all 20. An attempt keeps the links of the previous one.

**Test.** `BackupsTest.refusesAReplicaThatIsDownloadingItsState`, `backsUpAReplicaWithLostVotesOnlyOnRequest`, `refusesAReplacedBlockInPlaceOfTheCertifiedOne` and `linksOnlyTheChangedFilesInALaterAttempt`; `BackupCommandTest`.

**Cost.** A backup of a replica that has not rejoined needs the option. The format is unchanged.
