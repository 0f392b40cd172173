# A shard that was revoked and added again ran every command again

Found by a model-run tester of membership changes. The new bundle's empty journals overwrote the real ones. The shard started at
block 1, and also ran a command that it had refused.

**Cause.** `member add` formatted journals for any new shard, and the revocation had removed the acknowledgement that exposes an
empty journal.

**Fix.** `member add` formats no journal, and prints the choice. A journal also records its shard and the last membership change
that took the group from it, so a journal that another shard may have overtaken does not start without `external recover`. That
covers a group that moves away and back.

**Test.** `MembershipIT.changesMembersWithoutAFailedDecision` and `GroupAssignmentsTest`.

**Cost.** A new shard needs `external recover` or `external copy-state` before its first start.
