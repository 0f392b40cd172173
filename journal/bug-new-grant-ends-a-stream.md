# A grant for a terminal on an added group ends a current stream (open)

**Found by** a model-run tester. A stream with an empty prefix got `DATE_OUT_OF_RETENTION` once its coordinator was granted a terminal whose group had pruned. Its ids got the same.

**Cause.** A stream starts an added group at its first block.

**Options.** Starting at the head that the gateway reads when it notices the grant would silently skip the commits in between, which is worse than the error. A sound fix puts each new group's position into the signed grant, as the start of a move has one. It was not built.

**Test.** `WatchedGroupsTest.startsAGroupOfALaterGrantAfterItsFirstBlock` is expected to fail.
