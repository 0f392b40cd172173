# Saved receipts were lost with their ledger host

Found by a model that read the manual, which told the operator to copy them regularly.

**Cause.** The timer saved them only on the host's data volume. Once a group's ledger hosts had been replaced, nobody had the pruned receipts, and the third key replacement gave up the older certificates.

**Fix.** The timer also saves them on the backup volume, with `certificate save-receipts --repository`. A replacement host continues that file, and a full data volume no longer stops it.

**Rejected.** The replicas' backup timer cannot do it: a replica's key may not stream, and allowing that changes a frame's senders. Merging the local file into the repository would rewrite all of it every hour.

**Limit.** Without a backup volume on a ledger host, the only copies are those of a shard and its standby. No run used real systemd.

**Test.** `ReceiptFileIT.linksACertificateWithTheRepositoryAfterTheHostAndTheGroupHaveLostItsReceipt`.
