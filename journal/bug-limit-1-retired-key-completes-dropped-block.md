# A retired key can complete the certificate of a dropped block

Found by a model-run review of the documents. docs/membership.md both denied and admitted it. Two honest replicas can sign a block
that the group then drops. With 2 faulty members and one stolen, retired key, that makes 5 signatures below the pin.

**Cause.** Until 3 keys of a set are retired, any 5 of its signatures count below the pin.

**Fix.** Partly fixed. Both offline verifiers now reject a block if the saved receipts lead from another one with its sequence to
a pin, and `member rotate` saves those receipts. Without receipts no fix is possible: the forged certificate and a genuine one
with the same signers differ only in whether their receipt is an ancestor of the pin. Requiring that chain from the first rotation
on would invalidate most stored certificates for anyone who holds only the cluster file. So for running members, and for verifiers
without receipts, a stolen key counts as a faulty member in the epochs in which it signed.

**Test.** `ReceiptFileIT.rejectsADroppedBlockThatARetiredKeyHasSigned`, and `certificate.test.mjs`.
`rejectsADroppedBlockWithoutSavedReceipts` is expected to fail.

**Cost.** Verifying a certificate of a replaced key set reads the receipts file.
