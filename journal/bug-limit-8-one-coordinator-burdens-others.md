# One coordinator can use up what all share (open)

Admitted in [page-loads.md](page-loads.md), [frame-limits.md](frame-limits.md) and
[resolve-authorization.md](resolve-authorization.md).

**A flood did not starve the others.** One coordinator offered 10,000 commits a second to one group, beside 100 decisions a second
of another. In 20 s the other had no refusal and no unknown outcome, its p99 was 54 ms, and no leader changed (one run of
`benchmark --profile flood`).

**The shared limit on tombstones reproduces in the engine.** After one coordinator has filled the 131,072 entries, another's
attempt that arrives after its own abort is reserved instead of declined. It blocks its resources until its verdict or its expiry.
No outcome is wrong. A limit for each coordinator was not built: a `Finalize` may come from anyone, and it would change replicated
rows.

**Not tried:** commits without launches on large calendars, batches of 65,536 receipts, floods of status requests, and a disk
filled by refused requests. No limit on a coordinator's stored bytes exists, for refused requests or for valid commits.

**Test.** `TombstoneLimitTest.declinesALateAttemptAfterAnotherCoordinatorHasFilledTheLimit` is expected to fail.
