# Short checkpoint intervals expired every snapshot offer

A lead of a model-run tester. A model-run fixer showed it on simulated time, with a checkpoint every 10 ms and a delay of 200 ms.
On processes over loopback, with `checkpoint_interval_ms` 1 but only about 10 blocks a second, a replica caught up in 3 of 3 restarts.

**Cause.** A source pinned only one of its last `snapshot_retained_checkpoints`. If it replaced all of them between its offer and the manifest request, the download stalled, and so did every restart of it.

**Fix.** A source keeps an offered checkpoint, and the blocks after it, for 5 s.

**Tests.** `SlowLinkTest.pinsAnOfferedCheckpointThatIsNoLongerRecent` failed before. `releasesAnOfferedCheckpointThatNobodyPins` checks the bound.

**Cost.** A peer that requests offers can make a source keep its views and its log 5 s longer.
