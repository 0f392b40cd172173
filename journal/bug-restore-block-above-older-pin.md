# The acceptance took a forged block above an older pin for a lost one

**How it showed.** Found by reading the code. A key was replaced before release 0.2.0, and a later restore had its cut exactly at that pin.
`accept-restore` then imported a certificate that stolen retired keys had signed above the pin, although `certificate verify` said `UNDECIDED`.

**Cause.** `OlderPins` trusted every block above such a pin once the suspended group declared the restore. It had to read the record of a restore that build 834f8e4 had left suspended, and whose first block had recorded the pin.

**Fix.** A file's certificate is now `UNDECIDED`, so the acceptance refuses it. The exception applies only to the external service's record, and only if the first block after the restore point has no `kept_epoch`.
One rules version added that field and the pin's restart epoch, so a block that has it cannot have recorded an older pin. The group's head would not do, because the operator's signature clears the field.

**Test.** `OlderPinsIT.acceptsNoSavedCertificateAboveAPinAtTheCutOfASuspendedGroup` and `acceptsNoRecordAboveAPinAtTheCutOfARestoreUnderLaterRules`.

**Limit.** For a restore that a release before 0.2.0 has started, the acceptance trusts the external service here, as it does for a record of release 0.1.0.
