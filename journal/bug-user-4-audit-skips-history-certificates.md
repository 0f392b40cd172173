# `audit --history` missed a fork

Found by a model-run tester of the user documents. A history with one certificate from before a rollback of all disks and one from
after it gave "No conflict".

**Cause.** `Auditor` kept only the last proof of each source, and silently skipped a proof at or above a replica's head.

**Fix.** `ChainComparison` keeps every distinct receipt and compares it with every replica. If no replica serves a proof's block
within 5 s, and no restore or pruning explains that, `audit` exits with 1. It learns the membership changes before it reads
certificates.

**Test.** `AuditIT.comparesEveryCertificateOfOneSourceWithTheChain` and `failsIfTheGroupIsBelowACertificate`.

**Cost.** `audit --history` reads the history's blocks from each of the 7 replicas, and holds one proof for each block.
