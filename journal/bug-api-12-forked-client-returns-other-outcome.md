# After a fork, the Python client returned another decision's outcome

**Found by** a model-run tester and a model-run code review. After one call and a `multiprocessing` pool, up to 60 of 100 commits had a wrong outcome, such as `COMMITTED` for a berth that was taken.

**Cause.** The children inherited the pooled socket, so a response went to whichever process read first. Nothing compared it with the request.

**Fix.** Each process id has its own session. The id is compared on each request, since a server that forks from C can skip `os.register_at_fork`. A response that names another decision is `BAD_RESPONSE`, and closes the pool. That check first refused a date that was sent as text, which a second tester showed; it now compares only Unix seconds.

The same mistake was in two more places. An inherited `Watch` read the parent's socket, so each process lost events. An inherited `Launch` changed the gateway's launch of its parent, which then paired its branches with the wrong ids, and committed another branch.

**Tests.** `test_fork.py`, and `test_refuses_a_response_that_names_another_decision`.
