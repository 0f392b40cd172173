# review/1: a backup of a dropped history gave a second winner

Found by a model-run review of the suggested fixes. A group was restored to sequence 2, and later from an older
history's backup at 153. The acceptance ignored a supplied certificate of sequence 13 and exited with 0.

**Cause.** Every sequence up to the cut counted as kept, in whichever history.

**Fix.** `RestoreLineage` compares the restores that the external service, each certificate and each other group know
with those of the backup. If an accepted one dropped blocks of the backup, or has a higher restart epoch, the holder is
reported and the group stays suspended. Other groups are told of the signature before the import, so a restore that was
abandoned unsigned does not bar a later backup. A shard that never followed an earlier restore is no longer read as if
it had.

**Test.** `RestoreAcceptanceTest.refusesABackupOfADroppedHistory`, `acceptsALaterBackupAfterARestoreThatWasNeverSigned`
and `refusesARestartEpochBelowThatOfAnEarlierRestore`.

**Cost.** One more step in each other group. A restore that was announced before rules version 3 counts as accepted.
