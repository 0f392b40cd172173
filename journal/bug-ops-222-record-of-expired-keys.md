# The record of a shard that missed 3 key replacements was refused

**How it showed.** Found by a model-run tester. `accept-restore` said that the record's blocks led to no pin, and `--ignore-unreachable` dropped them all.

**Cause.** `LedgerHistory` linked expired receipts only within the record, which ended before the pin. `member rotate` had saved the receipts in between.

**Fix.** If the record's last expired receipt is unlinked, the saved receipts link it, as they do for a certificate in a file.

**Test.** `LinkedReceiptsTest.linksTheAncestorsOfAHeadThatSavedReceiptsLink` covers the linking. No test in the repository runs the whole scenario.
