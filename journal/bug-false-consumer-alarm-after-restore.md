# A restore could leave a false consumer alarm on the status page

**Found by** a model's code review.

**Cause.** The gateway waited for the acknowledgement of a sequence that the restore had dropped, unless one of its polls had seen the outage.

**Fix.** It forgets a sequence that the group no longer has.

**Test.** `ConsumerAlarmsTest.awaitsNoBlockThatARestoreHasDropped`.
