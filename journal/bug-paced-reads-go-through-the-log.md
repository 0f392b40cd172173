# Paced reads of a busy resource went through the log

- **Found by** a model-run tester, on real processes. It was a regression of [the pacing of slow reads](bug-history-reads-stall-group.md).
- **How it showed:** 30 readers read a berth with 1,000 leases and 20 bookings a second. Half to three quarters of the reads were ordered, and stored with their answers.
- **Cause:** each replica ran a deferred read at its own time, so 5 answers rarely matched.
- **Fix:** a read of a resource's state is not paced while one of the last 128 blocks has changed that resource. Pacing saved nothing there, since the ordered read was not paced either.

One group on 4 shared cores, for 30 s. The flood has 300 readers without a pause, on a berth that does not change.

| build | state growth, and the writer's p50 | the writer's p50 in a flood |
| --- | --- | --- |
| before | 60 to 90 MiB, 71 to 86 ms (the tester's runs) | 18, 17 ms |
| no read of a resource is paced | 6 MiB, 18 ms | 61 ms |
| **only busy resources are exempt** | 6 MiB, 15 ms | 17, 20 ms |

- **Cost:** a flood of reads on a busy resource is limited only by its connection's time slice, as in 0.3.0.
- **Not fixed:** a paced last page of a busy resource's history can still differ, and is then ordered. So can the state of a resource that changes less often than every 128 blocks.
- **Test:** `OrderedReadScenarioTest.defersSlowReadsOfAResourceOnlyIfItIsNotBusy`.
