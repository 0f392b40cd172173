# A snapshot with large blocks never finished on a slow link

Found by a model-run tester of the core. Behind 700 kbit/s, a download with blocks of 1 MiB restarted 4 times in 360 s, and accepted no chunk of the 30.9 MB that arrived.

**Cause.** [core/70](bug-core-70-snapshot-chunks-time-out.md) waited 60 s for a chunk in transit. A chunk holds a whole row of up to 2 MiB, and 6 sources share the link, so the first one took longer. The sources' pins also expired meanwhile.

**Fix.** While 3 sources are late, one of which is honest, a download waits 240 s. A probe renews a pin, within its minimum rate. A chunk that has timed out is requested again only after those without a request:
without that, duplicates took 4 sources from 403 s of data to 632 s. Smaller fragments were rejected, because serving each one reads its whole row.

**Test.** `SlowLinkTest.downloadsTheLargestChunksWhileCheckpointsAdvance` failed before, with 4 and 6 sources. `SnapshotTransferTest.releasesThePinOfARequesterThatMakesNoProgress` now sends probes too. In the tester's script, the replica now votes after 246 s, with 20.7 MB received.

**Cost.** A stalled download restarts after 240 s instead of 60 s if 3 connected sources answer neither their requests nor probes.
