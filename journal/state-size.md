# The size of a large state

The manual allowed 1.85 kB for a decision, an estimate from before [compression](disk-footprint.md). A cluster writes 7 copies and commits a few thousand decisions a second,
so `MeasureState` drives one engine and one RocksDB store instead, at about 14,000 commits a second. [The manual](../docs/storage.md#the-size-of-the-state) has the table.

## Results

Two runs of 230 s reached 3.4 million commits in 2.4 GB with past leases, and 3.1 million in 3.0 GB with future ones. That is 3% of a week at 150 decisions/s. The target of 20 million was not run.

- From 1 million on, a commit took 706 to 835 bytes with past leases, and 972 to 1,082 with future ones. The peaks are probably compactions in progress.
- As a check, a real group of 7 replicas committed 101,016 decisions with past leases at up to 1,000/s. Its states had 675 to 1,006 bytes for each; the driver had 1,076 at that size.
- Files grew by 50 to 70 for each million commits, with no sign of a bound. A linear extrapolation gives 4,500 to 6,300 for 90 million.
- Execution did not slow down with the size, but the first interval includes the JIT warm-up, so it overstates an empty state's cost.
- After the reopening at 1.6 million, a commit cost 44 and 51 µs instead of 25 and 28, and recovered within 800,000 commits. The scan that fills the [filter of names](decision-cost.md) is the likely cause; it was not profiled.
  If so, that period grows with the state, and would last over a day with a week of data at the design load.
  A scan step in every block would end it in about 20 minutes, but add an estimated 0.3 ms to each block to save 20 µs. Only a stored filter removes it, which means rewriting up to 32 MiB with checkpoints. Neither was built; `DecisionRowCacheTest.readsStoreForFewNewNamesRightAfterARestart` is expected to fail.

## Not measured

Commits across groups, the blocks of 1 or 2 decisions at the design load, commit proofs, the log, a limited page cache, pruning, and a process restart with its replay.
The runs cover under an hour of block time, so all decisions have one date.

## Ended leases

Lease retention is not built. The plan is a horizon for each terminal that opts in, below which leases are deleted and no time is offered. These constraints come from reading the code and the manual, and none has a test.

| mechanism | constraint on pruning |
| --- | --- |
| a reserved release | `ResourceTable.commitEffect` throws if the lease is absent, so pruning must skip resources with unsettled entries. |
| compensation | A commit is [kept until its last lease ends](retention-by-lease.md), so its earlier leases can be below the horizon while it is compensable. Their release or restoration must be neither an infeasibility nor a voided window. |
| snapshots | `ResourceUndo` reverses versions, and pruning creates none. Replicas at different blocks would answer differently, so a scan needs a horizon that is fixed by its timestamp, and must expire once the horizon has passed that. |
| repairs after a restore | A repair repeats old effects, which may start below the horizon. A restored group's horizon can also be lower than one that it has announced. |
| zone moves | Pruning would change a zone outside its exported pages, so it must pause during a move. The seal must carry the horizon, because the target's clock and opt-in may lag. |
