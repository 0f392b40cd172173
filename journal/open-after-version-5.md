# Bugs that the last fixes of version 5 left

A model-run tester showed each on unchanged processes. They are in the [known issues](../docs/known-issues.md).

| symptom | cause | next attempt |
| --- | --- | --- |
| `accept-restore` calls the effects of a late outcome moved, although no group has them. | `MovedZones.listLateSelectors` takes a seal that any restore has lost, also one from a later history than the outcome's. | Compare the seal's history with the outcome's. Comparing a timestamp with a restart epoch would depend on clocks. |
| A second unfiltered executor is refused after the filtered ones were revoked. | The first one's read makes it an instance, while the scope stays filtered until its takeover. | Testers have now broken the change of scope in six ways, so it needs a simpler design, not another rule. |
| A commit without a date stays `UNKNOWN` if only the decision's compensation survived a restore. | `CommitCall.FINAL_READ_REFUSALS` lacks `EFFECTS_LOST`, and a redirection waits for an outcome that the home does not have. | Fail on both paths. |
