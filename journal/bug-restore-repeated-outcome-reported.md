# The report listed kept outcomes as lost

**How it showed.** `promise_check.py run --scenario restore` failed `P2 restore_report`.

**Cause.** A retry or an abort of a decided decision repeats its outcome in a new block. The report listed every outcome in a lost block of the record.
For files it compared the outcome's own sequence, which is wrong for one that an earlier restore has imported, and for a voted one, which names the block of the home's vote.

**Fix.** Both use `CertifiedChain.isOutcomeLost`. An outcome is lost if the backup still reserves its attempt, or if it is from above the restore point and not from before the backup's history.

**Test.** The three `reports` tests of `RecordedResultsTest`.
