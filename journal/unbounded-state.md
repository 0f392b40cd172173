# What is never pruned

Two known issues let a group's disks fill without a fault of a replica. No code was changed for them, because each fix that was examined loses confirmed data.

## A consumer that is gone, or none

A consumer that is gone sends what a stopped one sends: nothing. Its group's blocks are the only copy of the ledger lines and commands that it has yet to get.

| option, on paper | why not |
| --- | --- |
| Prune after some retentions without an acknowledgement | A shard that returns later has lost committed lines, and commands never run. |
| Prune when the disk is nearly full | The same, and any coordinator could cause it. `DISK_FULL` loses nothing. |
| Prune in a group without a consumer | The manual of 0.3.0 says that such a group prunes nothing, so an operator may add its shard later. Its ledger lines would never be delivered. |

Only the operator knows that a member is gone, and `member revoke` says so. `RetentionTest.prunesBesideAConsumerThatIsGone` and `prunesWithoutAConsumer` are expected to fail.

## Ended leases

A group accepts a lease for any window, also a past one. If it forgot an ended lease, a read of that window would show it as free, a second holder could book it, and a release or a compensation would fail.
Refusing past windows would prevent the double booking, but breaks programs that record what has happened, and those whose calendars do not count Unix seconds.

The smallest version was built and dropped: each new lease removed up to 2 of its calendar that had ended before the pruned date. Only about a fifth of the seeds prune, and 5 of 200 failed.
Two broke the commit order, one of them with a double booking. In two a read lacked leases, and in one the replicas threw, because a reserved release had lost its lease. The last has a fix, but the others are what pruning means, and 0.3.0 promises that leases stay.
So a limit would have to be a new setting. `RetentionTest.prunesALeaseThatEnded100RetentionsAgo` is expected to fail.
