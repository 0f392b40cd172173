# A moved zone's outage stayed in its former group

Found by a model-run tester. After a move and `external set-up`, the former group's `external status` still listed the resource as down.

A move copied the outages to the target and never removed the source's, and `set-up` goes only to the zone's holder. A cancelled move left its copies in the target likewise. They refused no command, but counted in the gauge `outages` and in the group's 48 KiB.

The end of a move and `zone purge` now remove the outages of zones that the group neither holds nor is receiving. That rule names no move, so the purge of an old move keeps the outages of a zone that has returned.
Sending `set-up` to every former holder was rejected, since it would fail while an unrelated shard is down. The test is `ZoneMoveIT`, which reads both groups' lists after the move.
