# Pages of snapshots exhausted a gateway's heap

**Found by** a model-run tester: 26 concurrent listings of 90,000 leases with 128-byte holders ended the gateway.

**Cause.** The gateway admits 32 pages of an assumed 10 MiB, but a page ended by its count of leases.

**Fix.** A page ends by bytes: 96 for a blocked window or a lease with a short holder, which keeps the documented counts, and otherwise 64 and twice the holder. A control character counts 6, as in JSON.

**The same kind elsewhere.** A shard limited its heap by the count of resources, at 2 KiB each, but 128 blocked windows take over 5 KiB. Each 16 of them now count as a resource.
History pages, answers of reads, stream pages, the request pool and the queues of launches already count bytes. A shard's 65,536 refusals are limited by count, which is up to about 160 MB for each group with the longest commands and reasons.

**Tests.** `LargeStateScenarioTest.LongCalendar.endsAPageWithinTenMebibytes`, `CopiedStateTest.countsBlockedWindowsAgainstTheHeap`.
