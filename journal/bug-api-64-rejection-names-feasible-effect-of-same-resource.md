# A stale version was reported as a lack of funds

Found by a model-run tester of the API. A branch had a debit that a certified but unsettled credit covered, and then a stale
`expect_version` on that account. Its rejection named the debit.

The cause, the fix and the cost are those of [api/50](bug-api-50-rejection-names-feasible-effect.md), whose first fix left this case.

**Test.** `AdmissionTest.namesAStaleVersionAfterADebitThatAReservedCreditCovers`.
