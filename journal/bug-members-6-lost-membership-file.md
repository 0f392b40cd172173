# Without `membership.json`, a shard and a replica stopped

Found by a model-run tester of membership. A ledger shard reported a false `HISTORY_MISMATCH`, and a replica whose group began
after a change refused to start.

**Cause.** Both used their stale keys or generation before any connection could bring the changes back.

**Fix.** Both fetch the changes before they start. A position's proof that does not verify is not used for fork detection, and the
stream still checks that the next block extends its receipt.

**Test.** `MembershipIT.replacesAKeyWhoseSuccessorTheQuorumNeeds`, in `restartWithoutChanges`, and `StreamConsumerTest`.

**Cost.** Such a replica still exits, with an error that says so, if no current replica answers within 10 s of its start.
