# A replica with a damaged database on a low disk never rejoined

Found by a model-run tester of the core. With 40 MiB free and 199 MiB in `state.damaged`, a replica logged "postponing the snapshot download" every 30 s, and stayed `RECOVERING`.

**Cause.** A regression of [core/2](bug-core-2-damaged-state-blocks-rebuild.md) by [review/250](bug-review-250-snapshot-download-fills-disk.md). The download was postponed before its first chunk, and only that chunk deleted the damaged state.

**Fix.** A postponement also reclaims the damaged state, and the download then starts again at once. A chunk postpones nothing before 3 peers have sent the same manifest, so a liar cannot have that state deleted.

**Test.** `SnapshotTransferTest.reclaimsTheDamagedStateOnAFullDiskOnce3PeersHaveVouched` failed before. In the tester's script, the replica now rejoins.

**Cost.** None.
