# Snapshot chunks timed out on a slow link

Found by a model-run tester of catch-up fixes. Behind a link of 1 Mbit/s, a replica finished neither a snapshot nor its history. No answer was wrong.

**Cause.** After a fixed 2 s, a chunk in transit was requested again, so copies filled the link, and the download restarted as stalled.
In a group that kept committing, the peers' pins also expired, because they required 1 MB/s.

**Fix.** A request stays open until its reply arrives, or the reply to a later probe shows that it is lost. A source with a late request gets no other.
The timeout for asking a second source follows the third highest latency. A download waits up to 60 s for a chunk in transit, unless 3 sources have lost requests.
A pin requires 0.5 Mbit/s for its first 128 MiB.

**Failed attempt.** A first version kept the 2 s while only 2 sources were busy, and let one lost request end the wait. It failed 2 of the tests and the runs on processes.

**Test.** `SlowLinkTest`: 15 cases, each seen failing without its part of the fix. On processes, with a proxy that limits the inbound link, and 11.3 MB to fetch:

| case | before | after |
| --- | --- | --- |
| changes, 1 Mbit/s, 6 peers, 2 commits a second | restarted, and unfinished after 232 s (first version) | installed in 109 s, 13.7 MB received |
| changes, 4 Mbit/s, 4 peers | installed in 67 s, 33.5 MB received | installed in 25 s, 12.5 MB received |
| changes, 1 Mbit/s, 4 peers | 4 restarts, and unfinished after 232 s | no restart; installed in 224 s in one run, and 90% after 232 s in another |
| history, 1 Mbit/s, 4 peers | unfinished after 232 s | complete in 118 s |

**Without a quorum.** In the third case the 4 peers have no quorum, and change epochs. In a build that logged each snapshot message, those were 11.3 of the 28.8 MB received, with 3 duplicate chunks.
The other 17.5 MB were not identified then; see the remainders below.

**Cost.** Two snapshot messages in wire version 3. A liar can delay a chunk by up to 30 s on a slow link, delay the restart of a stalled download to 60 s, and hold a pin for up to 34 minutes longer.

**Regression.** A probe with an unknown `content` stopped its recipient. `ReplicaInputTest` and `GeneratedFrameTest` found that, and such a probe is now ignored.

## Remainders

A model-run fixer examined four. The script of the runs on processes is lost, so these figures are from simulated groups.

**Agreement filled the link.** In a group without a quorum, a recovering replica received 28.5 kB/s with signatures of half the real size. Three quarters were epoch confirmations,
which each peer repeats every 2 ticks, with a commit proof and an epoch proof. From the fifth repeat on they omit those, which each status still carries. No timer changed.
`LimitedBandwidthTests.leavesTheLinkOfARecoveringReplicaFreeWhileTheGroupHasNoQuorum` requires less than 12.5 kB/s, and failed before. A peer that loses the first 5 messages may learn the epoch up to 1 s later.

**A crashed source held a download for 60 s.** Its open request counted as a chunk in transit, since no probe reply closed it. A closed connection now counts as a loss, and a disconnected source gets no request.
`SnapshotTransferTest.restartsPromptlyAfterOneSourceHasCrashedAndTwoHaveLostTheirPins` failed before.

**Old probes caused a snapshot.** `BlockFetcher` counted a probe that was answered as discarded until that source was asked again, also in a later catch-up. It now counts only while the replica lacks blocks that the source had then.
`FaultySourceTests.requestsNoSnapshotForTheDiscardedBlocksOfAnEarlierCatchUp` failed before.

**Large snapshots lost their pins.** Above about 290 MB, a recipient at 1 Mbit/s fell below the minimum rate, which keeps a liar from filling its peers' disks. A source cannot tell a slow link from a liar, so it now bounds what the pin costs.
The minimum stays at 0.5 Mbit/s while the source has `min_free_disk_bytes` more than half its initial free space, and the pin holds at most 100,000 blocks. Otherwise the earlier deadline applies, also to the catch-up.
`SlowLinkTest.keepsAPinFor512MiBAt1Mbit` failed before. A simulated download of 367 MB at 1 Mbit/s, run once each way, finished only with the fix. No process was run, since the old deadline is over 36 minutes away.
The cost is that a liar can hold up to half of a source's free space for longer.

**Large snapshots of a busy group.** The log's index has an entry on the heap for each retained block, an estimated 260 bytes, so free disk space alone is no sound bound.
A transfer that outlasted both the earlier deadline and 100,000 blocks lost its pins: for 512 MiB at 1 Mbit/s, from 24 blocks a second. The first guess was that the index must move to the disk.
But the recipient does not need those blocks, since it can fetch the changes after its checkpoint. Such a pin now releases its blocks and keeps its view.
`SlowLinkTest.keepsAPinFor512MiBAt1MbitInABusyGroup` now asks for the view, and `holdsAtMost100000BlocksForAnExtendedPin` keeps the bound.

**Open: sources without space.** A view keeps pruned and overwritten rows on the disk, so a source that is short of space must end it, or a liar could fill that disk. `keepsAPinFor512MiBAt1MbitWithoutAmpleSpace` and `keepsAPinFor512MiBAt1MbitInABusyGroupWithoutAmpleSpace` are expected to fail.
A download that continued at a newer checkpoint, and then fetched the changes since its first, would need no long pin. It was not built: its rows would be of mixed ages until then.
