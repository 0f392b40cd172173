# ops/2: a key rotation after a restore invalidated imported certificates

Found by a model-run tester of the operator's tools. After a restore and one `member rotate`, the certificates of
imported commits were `INVALID`, a later `accept-restore` failed on them, and a consumer with a saved proof stopped with
`HISTORY_MISMATCH`.

**Cause.** A replaced key set counts only below its pin's sequence. The import is compact, so the lost history under the
same keys had higher sequences than the pin.

**Fix.** Under rules version 3 the pin also names its receipt's restart epoch, and both verifiers apply the sequence
limit only from that epoch on. `accept-restore` reports a certificate that does not verify like an unreachable holder,
and reads the rest of the file.

**Test.** `RestoredReceiptsIT.acceptsALostCertificateAboveThePinOfALaterHistory`.

**Cost.** A new field in the pin, which other verifiers must read. Earlier pins lack it. No chain leads from a lost
block to a pin, so its certificate stops verifying once 3 of its keys are retired; a lookup of the outcome returns a new
one.
