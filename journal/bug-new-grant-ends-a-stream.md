# A grant for a terminal on an added group ended a current stream

**Found by** a model-run tester. A stream with an empty prefix got `DATE_OUT_OF_RETENTION` once its coordinator was granted a terminal whose group had pruned. Its ids got the same.

**Cause.** A stream started an added group at its first block.

**Options.** Starting at the head that the gateway reads when it notices the grant would silently skip the commits in between, which is worse than the error.

**Fix.** Under protocol version 5, `member edit` and `terminal add` put the head of each such group into the signed change, and a stream starts at that of its coordinator's first grant.
A group that has pruned nothing gets no position, so its streams still deliver its whole history. Neither does one that gives no answer in 10 s, since it must not block a grant.

**Tests.** `LateGrantIT` and `WatchedGroupsTest.startsAGroupOfALaterGrantAfterItsFirstBlock`.
