# A third rotation silently invalidated old certificates

Found by a model-run tester of operations. Receipts that nobody had saved were pruned. Three rotations then exited with 0, and an
old certificate was `INVALID` for good.

**Cause.** `member rotate` saved the receipts only after it had signed the change, so it could not stop at a gap.

**Fix.** Before a replacement that expires a key set, it checks that the saved receipts link that set's blocks to its pin, and
saves them if they do not. With a gap it refuses, and the certificates stay valid. A compromised key must still be replaceable, so
`--accept-receipt-gap` overrides that.

**Test.** `ReplacementChecksIT.refusesToExpireAKeySetWhoseFirstReceiptIsNotSaved`.

**Cost.** Such a rotation reads the receipts file. An operator who saved no receipts within retention must choose between the old
certificates and the third key.
