# Bugs that the last fixes of version 5 left

A model-run tester showed each on unchanged processes. They are in the [known issues](../docs/known-issues.md).

| symptom | cause | next attempt |
| --- | --- | --- |
| A second unfiltered executor is refused after the filtered ones were revoked. | The first one's read makes it an instance, while the scope stays filtered until its takeover. | Testers have now broken the change of scope in six ways, so it needs a simpler design, not another rule. |
