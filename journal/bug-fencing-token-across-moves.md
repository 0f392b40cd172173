# Equipment accepted a late command after a zone move

**Found by** model-run testers, on real processes. An instance paused with a claim, another took over, the zone moved, and a later command ran in the target.
The first instance then woke, and a crane with the documented check accepted its earlier command.

**Cause.** The check compared tokens within one group. The crane never saw the source's higher token, since its next command came from the target.

**Fix.** The check also keeps each resource's highest commit timestamp. The target's clock passes the seal's, so every command of the target has a higher one than every command of the source. Each command already carries it in its id.

No change of the token can repair equipment that keeps one token for each group: it never compares the two commands. One token for each resource that grows with the move's id would work,
but equipment that still kept it for each group would then refuse the resources that have not moved.

**Test.** `MovedCommandIT.refusesALateCommandOfTheSourceAndAcceptsAnUnmovedResource` applies the documented check to the commands of real groups.
