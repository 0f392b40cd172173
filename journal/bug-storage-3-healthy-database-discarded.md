# A restart discarded a healthy database

**Found** by a model-run tester of storage.

**Symptom.** A replica that was killed with a compaction pending moved its intact database to `state.damaged` at the next start.
With slow file lookups all 7 did, and the group stayed down.

**Cause.** `Database.checkFiles` listed the live files and looked each one up while the compaction that the open had started was deleting its inputs.

**Fix.** File deletions are disabled during the check. Other ways to mistake something for damage went with it:

- `Files.exists` is false on an I/O or permission error. The storage packages use `DurableFiles.isPresent`, which throws, and a RocksDB corruption that wraps an I/O error is no damage.
- A kill during the first start left a directory without `current`, which the next start set aside over the previous `state.damaged`. The initial state is now created under another name and renamed.
- `state.damaged` kept its space, so a rebuild could not fit on a disk that was over half full. It is deleted if the rebuild needs the space, but only once 3 peers have vouched for a snapshot.

**Test.** `StateDirectoryTest.findsNoDamageWhileCompactionsDeleteFiles`; `RocksStateStoreTest.keepsAStateWhoseFileLookupFails` and `deletesTheDamagedStateOnlyIfADownloadNeedsItsSpace`. `StateDirectoryTest.keepsTheDamagedStateAfterAnInterruptedCreation` ends the first start with a path that is too long for the database's files.

**Cost.** The first start opens the empty database twice. No format changes.
