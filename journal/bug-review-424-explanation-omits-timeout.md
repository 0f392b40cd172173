# An explanation called a distant group unreachable (review/424)

**Found by** a model-run tester of the client, with a round trip above 1.5 s.

**Cause.** The explanation waits 1.5 s for each replica's status, and reported missing answers as a quorum that the client cannot reach.

**Fix.** The sentence states that timeout. It still cannot tell a distant group from one that is down.

**Test.** `ExplanationTest.isUnknownWithoutAQuorum`.

**Cost.** None.
