# Reads of an unreachable group took every permit

Found by a model-run tester of clients. While one group was paused, a third of a healthy group's decisions and reads got
`RESOURCE_EXHAUSTED`.

**Cause.** A read holds a permit of the whole client, and one of the whole gateway, until its timeout. The admission window does
not count reads.

**Fix.** A group's reads and aborts get a permit only while they hold fewer than four times the free ones. With k silent groups,
1/(4k+1) of the permits stay free. The gateway's read limit uses the same class.

**Test.** `OutageAdmissionTest.leavesPermitsForOtherGroupsBesideTheReadsOfASilentOne`.

**Cost.** One group can use 80% of `maxRequestCount` for reads, and 820 of the gateway's 1,024 reads.
