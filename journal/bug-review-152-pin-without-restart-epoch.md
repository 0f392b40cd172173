# A pin from before rules version 3 still invalidated a lost history

Seen once by a model-run fixer, and confirmed by a test. Build 834f8e4 restored a group and replaced a key. After the upgrade,
`certificate verify` still called the lost history's certificates `INVALID`, and a later `accept-restore` refused their file.

**Cause.** The fix of ops/2 put the restart epoch into new pins. An older pin has none, so its sequence applied to every epoch.

**Fix.** The pin's hash authenticates its receipt, which declares the restores. If a pin's sequence excludes a proof, both offline verifiers and
`accept-restore` look that receipt up in `D/receipts`, where `member rotate` saves it, and use its restart epoch. The replicas' rule is unchanged.

**Test.** `RestoredReceiptsIT.takesTheRestartEpochOfAnOlderPinFromItsSavedReceipt`, and `certificate.test.mjs`.

**Cost.** One scan of the receipts for each certificate that would have been refused. The refusal remains without the pinned receipt, and for an
older pin of the cut itself (ops/25), whose receipt declares no restore. `audit` still skips such a certificate with a warning.
`RestoredReceiptsIT.verifiesALostCertificateAfterAnOlderPinOfTheCut` and `verifiesALostCertificateAfterAnOlderPinWithoutItsReceipt` are expected to fail.
