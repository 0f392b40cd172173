# The first fixes for executors repeated, overlapped or misreported commands around a change of runner

Found by a model-run tester, on real processes, in the first version of [the one-runner design](command-runner.md).

| how it showed | cause | fix | test in `SharedConsumerTest` |
| --- | --- | --- | --- |
| An executor was revoked under version 4, and the SQLite example took over. After the switch, a new executor ran all of the example's commands again. | A permanent state continued at its old cursor. Only a new state considered the subscribers. | A state without instances skips what a subscriber has acknowledged. Another index starts as it would have under version 4. | `skipsWhatASubscriberHasAcknowledgedSinceTheLastInstanceLeft` |
| A first start repeated the commands of a subscriber that was revoked before the switch. | Version 4 deletes its acknowledgement. | If the log shows such a removal, the switch counts as its acknowledgement. | `skipsTheCommandsOfASubscriberThatWasRevokedBeforeTheSwitch` |
| The switch deposed a healthy instance, and its standby started a crane's next command beside the running one. | Each merge ended the epoch, even one with an abandoned state. So did the hold in a move's target. | A merge keeps an instance that is ahead of the other states. A hold only stops new claims. | `keepsTheActiveInstanceAcrossTheSwitchBesideAnAbandonedStateAndASubscriber`, `stopsTargetAfterRestoreOfSourceOnlyIfTheSealIsLost` |
| A `PENDING` command that never ran read `EXECUTED` once the executor dropped its filter. | The finished cursor was reached under the other scope. | A change of scope marks the pending blocks as skipped. | `reportsAPendingCommandAsUnknownAfterAChangeOfScope` |
| After an executor was split by filters, a resource's fencing token went down. | Each state counted its own epochs. | A takeover exceeds the epochs of all states. | `holdsAFilterBesideAnUnfilteredExecutorUntilThatHasOne` |

- **Rejected, by reasoning:** deleting the abandoned states at the switch. A standby would then repeat their claims, with a lower fencing token.
- **Cost:** beside a subscriber that only reads, the commands between the revocation of the last instance and the start of the next become `UNKNOWN`.
