# A resent `set-up` reverted a later `set-down` (api/150)

**Found by** a model-run tester of [the confirmation of outage changes](bug-review-372-old-copy-forgets-outage.md). Two opposite changes waited for a quorum, and the shard
restarted. Both exited with 0, and the commands of 2 of 8 cranes ran.

**Cause.** The client resends a pending request on a new connection, and that fix kept the change itself pending for up to 20 s.

**Fix.** `set_outage` is answered once it is synced, as before. A second request, `confirm_outages`, waits and changes nothing. A call whose change is no longer in effect then fails.

**Test.** `ExternalServiceIT.repeatsNoUnconfirmedOutageChangeAfterARestart`.

**Cost.** One more round trip.

**Two more cases,** found by reading. A connection that failed between the sync and its reply still repeated the change. And a `set-down` succeeded although the outage had another reason,
from a later change or an old copy. The client now sends a change at most once, lets the confirmation tell whether it is in effect, and compares the reason too.
Request ids in the journal would also work, but change its format. Tests: `LedgerChannelTest` and `ExternalServiceIT.failsASetDownWhoseReasonIsNotInEffect`.
