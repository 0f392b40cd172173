# Certificates of an expired key set

Admitted in the documents, and reproduced by a model-run tester of operations: three rotations invalidated an old certificate without
a word. [ops/7](bug-ops-7-expired-certificate-unverifiable.md) has the cause, the fix, the test and the cost, and [ops/22](bug-ops-22-rotation-false-receipt-gap.md) a regression of that fix.

**What remains.** The receipts must still be saved within retention. Without them, three retired keys could have signed the certificate, so
no verifier can accept it: with 2 faulty members they sign any receipt, and the pin is only the hash of a descendant. Whatever tells the two apart must
have been kept for each block, and the replicas have pruned it. The rotation now refuses unless the operator accepts that loss.
`ReceiptFileIT.verifiesACertificateOfAnExpiredKeySetWithoutSavedReceipts` is expected to fail.

**Closing the avoidable cases.** Nothing ran the save by default, and `--accept-receipt-gap` skipped it even where the replicas still had the receipts.
Now `install-host` enables an hourly timer on each ledger shard's host, with the shard's key. The operator's host was rejected, since its key should stay off the cluster and that host need not run.
The rotation always saves first, downloads a gap again if the replicas still have it, and refuses the option unless a gap remains.
Tests: `MembershipIT.refusesToAcceptAReceiptGapThatTheReplicasCanFill` and `RestoredReceiptsIT`.
