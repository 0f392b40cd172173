# Comparing the survivors' rows

**Problem.** A receipt covers a block's results, but no checkpoint's rows. `restore --restart-group` ranked backups by their certificates alone, so [one faulty survivor's rows](bug-restore-altered-rows.md) became the state of all 7 replicas.

## Options

| option | verdict |
| --- | --- |
| A state root in each receipt | It would also protect a single backup. It needs a Merkle tree over all rows on the commit path, and does nothing for existing backups. Not built. |
| Rebuild the rows from the certified results | Results are pruned after the retention, and leases outlive them. |
| Compare the files | RocksDB's files differ between honest replicas. |
| Compare the rows at equal checkpoints | Survivors flush at different times, on purpose, so their checkpoints are rarely equal. |
| Execute blocks on the earlier checkpoint, then compare | **Chosen.** Checkpoints fall on the same sequences on every replica, and a survivor's log leads from its checkpoint to its last certificate. |

The execution writes to memory (`OverlayState`), over the backup's database opened read-only. A copy of each backup would need its size in free disk space.

## What the first plan missed

- **The blocks must be proven.** A liar with the later checkpoint could log forged blocks that lead from the true rows to its own, since a replay checks no batch's signature. The later checkpoint therefore needs its stored commit proof, and the blocks are found by their computed hashes.
- **A replica trusts the digest in a log record.** A second record with a forged block and the true digest would replace a prepared block on all 7. `backup` and `restore` now recompute each digest.
- **A failed execution is no difference.** An outdated cluster file fails it for honest backups too, and 3 such failures would have outvoted the best backup. It counts as incomparable.
- **Refusing every difference lets a liar block the restore,** and the operator would have to guess which backup to omit. Any 3 replicas include an honest one, so 3 decide by themselves. With 2 against 1, both sides are possible, and the command refuses.
- **Refusing every incomparable backup refuses old periodic ones,** and omitting those gains nothing. Only a final backup objects. An honest survivor that lags by more than `retained_log_bytes` looks like the victim of a liar that withholds blocks, so that case needs the operator's `--trust-backup`. Omitting it instead could lose the third survivor, and with it the prepared blocks.

A model-run tester then broke it: an honest survivor that had died while it stored a large checkpoint was called faulty. Such a database has staged batches, or half of their rows, which a replica completes or discards at its start.
Skipping the staged rows would let a liar hide forged ones there, and decoding them would repeat RocksDB's logic. The comparison now runs the replica's own recovery, on a temporary database of links to the backup's files.
`StagedBatchesTest.keepsALargeCheckpointAtomicAcrossACrashAndInABackup` covers it.

## Cost and limits

The first host reads each input's state once or twice more, and the command runs twice. This was not measured on a large state.

Commit proofs differ between replicas, so they are not compared. A liar's invalid proofs give no wrong answer, since every reader verifies them, but can keep a consumer from reading those blocks.
A single backup has nothing to be compared with.
