# restore/2: `awaitApplied` confirmed lost effects

Found by a model-run tester of restores. For a reconstructed decision whose lease was lost, `awaitApplied` succeeded,
and the explanation named no loss.

**Cause.** Both asked only the groups that the outcome listed, and both took an empty answer for an applied part. A
command lookup took it for a branch without that command.

**Fix.** The rule of [restore/1](bug-restore-1-half-compensation.md). A group answers only once it neither reserves nor
queues the decision, so an empty answer of a listed group, or parts that still do not hash to the branch id, give
`EFFECTS_LOST`. An acceptance also reports and marks a part that another group lost in an earlier restore.

**Test.** `LostPartsTest`, and the marks that `RandomRestoreTest` requires.

**Cost.** A command lookup in a group without a part also reads the outcome from the home.
