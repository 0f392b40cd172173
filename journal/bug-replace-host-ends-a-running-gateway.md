# `replace-host` retired a running gateway

**Found** by a model-run tester.

**Symptom.** With a healthy coordinator's host as `--old`, the command exited with 0, and the gateway lost its key and token.

**Cause.** It probed only replicas and ledger shards.

**Fix.** Any other member counts as running if 3 replicas of a group report its connection. That covers planners and applications, which have no port.

**Test.** `ReplaceHostIT`.
