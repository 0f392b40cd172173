# The ledger's heap and the gateway's body budget (open)

Admitted in [consumer-api.md](consumer-api.md) and [gateway-memory.md](gateway-memory.md). Both reproduce in unit tests; neither
was run on real processes.

**The ledger keeps every resource in its heap.** 300,000 resources with one command each retain 87 MB. A version and a balance
outlive the leases, and the ledger checks each delivery against them, so nothing can simply be dropped. A fix needs a table on
disk and another snapshot format, and was not attempted.

**Sixteen stalled uploads of 4 MiB take the gateway's body budget.** Other bodies above 32 KiB then get a retryable 429 until the
uploads time out after 30 s. It takes the gateway's token. Charging bytes as they arrive only moves the stall to the last byte.
Cancelling the slowest upload for a new one would let a steady stream of new requests keep every large upload from finishing.
Neither was built.

**Tests.** `ResourceTableTest.boundsTheHeapOfIdleResources` and `HttpServerTest.servesALargeRequestBesideStalledUploads` are
expected to fail.
