# ops/22: a rotation reported a receipt gap after a restore

Found by a model-run tester of the operator's tools. A restore had dropped a pinned block. Three rotations later,
`member rotate` refused because of a gap in a complete file.

**Cause.** The check required a chain from each pin to the next, but the next one descends from the cut.

**Fix.** If the pinned receipt declares a restore that dropped the previous pin, the chain must start at that restore's
last kept receipt.

**Test.** `RestoredReceiptsIT.findsNoGapAfterAPinThatTheRestoreHasDropped`.

**Cost.** One more pass over the file.
