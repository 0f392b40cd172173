# A watch lost a group on a gateway that had missed a membership change

**Found** by a model-run tester.

**Symptom.** A watch from a snapshot's cursor failed over to a gateway that was partitioned during `terminal add` or a new grant. It never delivered the new terminal's group again, and reported no error.

**Cause.** The gateway kept only those of the cursor's groups that its own configuration selected, and wrote the later ids without the others.

**Fix.** For a prefix without a slash, `WatchedGroups` follows every group of a snapshot's cursor, or answers `UNAVAILABLE` if it knows no grant for one.
A stream without a snapshot ends with an error once its selection gains an original group, since it has no position there.

**Tests.** `WatchedGroupsTest`.

## False errors during `terminal add` (api-301)

| symptom | cause | fix | test in `SnapshotScenarioTest` |
| --- | --- | --- | --- |
| A snapshot of all terminals got `PERMISSION_DENIED`. | The client learned the grant before the group applied it. | The barrier repeats while the client's own log has the grant. | `waitsForAGroupThatHasYetToApplyANewTerminal` |
| An open page token got `INVALID_ARGUMENT`. | One checksum covered the query and its expansion. | The expansion has its own, and a mismatch is `SNAPSHOT_EXPIRED`. | `expiresAPageTokenOnceThePrefixSelectsAnotherTerminal` |

## A rotated key ended a watch (api-303)

The gateway's subscriptions failed before the gateway stopped, with the final `PERMISSION_DENIED`, so the Python client did not fail over.
`StreamFailures` now reports a retired key as a stopping gateway. The test is `StreamFailuresTest`.
