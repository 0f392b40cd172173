# ops/81: the documented remedy for an interrupted acceptance was refused

Found by a model-run tester of the operator's tools. `accept-restore` was killed after it had recorded the restore in the membership log.
A second restore, from the original directories, was then refused although the group had never resumed.

**Cause.** The log declares the loss before the import, and records no resumption. If the group had resumed, that backup would lack its later commits, so the refusal is right.
docs/restore.md omitted this case.

**Fix.** The page names that step and both remedies. The tester ran the one with `--ignore-unreachable`. The code is unchanged, so there is no new test. Review/305 tests that remedy after a partial import.
