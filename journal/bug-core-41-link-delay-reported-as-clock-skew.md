# A slow link was reported as a wrong clock

Found by a model-run tester of agreement. With 3 s of delay on one replica's links, `cluster status` blamed its clock, although all replicas shared one.

**Cause.** The time in a peer's status was compared with the time of its arrival, without the time in transit.

**Fix.** The clock is named only if the offset exceeds the tolerance by more than the round trip that the same status measures. Otherwise the cause names the late messages and the links.
The replica is not ready in either case, because it receives blocks too late to vote.

**Test.** `StallCauseTests.distinguishesSlowLinksFromASkewedClock`.

**Cost.** A clock that is ahead by less than the tolerance plus one round trip is reported as late messages.
