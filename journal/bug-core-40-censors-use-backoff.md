# Censoring leaders could use a long backoff after an outage

Found by a model-run tester of [the timeout backoff](bug-core-30-nonvoting-member-hides-slow-link.md), as its regression. After an outage in which every leader had timed out,
2 censoring leaders, one of which reported syncs of 5 s, could hold a decision for longer than P5's 60 s.

**Cause.** The cap on the backoff followed the slowest member's claims, so one liar could raise it to 56 s.

**Fix.** Only the sync and round trip that a quorum needs raise the cap freely. The slowest member raises it to 12 s at most, so 2 faulty leaders, each with a first block and a request, get 48 s.

**Test.** `TimeoutBackoffTests.boundsTheTimeoutAfterAnOutageDespiteClaimsOfSlowDisks`. In the tester's script the decision commits 6 s after the outage.

**Cost.** A disk that a nonvoting member hides is covered only while a block's 2 or 3 syncs fit in 12 s. In a model-run tester's simulations, syncs of 6 s kept a stable leader, those of 6.5 to 10 s gave commits of 12 to 36 s, and those of 13 s none.
