# A low disk failed lookups, and turned `DISK_FULL` into `UNKNOWN`

Found by a model-run tester of clients. Beside other planners' refused commits, about half of the lookups failed.

**Cause.** A replica refuses a whole batch that has any new work, and the client failed every request in it, including the
`Resolve` of a lookup or of a refused commit.

**Fix.** After `DISK_FULL`, the client fails only the new work, and sends the other requests again in a batch of their own. Both
sides use `Batches.isNewWork`. An abort stays `UNKNOWN`: an uncertified refusal does not prove that it will never execute, and no
request can cancel it.

**Test.** `CommitTest.resubmitsAResolveThatAFullDiskRefusedBesideNewWork`.

**Cost.** One more round trip for such a request, only on a low disk.
