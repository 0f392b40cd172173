# A forged certificate won the choice of the backup

**Found** by a model-run tester.

**Symptom.** One of four survivors had an unsigned prepare certificate of epoch 100 for an old block in its log. `restore` chose its backup, kept 1 of 7 blocks, and said that it held every certified commit.

**Cause.** `RestartChoice` ranked the inputs by their highest certificate and commit proof, and nothing verified either.

**Fix.** With several inputs, `LogSignatures` verifies both. `restore` refuses an input that fails, and names it. Skipping it would be wrong on a host whose membership log lacks a key replacement,
where the most recent honest backup fails the same check.

**What remains.** A checkpoint's rows are not signed, so a faulty replica can still hand in true certificates beside altered rows. The manual already said so, and the command's message now does too.

**Test.** `LogSignaturesTest`. It replaces an expected-to-fail test that called `RestartChoice` with a summary, which has no signatures.
