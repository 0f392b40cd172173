# `save-receipts` skipped healthy groups, and `audit` blamed replicas for a missing grant

Both were found by model-run reviewers.

1. `certificate save-receipts` ended at the first group that failed. While one group was down or its file unreadable, the later groups
   could prune receipts that were never saved. It now reports each failure, saves the other groups, and exits with 1.
2. `audit --certificate` as a coordinator without a grant named the grant in a warning, but its error said that no replica serves the blocks.
   One faulty replica could also cause that warning. After 3 refusals the error now names the grant, and no replica is blamed.

**Test.** `RestoreIT.saveReceiptsAfterAFailingGroup` and `AuditIT.namesAMissingGrantThatPreventsAComparison`. Two paths that were correct gained
tests: `RestoreIT.recordLostCertificateAfterResumption` and `ReceiptFileIT.reportsAGapOnlyIfAnUnsavedBlockIsPruned`.

**Cost.** Each group that does not answer takes its own timeout of one minute.
