# A retired key can complete the certificate of a dropped block

Found by a model-run review of the documents. docs/membership.md both denied and admitted it. Two honest replicas could sign a block
that the group then dropped. With 2 faulty members and one stolen, retired key, that made 5 signatures below the pin.

**Cause.** A commit vote needed only the voter's own certificate, and until 3 keys of a set are retired, any 5 of its signatures count below the pin.

**Fix.** A commit vote now [waits for 5 confirmations](bug-limit-2-rollback-and-later-liar.md). Three of those are honest, and any 5 reports include
one of them, so a dropped block has no honest commit vote. Two liars and two retired keys are 4 signatures, and the third retirement expires the set.
Both offline verifiers also reject a block if the saved receipts lead from another one with its sequence to a pin.

**Test.** `ForgottenSignatureTests.castsNoHonestCommitVoteForDroppedBlock` finds 2 honest votes without the wait. `key_change.pml` now has two epochs in its
first key set: it violates agreement without the wait, and has no violation in 7,980,096 states with it. `ReceiptFileIT.rejectsADroppedBlockThatARetiredKeyHasSigned`
and `certificate.test.mjs` cover the receipts.

**What remains.** Honest votes for a dropped block still exist if an earlier release signed them, or if an honest replica is still in the old epoch when the keys are stolen.
Two liars and two retired keys are then a quorum with it. It cannot refuse: it sees the same messages as in a run in which no key was replaced and its
2 other peers are down, and there it must vote. A verifier without receipts cannot refuse either. The forged certificate and a genuine one with the same
signers, epoch and sequence differ only in whether their receipt is an ancestor of the pinned hash. `rejectsADroppedBlockWithoutSavedReceipts` is expected to fail.

**The model's assumption**, judged by a model-run reviewer who did not write it. `key_change.pml` says that no honest replica remains in an epoch until a key of it is stolen.
The model of `834f8e4` had the same restriction, since it cast all of an epoch's votes before any theft, but gave a wrong reason: only 3 honest replicas need to report in a leader change.
So no case was lost. The variant `LAGGING_REPLICA` now checks the excluded one, and must find its counterexample: two stolen keys and one late vote certify a dropped block.
With the same replica silent for good, it has no violation in 2,122,572 states.

| considered, not built | why not |
| --- | --- |
| Require the chain from the first retirement on. | Most stored certificates would stop verifying for anyone who holds only the cluster file. |
| List each epoch's last sequence in the pin. | It covers only the votes of earlier releases, and needs the same receipts, before an urgent eviction. Existing pins lack it. |
| Retire a second key only once all 6 peers know the first change. | One replica that is down would block the eviction of a liar. |

**Cost.** That of the confirmations. Verifying a certificate of a replaced key set reads the receipts file.
