# What counts as evidence of a fork

## Problem

A false alarm stops a group for good, so 2 faulty members must not be able to cause one, and evidence must not accuse an honest replica.

## Decisions

**Every path goes through one verifier.** The detector builds evidence and then verifies it like a stranger's, although its inputs are
already verified. That costs 10 signature checks once, and a caller's mistake cannot raise an alarm.

**Double signers only for one sequence and epoch.** Any two quorums share 3 replicas, so it is tempting to name the intersection always. That is wrong:
an honest replica commit-votes for sequence s in epoch e, never sees the certificate, and correctly votes for another block at s after a leader change. Receipts of one epoch and
different sequences would probably also identify liars, but that rests on how a replica behaves beyond the fault model, so they name nobody.

**Parent hashes count.** A proof states the hash of its first receipt's parent. Two parties that never hold the same sequence, only adjacent ones, still find the conflict.

**Ancestors.** The first form of evidence was two proofs, and a proof has at most 256 receipts. A consumer that resumes on the other side of a fork, or an audit of a replica
that stopped long ago, can get its next proof further on than that. The first consumer stopped with an error and no evidence. Evidence now carries any number of earlier receipts, which the hash chain
authenticates; the tests cover gaps of 300 and 400 blocks.

**Heads are compared with every delivered block, not only with page ends.** A polled head rarely has the sequence at which a page ended. The consumer extends each page's proof
backward over the page's receipts, for one hash a block.
