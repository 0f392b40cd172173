# A blocked debit kept no funds after a clock jump (record/4)

**Found by** a model-run tester who checked a record of clients' requests.

**Symptom.** After a jump of an hour had ended, a younger debit overtook a blocked one, which was then rejected.

**Cause.** A claim's grace of 20 ms, its delay of credits and its age's lifetime of 30 s were measured on the hybrid
clock, which nearly stands still while it is ahead of block time. So funds were never kept, credits could be held back
indefinitely, and an age never lapsed.

**Fix.** Under rules version 3 a claim stores the group clock of its first block, and its wait is the longer of the two
measures. It also remembers an age that has lapsed, because a retry keeps presenting the old proof. An older row has 0
there, and follows the old rule until its next retry.

**Test.** `AdmissionTest.keepsFundsForABlockedDebitAfterAPastClockJump` and `endsAnAgeOnTimeAfterAPastClockJump`.

**Cost.** Two fields in a claim's row.
