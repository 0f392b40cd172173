# A shard that replaced a revoked one under another index ran every command again

Found by a model-run tester of the operator's tools. After `member revoke` of one shard and `member add` of another, the new shard
started at block 1 and ran all commands.

**Cause.** `member add` formatted empty journals, although another shard had consumed the groups.

**Fix.** It formats none; see [the re-added shard](bug-members-9-readded-shard.md).

**Test.** `MembershipIT.changesMembersWithoutAFailedDecision`.

**Cost.** As there.
