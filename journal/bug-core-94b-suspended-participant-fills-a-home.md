# A suspended participant filled the disks of a healthy home

Found by a model's reading of [core/94](bug-core-94-resolves-fill-home-disks.md), and shown only in the simulator: an idle home stored 67 blocks in 10 s.

**Cause.** A suspended group refuses a verdict that commits its reserved part, and ignores votes. Its replicas therefore repeated `Resolve` every 250 ms until the resumption, and the other group ordered each batch.

**Fix.** After 64 rounds (16 s) of a suspension, a replica asks only in the rounds whose number is a power of 2. It does not stop entirely, because a suspended group still applies releases.
The import does not wait for these requests: it settles the reservations itself.

**Test.** `ResolverScenarioTest.backsOffTheResolvesOfASuspendedParticipant` failed before. `releasesALosingReservationOfASuspendedParticipant` passes before and after.

**Cost.** A release that becomes available after a suspension of duration t can take another t, or until the resumption. The home stores up to 7 more blocks each time that t doubles, and after a restart or a new epoch.
