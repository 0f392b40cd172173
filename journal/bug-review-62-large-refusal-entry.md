# Refused commands inflate a journal entry (open)

Found by a model-run reviewer, by reading, and reproduced in a unit test. With an outage reason of 1,024 bytes, a result of
3,381 bytes with 256 commands gave a journal of 282,903 bytes.

**Cause.** Each refusal repeats the reason, the decision and the resource, and an entry holds all refusals of its delivery.

**Effect.** At that ratio, a block of 4 MiB gives an entry of about 350 MB, and a delivery can have several blocks. That can exhaust
the shard's heap, or make requests for the record time out. Neither was run. A short reason lowers the ratio.

**Not fixed.** One entry for each block does not bound a single block. Storing the reason once changes the journal's format and
the record's pages.

**Test.** `GroupLedgerTest.boundsTheEntryOfRefusedCommandsByTheSizeOfTheirBlock`, expected to fail.
