# ops/2: a key rotation after a restore invalidated imported certificates

Found by a model-run tester of the operator's tools. After a restore and one `member rotate`, the certificates of
imported commits were `INVALID`, a later `accept-restore` failed on them, and a consumer with a saved proof stopped with
`HISTORY_MISMATCH`.

**Cause.** A replaced key set counts only below its pin's sequence. The import is compact, so the lost history under the
same keys had higher sequences than the pin. And once 3 of the keys were retired, a certificate needed a chain of
receipts to a pin, which no lost block has.

**Fix.** Under rules version 3 the pin also names its receipt's restart epoch, and both verifiers apply the sequence
limit only from that epoch on. `accept-restore` reports a certificate that does not verify like an unreachable holder,
and reads the rest of the file. It also records the hash of each lost receipt that it verifies. A replacement names the
digest of that list, and both verifiers accept a listed receipt of an expired key set. The digest is in the membership
log because a separate signature could be forged with a retired key of the operator. One hash for the lost head would
not do, since certificates beyond the external service's record have no chain.

**Test.** `RestoredReceiptsIT.acceptsALostCertificateAboveThePinOfALaterHistory` and
`verifiesALostCertificateAfterThreeOfItsKeysAreRetired`, `LostReceiptRecordTest`,
`ReplacementChecksIT.namesTheRecordedLostReceiptsInTheReplacement`, and `certificate.test.mjs`.

**Cost.** A new field in the pin and one in the replacement, which other verifiers must read, and 65 bytes for each lost
block and each run of `audit` or `accept-restore`. A certificate that no holder has shown to the operator still expires: nothing
distinguishes it from one that 3 retired keys and 2 faulty members have signed.
