# Copying a ledger host's receipts destroyed the only chain

**Found** by a model-run tester.

**Symptom.** After a ledger host was replaced, its receipt file started at the first unpruned block. The regular copy that the manual asked for overwrote the complete file in `D`, and old certificates became `INVALID`.

**Cause.** Every host's file has the same name and its own range, and nothing could merge two.

**Fix.** `certificate import-receipts` merges them, and the manual and the errors name it instead of a copy. File names that cannot collide would also protect a plain copy, but every verifier that users have written reads `group-G.txt`.

**Test.** `ReceiptImportTest`.
