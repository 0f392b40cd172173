# Nearly full peers cancelled every snapshot

Found by a model-run tester of the core. A replica had missed 450 MB, and its peers had 900 MiB free. Its download restarted 5 times in 150 s, and it stayed `RECOVERING`.

**Cause.** A nearly full disk ended each pin behind the 8 recent checkpoints, whatever it cost. Lookups and refused commits still make a checkpoint each second, so no download could take over 8 s.

**Fix.** A nearly full disk ends a pin only once its free space has halved since the pin began, or is below the reserve of a download: an eighth of `min_free_disk_bytes`, and at most 128 MiB.
A pin that began with twice `min_free_disk_bytes` ends as before. The space that a backlog needs does not count, since the pin ends when the drain takes it.

**Test.** `SnapshotTransferTest.keepsAPinOnANearlyFullDiskUntilItsFreeSpaceHasHalved` failed before. In the tester's script, the replica now votes after 29 s.

**Cost.** A pin, also a liar's, can hold up to half of a nearly full disk's free space until it expires. Peers below that reserve still need space before they can serve a long download.
