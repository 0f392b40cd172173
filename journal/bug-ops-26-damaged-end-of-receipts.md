# ops/26: a damaged last line stopped `save-receipts`

Found by a model-run review of the code, and reproduced by a model-run tester of the operator's tools. After damage to the end of a receipts file, every
later save failed. If the line still parsed and had a higher sequence, the command saved nothing and reported success, so the
receipts were pruned unsaved.

**Cause.** The save resumed after the last line, which nothing verified, and looked for it in the last 4 KiB only.

**Fix.** It resumes after the last receipt whose hash the next line confirms, searches backward as far as needed, and downloads the
rest again. It ends an incomplete line instead of truncating the file.

**Test.** `ReceiptFileIT.repairsADamagedEndAtTheNextSave`, with 6 kinds of damage.

**Cost.** Each save reads one more block. Damage before the last two intact lines is not repaired; `member rotate` reports it as a gap.
