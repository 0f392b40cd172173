# A reinstated commit reported a `retained_until` that its other group did not keep

- **Found by** a model-run tester, on real processes.
- **How it showed:** after a restore of the home, a lookup gave a time 400 days ahead. The participant pruned its part after 40 s, and the compensation failed with `DATE_OUT_OF_RETENTION`.
- **Cause:** `CertifiedChain` imported a recorded verdict without its `last_lease_end`. Only the outcomes of the plan had that limit.
- **Fix:** each recorded verdict is imported with its own lease end. One without that field guarantees only its date.
- **Test:** `RepairTest.reportsTheRecordedLeaseEndOfAReinstatedOutcome`.
