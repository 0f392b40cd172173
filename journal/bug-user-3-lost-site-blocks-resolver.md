# Unanswered names delayed the lookups of healthy hosts

Found by a model-run tester of the user documents. With the 8 names of one site unanswered, `decision commit` ended as `UNKNOWN`,
and `cluster status` showed 15 healthy replicas as `DOWN`.

**Cause.** All lookups of a process, and its reloads of the cluster file, shared 4 threads and one queue.

**Fix.** `HostResolver` runs each name on its own thread, with at most one lookup in flight for a name. Reloads have their own
threads.

**Test.** `HostResolverTest`.

**Cost.** One blocked thread for each unanswered name.
