# An interrupted `member add`, and bundles in reverse order

Found by a model-run review of the code. A `member add` that failed after it had signed could not be repeated, and left no bundle.
Of two bundles that were copied to one host, the older `cluster.json` could end up on top and reject the newer key.

**Cause.** `add` refused any existing member. A bundle had its changes only in `cluster.json`.

**Fix.** `add` keeps a marker with the new key until the bundle is complete, and a repetition with that marker completes it. A
bundle also has `changes/MEMBER.json`, which no other bundle overwrites.

**Test.** `MembershipIT.changesMembersWithoutAFailedDecision`, in `completeInterruptedAddition`, and
`MembershipTest.acceptsBundlesThatAreCopiedInReverseOrder`.

**Cost.** One more file in each bundle.
