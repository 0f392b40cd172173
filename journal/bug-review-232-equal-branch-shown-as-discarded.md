# The status page showed "discarded" for a branch whose effects had committed on another date

Found by a model's review. A decision committed yesterday, and was launched again with the date `today` and an equal branch.

**Cause.** The page took every branch without the winner's id for discarded. Equal effects have another id on another date.

**Fix.** If the winner is not among the listed branches, their results are unknown. The page's log keeps only ids, so it cannot compare effects.

**Test.** "does not report a branch as discarded if an equal one won on another date" in `status-page.test.js`, on real processes.

**Cost.** The results are unknown too if a branch of the same date won that this gateway has not launched.
