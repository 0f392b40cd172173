# A consumer that had stopped before the page opened raised no alarm

Found by a model-run tester of the status page, in a browser. The page showed no alarm, and "Worst consumer lag 0 blocks".

**Cause.** The gateway saw unacknowledged commits only as the difference of two polls. The lag was only ever the ledger's.

**Fix.** A replica reports the last block that made an effect visible, and the alarm compares the acknowledgement with it. The
page calls the figure the ledger's lag. The first fix knew only the blocks executed since the start, so it reported 0
after a restart of a whole idle group. `LastAppliedBlock` now also searches the stored blocks backward, after a start or a snapshot.

**Test.** `ConsumerAlarmsTest.reportsCommitsThatWereUnacknowledgedBeforeTheFirstPoll` and `LastAppliedScenarioTest`.

**Cost.** One field of `ReplicaStatus`. Until the search ends, each status reads up to 256 stored blocks, and stops after 1 MiB.
