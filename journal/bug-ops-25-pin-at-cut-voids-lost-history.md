# ops/25: a replacement that was completed after a restore invalidated the lost history

Found by a model-run tester of the operator's tools. A `member rotate` was interrupted before its pin, and repeated after a
restore. `accept-restore` then refused every proof of the lost blocks, so a decision got a second winner.

**Cause.** The pin took its restart epoch from the pinned receipt. If the restart block is the first under the new key, that
receipt is the cut, which declares no restore. So the pin ended the old key set at the cut.

**Fix.** Under rules version 3 the pin names the restart epoch of the block that records it. The check before a key set expires
also knows that a pinned cut can be below the previous pin.

**Test.** `ReceiptPinTest`, and `RestoredReceiptsIT.findsNoGapAfterAPinThatTheRestoreHasDropped`.

**Cost.** None.
