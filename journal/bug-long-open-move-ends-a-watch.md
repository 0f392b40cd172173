# A long-open move ends a watch without a prefix (open)

**Found by** a model's review. Such a watch follows every zone out of its groups, and starts the target at the position in the move's start. After the retention that is pruned.

**Options.** A snapshot of the moving zone already has a current position of the target. Adding it to every snapshot of the source would fix this case, but each watch with a prefix would then follow the target too, and fail without a grant for it. That would break common watches during any move.
A position that the watch reads by itself is right only if the seal comes later, which no status of the target proves.

**Test.** `MovedZoneClientScenarioTest.watchesWithoutAPrefixWhileAnotherZonesMoveStaysOpenPastTheRetention` is expected to fail.
