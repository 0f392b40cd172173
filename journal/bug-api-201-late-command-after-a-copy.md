# A command ran after `copy-state`, and was reported as `UNKNOWN` (api/201)

**Found by** a model-run tester of the APIs. A certified command waited behind a reservation in doubt while the shard was recovered. It ran afterwards, although the manual said that no committed command would.

**Cause.** The shard skips by stream position, but answered by commit timestamp, and the manual described the timestamps.

**Fix.** No shard can have run a command that the group had not applied, so running it is right, and the manual now says so. From protocol version 4, the group's answer names the block that applied the command, and the shard compares it with the end of the skip.
Skipping by timestamp would drop commands that never ran. Waiting for the reservation would keep the shard down during another group's outage.

**Test.** `RestoredCommandsTest.reportsACommandByItsBlockAfterACopyOfTheState`.

**Cost.** For a command that a restore has reinstated in another block, the shard answers by timestamp again. It is then `UNKNOWN`, which allows that it ran.
