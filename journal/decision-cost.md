# The cost of a decision in a replica

This entry continues [replica CPU time](replica-cpu.md).

## The lookup of a new decision

[Rows by name](retention-by-lease.md) had lost the Bloom filter of the dated rows. A miss in RocksDB probes a partitioned filter in each of up to 12 tables of level 0,
and a cache of 64 rows made a multi-group commit repeat it. In two overloaded groups, these lookups were 5.8% of the replicas' CPU time.

`DecisionRowCache` now keeps 1,024 rows and writes them back at a checkpoint. `NamedDecisionFilter` rules out new names.
