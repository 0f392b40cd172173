# A consumer that had stopped before the page opened raised no alarm

Found by a model-run tester of the status page, in a browser. The page showed no alarm, and "Worst consumer lag 0 blocks".

**Cause.** The gateway saw unacknowledged commits only as the difference of two polls. The lag was only ever the ledger's.

**Fix.** A replica reports the last block that made an effect visible, and the alarm compares the acknowledgement with it. The
page calls the figure the ledger's lag. A replica knows that block only from the blocks that it has executed since its start, so
after a restart of a whole idle group the alarm can wait for the next commit.

**Test.** `ConsumerAlarmsTest.reportsCommitsThatWereUnacknowledgedBeforeTheFirstPoll`.

**Cost.** One field of `ReplicaStatus`.
