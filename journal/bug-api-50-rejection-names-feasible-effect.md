# A rejection named an effect that was feasible on every version

Found by a model-run tester who checked a record of clients' requests: 1 of 1,343 named failures. An account had 66, a certified
but unsettled credit of 70, and a later debit of 59. A branch with a debit of 32 there, and one on an empty account, was rightly
rejected, but for the first debit.

**Cause.** The fix of record/7 named the first failure on the committed state, once any effect was certain to fail. That state
lacks a reserved credit, so it need not be any version of the account.

**Fix.** The failure stays on the resource that fails under every outcome of the reservations. Within that resource it is still the
first effect that fails on the committed state. The exact effect depends on the reservations' outcomes, and waiting for them would
make a certain rejection depend on other groups.

**Test.** `AdmissionTest.namesNoResourceWhoseFailureAReservationCanPrevent`.

**Cost.** None.
