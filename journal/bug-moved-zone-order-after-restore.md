# A stream reordered a moved zone's versions after a restore

Found by a model-run tester. After the source of a move was restored from an earlier backup, `/v1/effects` delivered a resource's versions as 1 to 5, 11 to 15, 6 to 10.

The stream holds the target's blocks until the source's position is at or after the seal. A restored history has a later epoch than any seal, so its first block
counted as after it, although the lost commits were still to be repeated.

`ActivationGate` now also waits while the source's last block is suspended. An event id marks such a position, so the wait survives a reconnection.
The first version of that rule would have deadlocked after a move there and back, since the restore repeats the second activation, which waits for the other group.
A source that is held at a later move therefore counts as past the seal. `ActivationGateTest` covers both cases.
