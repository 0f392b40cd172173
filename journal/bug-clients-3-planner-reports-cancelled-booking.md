# The example planners reported a cancelled booking as held

Found by a model-run tester of clients. A run after a cancellation printed the first booking and exited with 0, while another
vessel got the same berth.

**Cause.** The berth was free again, so the run built the same branch, and the commit returned the first outcome.

**Fix.** Both planners read the lease after the commit, and report a cancellation with exit code 1.

**Test.** `clients/python/tests/test_berth_planner.py`, and the Java planner's third run in
`bin/verify.d/03-release`.

**Cost.** One read in each example.
