# The record was unreadable after a restore had replaced many refused or skipped commands

Found by a model-run tester of the ledger, after skipped commands were kept in the record. With 70,000 of them in replaced blocks,
`external record` timed out for good, and a later `accept-restore` took the shard for unreachable.

**Cause.** All replaced entries have the sequence of the last kept block, and a page could end only where the sequence advances. So
one page exceeded the limits of a frame, and was dropped.

**Fix.** A page can end within a sequence, and then names the index of the next entry. `LedgerClient` joins such pages, so its callers
are unchanged. An entry above 512 KiB, instead of 2 MiB, is sent in fragments, since 2 MiB of short commands exceed a frame's limit on values.

**Test.** `ExternalServiceIT.returnsRefusalsOfReplacedBlocksThatExceedAFrame`.

**Cost.** Two fields in the query and the page. The reader holds all entries of one sequence in its heap.
