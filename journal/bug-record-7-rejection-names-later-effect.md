# A rejection named the wrong effect (record/7)

**Found by** a model-run tester who checked a record of clients' requests.

**Symptom.** With a balance of 62 and a reserved credit of 20, a debit of 78 followed by a credit was rejected for the
credit.

**Cause.** Admission reported the first effect that fails under the best outcome of the reservations. That can be a
later effect, which no committed version reaches.

**Fix.** Under rules version 3 that check only chooses between `INFEASIBLE` and `BLOCKED`. The result names the debit,
with [a reason that says that the reservation decides](bug-api-50-rejection-names-feasible-effect.md) which of the two fails.

**Test.** `AdmissionTest.namesTheFirstEffectThatFailsOnTheCommittedState`, under both rules versions.

**Cost.** None.
