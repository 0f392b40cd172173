# A second unfiltered executor was refused after the filtered ones were revoked

**Found** by a model-run tester, on real processes.

**Symptom.** Two unfiltered instances started together, and one ended with `PERMISSION_DENIED`.

**Cause.** The first one's read made it an instance of a state whose scope stayed filtered until its takeover.

**Fix.** The group records each member's scope, and [changes its own](executor-scopes.md) in the update that leaves no member with the old one.

**Test.** `SharedConsumerTest.admitsASecondUnfilteredInstanceBeforeTheTakeover`.
