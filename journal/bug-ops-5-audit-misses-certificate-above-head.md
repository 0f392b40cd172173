# `audit` passed a certificate above the head

Found by a model-run tester of operations. After a rollback of all disks, `audit --certificate` said "No conflict" for a certified
block that the group no longer had.

**Cause.** `Auditor` skipped a proof at or above a replica's head, without a warning.

**Fix.** As in [the fix of `audit --history`](bug-user-4-audit-skips-history-certificates.md): a proof whose block no replica
serves within 5 s fails the audit, and the error names its sequence and the head. Two receipts for different sequences are no
evidence, so the alarm follows only with both certificates, or once the group reaches that sequence.

**Test.** `AuditIT.failsIfTheGroupIsBelowACertificate`.

**Cost.** `audit` also fails if it holds a proof of a group that is down.
