# Lengthened proofs could fill the fork detector

Found by a model in a review of the memory limits.

**Cause.** The detector kept 128 proofs for each group, and anyone can lengthen a proof to 256 receipts with its ancestors. That allowed about 32,000 receipts for each group (computed), in a replica or a client.
After a restore, a certificate above 8 KiB could also replace a retained one.

**Fix.** A group's proofs with several receipts hold at most 768 receipts together (2,560 in a consumer). Past that, the oldest proofs keep only their signed receipts. An ancestor that two proofs share counts as the newer one's. The replacement checks the size.

**Test.** `EvidenceTest.retainsFewLengthenedProofsAndStillComparesTheirSignedReceipts`. `RestoreEvidenceTest.retainsNoCertificateAbove8KiBOfTheNewHistory` fails without the size check of the replacement.

**A first fix that failed.** It dropped the ancestors of the newest proof instead. A full detector then raised no alarm for a conflict with a block that it had just seen.
`EvidenceTest.detectsAConflictWithAnAncestorAfterManyLengthenedProofs` fails with that rule, and `keepsAnAncestorOfARecentProofWhenAnOlderProofOfItIsEvicted` fails if a shared ancestor stays with the older proof.

**Cost.** An eviction scans the group's 128 slots. A conflict with an ancestor of an evicted proof is left to `audit`.
