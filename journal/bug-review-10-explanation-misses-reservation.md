# An explanation missed a reserved decision (review/10)

**Found by** a model-run reviewer of the suggested fixes, by reading.

**Symptom.** A replica's status lists its 10 oldest reservations. For a decision behind those, `explainDecision` said
"Nothing is recorded".

**Cause.** `Explainer` took a truncated list for a complete one.

**Fix.** If 3 replicas of a group have more reservations than they list, the explanation says that the decision has no
outcome yet, and may be among them.

**Test.** `ResolverScenarioTest.reportsThatAnUnlistedDecisionMayBeReserved`.

**Cost.** None.
