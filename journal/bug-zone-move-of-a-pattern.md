# `zone move` reported a move of a pattern

Found by a model-run tester. `zone move 'T02/quay-*'` printed "Moved", although every quay stayed where it was.

`*` is valid in a name, and only a whole `*` is a selector. So the command moved an unused zone with that literal name, and the size "0.0 MiB" does not distinguish an empty zone from a small one.

A new move now refuses a `*` that is only part of the zone's name. A zone that really has such a name still moves with `TERMINAL/*`. A move that has copied no byte says so. It is not refused, since it can place a zone before its first use.
The tests are `ZoneMovePreflightTest.refusesWildcardThatIsPartOfAZoneName` and the last move of `ZoneMoveIT`.
