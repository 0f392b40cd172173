# The retry of a committed decision was a final 400

Found by a model-run tester of the API, as a regression of the replicas' check of look-alike names. A decision had committed before the
upgrade, and its losing branch named a resource with a Cyrillic letter that was never created.

**Cause.** The replicas refused the launch, which knows no decision, so the commit never asked the home group. A second path showed once that
was fixed: a participant declined the attempt as invalid, and the client sent `Resolve`, which does not search other dates. The retry
of an implicit date then failed in the same way.

**Fix.** Launches do not check names. The home group returns an outcome before it looks at any part. After a participant's
`INVALID_ATTEMPT`, the client sends `Commit` with that vote. The home then finds an outcome on another date or a bound earlier attempt,
or judges the higher ranks, or releases the attempt with the participant's cause. Settlements and imports never checked names, and a compensation
writes only stored resources.

**Test.** `LookAlikeNameScenarioTest`, for the home and a participant, both certificate formats, and explicit and implicit dates.
`LookAlikeNameTest.appliesALookAlikeThatWasReservedUnderVersion2` covers an attempt across the upgrade.

**Cost.** A launch reports such a branch as feasible, and only its commit fails. A participant validates all its candidates, so an
undecided ranking can fail because of a lower rank that the home group would not have reached. Nothing commits then.
