# One faulty replica could hide its group's new addresses

**How it showed.** Found by reading `ChangePoller`. A client is off while most of a group moves, and the only member of that group that it still reaches passes on no change.
The client never reaches a quorum, although other members that it knows have the addresses.

**Cause.** After its start, a client polled for changes only while it had no connection at all.

**Fix.** It also polls while any of its connections fails.

**Test.** `ChangeExchangeTest.clientFindsAMovedReplicaAlthoughItsOnlyConnectionCarriesNoChange`.
