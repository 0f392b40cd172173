# ops/4: the ninth restore made an honest group look forked

Found by a model-run tester of the operator's tools. After 9 restores, `audit` with a certificate that the first had
imported raised a fork alarm, which disabled the group.

**Cause.** A receipt declares only the last 8 restores. The first block after a cut is unsigned, so the evidence judged it
by the page's signed receipt, which no longer declared that restore.

**First fix.** A receipt with 8 restores excused every conflict with an older epoch. That hid real forks.

**Fix.** An unsigned receipt is judged by its first signed descendant, also among the evidence's ancestors. A receipt always
declares the restore that began its own history, so conflicts of receipts need no other excuse, and `audit` compares old
certificates with the chain again. Two outcomes can be any number of restores apart. The operator's signature of the oldest
declared restore covers the hash of its last kept receipt, which declares the 8 before it. Evidence carries those receipts,
and `audit` fetches them. A signed summary of the dropped restores was rejected: it cannot separate the kept blocks
between two dropped cuts from the lost ones.

**Tests.** `RestoreEvidenceTest.decidesAConflictWithTheReceiptsThatDeclareOmittedRestores`, and
`AuditIT.comparesCertificatesFromBeforeTheOldestDeclaredRestore` with 17 restores.

**Cost.** A new field of `Evidence`. A client cannot decide such a pair of outcomes by itself. `audit` exits with 1 if it is
offline, or if that receipt is pruned.
