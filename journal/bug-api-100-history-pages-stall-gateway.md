# History pages with a repeated memo stalled the gateway (api/100)

**Found by** a model-run tester of the APIs. Branches of 60 lines with one memo of 1,000 bytes gave pages of 7.9 MB. 200 concurrent reads
took 11 to 17 s on a loaded machine, and commits with a timeout of 2 s ended as 504 meanwhile.

**Cause.** A page was bounded by its encoding, which holds a repeated text once. The gateway expands it on the thread that also runs commits.

**Fix.** Under rules version 3 a page also ends after 512 KiB of texts, counted for each effect. Truncating it in the gateway was
rejected: the replicas would have evaluated a whole page for each fraction that it returned.

**Test.** The engine's `ReadTest.endsAHistoryPageAtTheLimitOfExpandedTexts`, which also keeps the result of version 2. With the tester's script,
a page has 572 KiB, 200 reads take 1.4 s, and the slowest commit 0.33 s.

**Cost.** Such a history takes more pages.

**Second step.** JSON needs 6 bytes for a control character, so memos of those still gave pages of 3,285 KiB. Each now counts as 6 bytes:
`ReadTest.countsTheEscapesOfControlCharactersInAHistoryPage`. The same page has 730 KiB.

**Open.** One thread still formats the pages and serves every other request.
`ResourceRoutesTest.answersAnotherRequestWhileItFormatsAHistoryPage` is expected to fail.
