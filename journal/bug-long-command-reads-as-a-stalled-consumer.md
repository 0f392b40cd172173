# A long command makes its executor look stalled

**Found** by a model-run tester. During one command of 70 s, `cluster health` exited with 1 and `/v1/status` had `DELIVERY_STALLED`, while other cranes' commands ran.

**Cause.** The alarms take a consumer's acknowledgement for its liveness. An executor acknowledges only through its finished cursor, which precedes the oldest running command.

**Not fixed.** Both options were only considered on paper.

- Acknowledging every delivered block lets the group prune the block from which a successor must stream. Pruning would have to wait for the finished cursor instead, and an abandoned shared consumer would then stop it for good.
- The alarms could watch the claimed cursor of an instance's shared consumer. The status, the metrics and the alert rule would each need that new figure.

**Test.** `ConsumerFailoverScenarioTest.acknowledgesNewCommitsBesideALongCommand` is expected to fail. It pins the cause, not the alarms.
