# A rejection named an effect that was feasible on every version

Found by a model-run tester who checked a record of clients' requests: 1 of 1,343 named failures. An account had 66, a certified
but unsettled credit of 70, and a later debit of 59. A branch with a debit of 32 there, and one on an empty account, was rightly
rejected, but for the first debit.

**Cause.** The fix of record/7 named the first failure on the committed state, once any effect was certain to fail. That state
lacks a reserved credit, so it need not be any version of the account.

**First fix.** The failure stayed on the resource that fails under every outcome of the reservations. Within that resource it was still the
first effect that fails on the committed state, so debits of 32 and 500 on that account were rejected for the first.

**Fix.** Under rules version 3 the result names the effect that fails under every outcome, if it also fails without the effects before it, or if
none of those is found to fail. Otherwise no index is right for all outcomes: with 7 and a reserved credit of 70, either of two debits of 50 can be the cause, and the
participant cannot tell whether the home has committed the credit. The result then names the earlier effect with the new reason `DEPENDS_ON_RESERVATIONS`.
Waiting for the reservation would make a certain rejection depend on another group.

**Tests.** `AdmissionTest.namesNoResourceWhoseFailureAReservationCanPrevent`, `namesALedgerLineAsFailedOnlyIfItFailsUnderEveryOutcome` and
`namesNoLeaseAsOverlappingWhoseRivalHasAReservedRelease`.

**Cost.** `FailureReason` has one more value. Two lease effects on one resource can get it although the later one fails by itself.
