# A file for each flush

**Symptom.** A week of continuous commits left 60,480 blob files of results, whose records took about 145 MiB outside the memory budget. Lease pages left another file at each flush.

**Cause.** RocksDB writes a blob file at each flush, and merges none while its values are live.

**Fix.** Results are stored in tables, and small ones are merged. A small flush keeps its lease pages in its table until a compaction. See [the measurements](disk-footprint.md).

**Tests.** `RocksStateStoreTest.boundsTheBlobFilesOfSmallFlushes` and `boundsTheBlobFilesOfSmallFlushesWithLeasePages`.
