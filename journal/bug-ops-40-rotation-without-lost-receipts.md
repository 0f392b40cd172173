# ops/40: rotations expired imported certificates in a directory without the record of lost receipts

Found by a model-run tester of the operator's tools. `accept-restore` ran in a copy of the operator's directory, or under 834f8e4.
Three rotations then exited with 0, and the imported certificates were `INVALID` for good.

**Cause.** `member rotate` took an absent record for an empty one.

**Fix.** An acceptance, and a repetition with a certificate that the restore has lost, end their part of the record with a line that names the restart epoch. `member rotate` refuses
to expire a key set whose pin declares a restore during that set, unless the record has the line or `--accept-receipt-gap` is given.

The tester also suspected three faults nearby, which are fixed with it:

- A certificate of a kept block whose proof ends in a lost block was not recorded, and no chain leads from that block to a pin.
- Two commands that appended to the record at once split each other's lines. Each line is now one write.
- If only the final save of the receipts failed, the operator would repeat `member rotate` and replace the key again. The error now names `save-receipts`.

A later model-run tester suspected that a repetition with only invalid certificates wrote the line too, and so ended the refusal.
It did; `LostReceiptRecordTest.marksARestoreAsRecordedOnlyAfterAValidCertificate` shows that it no longer does.
Any valid certificate, even of a kept block or of another group, still marked every restore that the head declared, and no older one. A certificate now marks only
the restore that lost it. Both commands also take restores from the membership log and the saved receipts, so one before the last 8 is required, and can be marked.

**Test.** `ReplacementChecksIT.refusesToExpireAKeySetWhoseLostReceiptsAreNotRecorded` and `advisesAgainstARepetitionIfOnlyTheSaveOfTheReceiptsFails`;
`RestoredReceiptsIT.recordsAKeptReceiptWhoseProofEndsInALostOne`, `keepsTheLinesOfSimultaneousCommandsWhole` and `needsTheRecordOfARestoreThatThePinnedReceiptNoLongerDeclares`; `LostReceiptRecordTest`.

**Cost.** One more refusal, and one write for each lost block. Nothing shows whether a repetition was given every certificate.
A restore that was accepted elsewhere, and has lost no saved certificate, needs `--accept-receipt-gap`.
