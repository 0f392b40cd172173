# The status page called a healthy ledger shard silent

Found by a model-run tester of the clients. A gateway whose coordinator lacked one terminal of a group showed "consumer-0 does not answer" at every poll.

**Cause.** The shard refuses its status without a grant for the whole group. The poller took every failure for silence.

**Fix.** `PERMISSION_DENIED` counts as an answer. The check of the shard's acknowledgements, which needs no grant, then applies.

**Test.** `LimitedGatewayIT.reportsALedgerShardAsSilentOnlyWhileItIsDown`.

**Cost.** None. Such a gateway still cannot show the shard's lag, skipped effects or stream error, as the manual now says.
