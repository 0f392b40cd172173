# A lost pin made `member rotate` report a false receipt gap

Found by a model-run tester of the operator's tools. A group failed after a key replacement's pin and before the save of its receipts, and was
restored from an earlier backup. The second replacement after that was refused for a gap that no file could fill.

**Cause.** The check required a chain to the pin of each expiring key set, although no replica has the receipt of a lost pin.

**Fix.** If the pin's receipt is not saved, and a later saved pin shows that a restore has lost it, the chain must lead to that later pin. It passes
through the cut, so it has every kept block. The directory must also have recorded the lost receipts of the restores before that pin.

After two lost pins (ops/62, from another model-run tester), the first replacement after the restore expires a key set, so no later pin exists yet and the gap was reported again. The chain may then lead to the head
that the command has just saved, from which its own pin descends.

**Test.** `RestoredReceiptsIT.needsOnlyTheRecordOfLostReceiptsForALostPinThatIsNotSaved`, `findsAGapInTheKeptBlocksBeforeALostPin`,
`findsNoGapAfterTwoLostPinsBeforeAnyLaterPin` and `findsAGapInTheKeptBlocksBeforeTwoLostPins`.

**Cost.** Further scans of the receipts before a replacement that expires a key set. As after any restore, a lost block's certificate outlives
its key set only if `accept-restore` has recorded its receipt.
