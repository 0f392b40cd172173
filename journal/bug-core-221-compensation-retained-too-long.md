# A compensation promised a longer retention than its original had

Found by a model-run tester.

- **How it showed:** a repeated compensation got 410 two seconds before the compensation's `retained_until`.
- **Cause:** that time counted from the compensation's own commit. A repeated call first reads the original's effects, which are pruned by the original's.
- **Fix:** a compensation's `retained_until` ignores its commit time. Its verdict does not have the original's, so this is a lower bound, by up to one date.
- **Test:** `RetentionPolicyTest.promisesALateCompensationNoLongerThanItsOriginal`.
