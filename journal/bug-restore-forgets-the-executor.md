# After a restore, a command that the executor had refused read `EXECUTED`

Found by a model-run tester, on real processes.

- **How it showed:** the backup preceded the executor's first start, and the executor was down after the acceptance. A refused command read `EXECUTED` with the source `ledger`, and so did a new one.
- **Cause:** the shared consumer was lost with the blocks. The group knew no executor, so the client asked the simulated service.
- **Fix:** the acceptance sends a `reinstate_consumer` step for each application's shared consumer in the record, also from blocks after a gap and from dropped ones. The step's result names it again for a later restore.
  Earlier commands are then `UNKNOWN`, since no result carries the reports, and new ones are `PENDING`.
- **Rejected, by reasoning:** `UNKNOWN` in every restored group with an application consumer. A program that only subscribes would lose the service's `REFUSED`, and new commands would still read `EXECUTED`.
- **Limit:** an executor that neither the backup nor the record shows is lost like the commits of those blocks.
- **Test:** `RestoredExecutorTest.keepsTheExecutorAsTheSourceOfResults`.
