# `cluster init` synced no key

Found by a model-run tester of known limits, with strace. `cluster init` exited without a sync of any private key or of
`cluster.json`, so a power loss could have taken the only copy.

**Cause.** `ClusterGenerator` and `ClusterDirectory.copyKeys` used plain writes, and so did `cluster replace-host`.

**Fix.** They sync every key and each new directory, and write the cluster file last, atomically. `replace-host` also takes
`membership.lock`.

**Test.** `DirectorySyncTest`, which records the syncs with the flight recorder.

**Cost.** One sync for each key file.
