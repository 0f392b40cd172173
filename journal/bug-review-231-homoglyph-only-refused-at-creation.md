# A name with a Cyrillic letter in a Latin word was refused only at creation

Found by a model-run tester. A release with such a name rejected the decision or let a lower rank commit, `expect_version` 0 passed, reads showed
a free berth, and `external set-down` accepted it.

**Cause.** Only replicas knew the rule, and applied it only to writes. Clients cannot refuse such a name in advance, as they do other ambiguous
names, because a stored resource with it must accept every effect.

**Fix.** Each of these fails with the name's error if the resource is not stored, and works as before if it is:

- A read, a history and a search for free windows fail on an answer with version 0 or without records.
- A branch with such a release ends an attempt that cannot reject. If it fails, `ReleaseCheck` reads the resource before the next attempt.
- Under rules version 3, replicas refuse `expect_version` 0 like a write.
- `external set-down` first reads the resource from the shard, so a shard that has not yet received the resource refuses it too.

**Test.** The three `*Homoglyph` tests of `AmbiguousInputTest`, `LookAlikeNameTest.refusesAnExpectationThatALookAlikeIsMissing` and
`ExternalServiceIT.marksAResourceWithAHomoglyphDownOnlyIfItIsStored`.

**Cost.** A failed branch with a release on such a stored resource takes one more read and attempt.

**Not changed.** Holders and decision names may mix scripts. `expect_version` above 0 has [its own entry](bug-review-316-expected-version-of-missing-look-alike.md).
