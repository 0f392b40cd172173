# A kept prepared block forked the group if no holder had its replacement

**How it showed.** A deposed leader's backup was restored with `--keep-prepared-blocks`. No other process had the block that replaced its
last one, so the acceptance succeeded.

**Cause.** The tool took the operator's word that the backup was the highest of 3 intact replicas.

**Fix.** The option is gone. `restore` keeps prepared blocks only from [final backups](final-backups.md) of 3 intact replicas.

**Test.** `ReplacedBlockIT` gives it 4 backups of stopped replicas that all end with the replaced block, and it refuses to keep that block.
