# A confirmed repair revived a cancelled booking

**How it showed.** A restore left a booking's only part missing. Its compensation aborted the repair and answered `NOTHING_TO_REVERSE`. A second restore lost that abort, and `group repair --confirm` committed the booking again.

**Cause.** The abort was the only trace of the compensation, and its caller got no certificate.

**Fix.** A compensation that has aborted a repair, and might have no effect, adds an `ExpectVersion` on an unused resource of its home. It thus commits, and the existing check for a compensated original applies.
The home accepts such a part although its own part of the original is missing. Like any decision, the compensation is lost if its home is restored and no source has its outcome.

**Test.** `RepairTest.repairsNoCompensatedPartAfterARestoreHasLostTheAbort` and `SecondRestoreIT.commitsTheCompensationOfAMissingPart`.
