# A catch-up stayed with one slow source

Found by a model-run tester of catch-up. A replica began to fetch 34 MB at 4 Mbit/s. Then its own link recovered, and its source's link was limited to 2.5 Mbit/s.
It asked none of the 3 fast sources. The group needed the replica, and committed after 88 s. No answer was wrong.

**Cause.** A source that answered within the timeout stayed preferred over every source with a failure, and only a new request could clear that failure.
Tests written for the fix showed that a liar could hold a replica in the same way, with one valid block in each page, with or without a raised timeout.
It could also look fast by repeating blocks that the replica had. And if only liars still had the blocks, no snapshot was requested, and each commit would have cancelled one.

**Fix.** After each second of waiting, the next request is a probe: it goes to another source, and is waited for like any other, so it adds no duplicate.
A source gets no probe for 8 times its last wait. Speed counts only new blocks. Three probes that are answered as discarded start a snapshot, and commits end that request
only when they reach its checkpoint, or when it has found none in 3 s.

**Other transfers.** Snapshots and history ask all sources in parallel; their timeout is [a separate bug](bug-core-70-snapshot-chunks-time-out.md). A consumer's deadline is for reaching the proven head, not for one page. Neither changed.

**Tests.** `FaultySourceTests` (5 cases, each times out without the fix), `SnapshotTransferTest.finishesWhileSingleBlocksBelowItsCheckpointCommit`,
`CatchUpScenarioTest.installsChangesWhileASlowSourceSuppliesEarlierBlocks`, which compares the stored rows after commits during a download,
and `StreamConsumerTest.leavesSourcesThatSendOneProvenBlockJustBeforeEachTimeout`, which passed before too.
`LimitedBandwidthTests.replacesASlowSourceAfterTheOwnLinkRecovers` waited for 3 successive requests to one source, which a slow link no longer produces. It now waits for 4 requests without a duplicate,
keeps its limit of 35 s, and still takes 98 s without the fix. In the tester's script the group commits after 2 s. The script of [the flood](bug-core-31-catch-up-floods-limited-link.md) commits after 35 s with 42 MB received, against 36 s and 43 MB.

**Cost.** A probe of a slow or faulty source can wait for one timeout. If 3 peers have discarded the blocks and another has not, a catch-up of over a second also downloads a snapshot.
From the code, a liar's prompt small pages still halve a raised timeout, so it can make a slow link fetch some pages from every source.
