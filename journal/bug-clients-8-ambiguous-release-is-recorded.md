# A release with an ambiguous name could reject a decision

Found by a model-run tester of clients. If another effect of the branch failed too, the decision was rejected or took a lower
rank, instead of returning the input error.

**Cause.** An attempt certifies one failure for each branch, and the client raised the error only if that failure was the release.

**Fix.** When such a branch fails for another reason, `ReleaseCheck` reads its ambiguous releases' leases before the next attempt.

**Test.** `AmbiguousInputTest.refusesAnAmbiguousReleaseWhoseFailureAnotherEffectHides`. The test of a rejection beside an existing
lease now answers that read, and asserts what it did before.

**Cost.** One read for each ambiguous release of a failed branch.
