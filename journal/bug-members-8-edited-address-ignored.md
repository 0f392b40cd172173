# An edited address was ignored after a signed change

Found by a model-run tester of membership. After `member rotate consumer-0`, a new port in every host's `cluster.json` had no
effect.

**Cause.** Learned changes were applied on top of the file, each with the whole entry as it was signed.

**Fix.** `membership.json` records the address that the file had when the change was learned. A different one is a later edit, and
wins until the next change of that member. Values alone cannot tell an edit from a stale file.

**Test.** `MembershipTest.keepsAnAddressThatIsEditedAfterAChangeUntilTheNextChange`.

**Cost.** The optional field `file_entries`. An edit that was ignored before the upgrade must be replaced by `member edit`.
