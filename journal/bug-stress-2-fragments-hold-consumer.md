# A lying source held a stream indefinitely

Found by a model-run tester with lying replicas. After a 16 s outage, one replica alternated fragments and forged blocks. The
ledger had 4 of 13 commands 131 s after the group recovered.

**Cause.** At the longest timeout every fragment renewed the deadline, and a page without a fragment silently dropped an
unfinished block.

**Fix.** No unproven data renews a deadline, and such a page is invalid. Slow links are handled as in [the slow
link](bug-connectors-3-slow-link.md).

**Test.** `StreamConsumerTest.leavesASourceThatSendsFragmentsWithoutEndAfterAnOutage` and
`FragmentAssemblerTest.refusesAPageWithoutAFragmentInsideABlock`.

**Cost.** A block that needs over 12.8 s is downloaded in part from 3 sources before the timeout grows.
