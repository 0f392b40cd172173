# Lengthened proofs could fill the fork detector

Found by a model in a review of the memory limits.

**Cause.** The detector kept 128 proofs for each group, and anyone can lengthen a proof to 256 receipts with its ancestors. That allowed about 32,000 receipts for each group (computed), in a replica or a client.
After a restore, a certificate above 8 KiB could also replace a retained one.

**Fix.** A group's proofs with several receipts hold at most 768 receipts together (2,560 in a consumer). Past that, a proof is compared in full, and only its signed receipt is kept. The replacement checks the size.

**Test.** `EvidenceTest.retainsFewLengthenedProofsAndStillComparesTheirSignedReceipts`. `RestoreEvidenceTest.retainsNoCertificateAbove8KiBOfTheNewHistory` fails without the size check of the replacement.

**Cost.** Past the bound, a later conflict with one of a proof's ancestors is not seen.

**Open.** `EvidenceTest.detectsAConflictWithAnAncestorAfterManyLengthenedProofs` shows that, and is expected to fail. It passes with 2 proofs instead of 9.
