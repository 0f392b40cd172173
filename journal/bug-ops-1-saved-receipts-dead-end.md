# ops/1: receipts that were saved before a restore linked no kept certificate

Found by a model-run tester of the operator's tools. Receipts were saved, the group was restored, and 3 keys were
replaced. A certificate from before the backup was then `INVALID`.

**Cause.** The file had the lost history and then the new one. The search followed the first child of the last kept
receipt, and ended in the lost history. In the other case, `save-receipts` truncated the lost history, and with it a pin
that the local cluster file did not have yet.

**Fix.** The file is never truncated, and both verifiers follow every child. A first pass finds the parents that do not
directly precede a child, so the search keeps only those and its current ends in memory. Existing files need no repair.
The test showed a third case: if the import did not cover the saved position, the subscription skipped the first new
blocks. `save-receipts` now starts at the cut. A file that already has such a gap keeps it.

**Test.** `RestoredReceiptsIT.linksAKeptReceiptToAPinInEitherHistory`, and "follows the saved receipts past a lost
history" in `certificate.test.mjs`.

**Cost.** A second pass over the file.
