# The switch promised 400 days for effects that were already pruned

Found by a model-run tester.

- **How it showed:** after `finalize-upgrade` on a cluster older than its retention, 54 of 127 commits had a `retained_until` 400 days ahead, but their compensations got 410.
- **Cause:** version 3 prunes blocks by their time, but rows by whole dates. The migration extended every remaining row.
- **Rejected:** not extending such a row lets an abort of its name succeed while its lease is held. Checking the home's own block says nothing about a participant's.
- **Fix:** the row is still kept, but a commit that had used half of its retention at the switch keeps its earlier `retained_until`. The other half is the time that a participant has to switch.
- **Test:** `LeaseRetentionTest.promisesNoLongerRetentionForACommitThatMayBePrunedAtTheSwitch`.
