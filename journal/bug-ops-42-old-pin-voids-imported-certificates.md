# ops/42: a pin of 834f8e4 kept imported certificates invalid after the upgrade

Found on real processes by a model-run tester of the operator's tools, while it was being fixed as
[review/152](bug-review-152-pin-without-restart-epoch.md). That entry has the cause, the fix, the tests and the cost.
