# A pin from before rules version 3 still invalidated a lost history

Seen once by a model-run fixer, and confirmed by a test. Build 834f8e4 restored a group and replaced a key. After the upgrade,
`certificate verify` still called the lost history's certificates `INVALID`, and a later `accept-restore` refused their file.

**Cause.** The fix of ops/2 put the restart epoch into new pins. An older pin has none, so its sequence applied to every epoch.

**Fix.** The first fix took the restart epoch from the saved pinned receipt. That failed without the receipt, and for a pin of the cut (ops/25), which
declares no restore: `accept-restore` then refused the external service's record too. `OlderPins` now also takes the restores in the membership log, those with the
operator's signature in any saved receipt, and in `accept-restore` those that a group certifies. One counts if it precedes the replacement, or has its cut at the pin,
unless a saved child of the pinned receipt shows that the keys changed before it. `certificate verify`, `audit`, `accept-restore` and the Node.js verifier apply this. The replicas' rule is unchanged.

Without any of these, a lost block and one that retired keys have signed above the pin give a verifier the same input. It then prints `UNDECIDED`,
and `accept-restore` leaves the group suspended. New pins always have the field, so that 0 means "no restore" and their verdict stays `INVALID`.

**Test.** `OlderPinsIT`, and `certificate.test.mjs`.

**Cost.** Three scans of the receipts for each older pin that excludes a proof, and 2 bytes in a pin.

**A restore with its cut at the pin.** That rule was wrong. The keys can have changed before such a restore, and then a block that stolen keys signed above the pin verified as a lost one.
A saved receipt of the restored history does not help, since it is the same in both orders. `certificate verify`, `audit` and the Node.js verifier now say `UNDECIDED`, also for the genuine lost blocks of ops/25.
`OlderPinsIT.acceptsNoBlockAboveAPinThatTheRestoreHasFollowedWithoutSavedReceipts` failed before.
`accept-restore` kept the rule [for longer](bug-restore-block-above-older-pin.md).
