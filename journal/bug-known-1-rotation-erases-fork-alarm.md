# Replacing keys erased a fork alarm

Found by a model-run tester of known limits. After the 3 double signers were rotated, restarted processes ignored their evidence,
and the ledger ran commands of the forked group.

**Cause.** Saved evidence was verified under the current keys and pins, and a file that failed was skipped. So was a damaged file,
and a directory that could not be listed.

**Fix.** A saved file is verified without pins, and goes to the detector without a second check. One that fails, or cannot be
read, stops the start and fails `audit`. `member rotate` refuses a replica of a forked group, so a new client can still verify the
evidence. Evidence from the network keeps the strict rule. Files are readable by other users, a client repeats a failed save, and
`cluster status` shows forks.

**Test.** `AuditIT.keepsASavedAlarmAfterTheSignersKeysAreReplaced`, `failsIfSavedEvidenceIsDamagedOrUnreadable`, and
`ReplacementChecksIT.refusesToReplaceAKeyOfAForkedGroup`.

**Cost.** A process that lacked a change, and saved evidence that retired keys had forged, keeps that alarm until the file is
deleted.
