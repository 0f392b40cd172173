# Claims spread an outage to unrelated decisions (engine/3)

**Found by** a model-run tester of the engine.

**Symptom.** One decision waited for a reservation of a group without a quorum. Three others, none of which shared a
resource with that reservation, timed out behind a chain of claims.

**Cause.** A blocked decision claims its whole part and renews the claim with each retry, whatever it waits for. Those
that it blocks claim theirs in turn.

**Fix.** Under rules version 3, a decision that a reservation of 10 s or more blocks leaves no claim, and its vote or
release is marked. The client presents the marked result as its age proof, and every group then drops the claim. A bound
of the timestamp window was rejected: plain overload exceeds that, and is when claims prevent starvation.

**Test.** `ResolverScenarioTest.stopsTheClaimsOfAWaitingDecisionInAllItsGroups` for both certificate formats, and
`AdmissionTest.keepsTheClaimOfADecisionThatNoReservationInDoubtBlocks`.

**Cost.** Unrelated decisions can still wait for the first 10 s of an outage and one claim lifetime. After that, younger
decisions can overtake the waiting one. `Vote` and `Release` have a new field.

**A later failure of the script.** It failed once on a loaded machine, and that output was not available. Its last commit waits about
6 s of its 10 s timeout for the claims to end, so a further delay of 4 s gives 504 `UNKNOWN`. Pausing 3 replicas, or the gateway, for 5.5 s
at that point produced this result. Each branch had an external command in those two runs. Retries through two gateways returned one
commit timestamp, and the history and the external service's record had each committed command once, and no other.
