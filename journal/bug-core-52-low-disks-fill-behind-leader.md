# With unequal disks, a group never answered `DISK_FULL`

Found by a model-run tester of the core. With small volumes on 3 or 6 of 7 replicas, commits went on through the whole reserve, until
those replicas exited and the group had no quorum.

**Cause.** A replica refused new work only for its own disk, and only at admission. The leadership moved to a replica with space, and
followers store whatever it orders. So the group's limit was its largest disk.

**Fix.** A nearly full replica sends its peers a `DiskReport` twice a second. A replica refuses clients' new work once a peer reports, and
those that report or are disconnected are 3. The coordinators' shares of the reserve begin in the same way. Two liars cannot cause either.
The leader still accepts what a follower forwards, so a differing view deposes nobody.

**Tests.** `DiskReserveScenarioTest.refusesCommitsUnlessFiveReplicasHaveSpace` and `keepsTheReserveOfThreeFollowersFromLookups`.

**Cost.** One new frame, which healthy groups never send. A group with one nearly full replica and 2 stopped ones refuses commits, although
it has a quorum. One or two small disks can still fill, which the group tolerates.
