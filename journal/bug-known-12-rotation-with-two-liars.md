# Moving a replica made it a third faulty member

Found by a model-run tester of known limits. With 2 silent members, the documented move to a new host stopped the group for good,
because the successor had an empty disk.

**Cause.** The procedure retired the key of an intact replica and left its data behind. No protocol can make up for a third fault.

**Fix.** The data moves first: stop the replica, copy its directory, then rotate. `member rotate --host` refuses a replica that
answers, unless `--discard-data` declares its host compromised.

**Test.** `ReplacementChecksIT.refusesToMoveARunningReplicaWithoutItsData`, and
`MembershipIT.replacesAKeyWhoseSuccessorTheQuorumNeeds` for the successor on existing data. The tester's script deletes the data
by itself, so it was rerun with the new procedure.

**Cost.** The replica is down during the last copy. A script that moves running replicas needs that step.
