# After `member rotate operator`, a restore looked like a fork

Found by a model-run tester of operations. A gateway and a ledger shard that ran since before the rotation distrusted a group
whose restore the new key had accepted.

**Cause.** `RestoreExemption` kept the configuration from the start of the process, so the acceptance had an unknown signer.

**Fix.** It reads the current configuration at each call. Evidence that was saved this way verifies on both sides but shows no
conflict, so a start skips it and `audit` warns of it.

**Test.** `RestoreEvidenceTest.excusesARestoreOnceItHasLearnedTheOperatorsNewKey`.

**Cost.** None.
