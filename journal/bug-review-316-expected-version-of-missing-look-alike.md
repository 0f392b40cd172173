# An expected version of a missing look-alike name rejected the decision

Left open by [the fix for releases](bug-review-231-homoglyph-only-refused-at-creation.md). A lower rank could commit instead.

**Cause.** `expect_version` above 0 may have an ambiguous name, because it is feasible only if that name is stored. Its failure counted like any other.

**Fix.** The client treats it like an ambiguous release: after the branch fails, it reads the resource, and reports `INVALID_ARGUMENT` if that is not stored.

**Test.** `AmbiguousInputTest.neitherRejectsNorFallsBackIfAnExpectedVersionHasAMissingAmbiguousResource` and `continuesAfterAVersionMismatchOfAStoredAmbiguousResource`.

A model-run tester of the API also got an empty history of such a missing resource from version 2. The client now reads the resource after an empty later page, which
`failsALaterHistoryPageOnlyOfAMissingResourceWithAHomoglyph` tests.

**Cost.** A failed branch that expects a version of such a stored resource takes one more read and attempt.
