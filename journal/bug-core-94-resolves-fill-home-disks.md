# One group's outage filled the disks of a healthy home

Found by a model-run tester of the core. With 256 format 2 attempts in doubt and no client, the home's replicas used 150 MiB and exited within 257 s.
A participant with 4 replicas and open reservations had the same effect.

**Cause.** Each replica of a participant repeats `Resolve` for its reservations every 250 ms. The home ordered and stored every batch, also on nearly full disks,
although it had no verdict to give or the participant could not order it.

**Fix.** A group refuses a replica's batch that has only premature `Resolve` requests: it is suspended, or awaits a vote as the attempt's home. The leader still accepts
what a follower forwards. Watermark requests go in a batch of their own. A replica asks nothing while it has uncommitted requests and reports that it cannot commit.

**Test.** `ResolverScenarioTest.ordersNoResolveInAHomeThatAwaitsAVote` and `ordersNoResolveOfAParticipantWithoutAQuorum`. `ordersNoResolveInASuspendedHome` (66 blocks in 10 s) and `PrematureResolveTest` fail without the check of the suspension.
In both of the tester's scripts, the home's free space stays constant.

**Cost.** One more batch when a watermark is due beside a `Resolve`. A batch in which one attempt can be resolved is still ordered whole.
