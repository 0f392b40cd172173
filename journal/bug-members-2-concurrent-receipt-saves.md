# Overlapping receipt saves damaged the file

Found by a model-run tester of membership. Two `certificate save-receipts` at once spliced their lines. After the third rotation,
old certificates failed with a parse error.

**Cause.** The appends took no lock, and both verifiers stopped at the first line that did not parse.

**Fix.** A save holds the group's lock file, and a second one waits. The verifiers skip a damaged line, and keep the last 16
linked hashes, because a spliced line can name the right parent. That also reads files which are damaged already, if an intact
copy of each receipt follows its parent.

**Test.** `ReceiptFileIT`.

**Cost.** A save fails if another one holds the lock for its whole timeout.
