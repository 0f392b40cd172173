# A booking was forgotten while it still held its berth

Found by a model-run tester. A berth was booked 30 days ahead. After the retention, the lease and the charge remained, but a lookup said `UNDECIDED`,
a compensation `NOT_COMMITTED`, and an abort got a certified `ABORTED`.

**Cause.** Decisions were pruned by their date alone. An implicit date then named a new decision, and no answer said how far back it had looked.

**Fix.** A commit is [retained by its last lease](retention-by-lease.md). Outcomes have `retained_until`, and empty answers `covered_dates`.

**Tests.** `LeaseRetentionTest`, `LeaseRetentionIT`, the simulator's `RetentionPhase`, and `P2 retained_outcomes` in tools/promise-check.
