# `cluster status --json` printed 0 for unknown figures

Found by a model-run tester of the admitted limits. A `DOWN` replica had epoch 0 and sequence 0.

**Cause.** The missing status was replaced by the default message.

**Fix.** Those six fields are `null`.

**Test.** `ClusterCommandIT.startsOnlyWhatIsNotRunning`.

**Cost.** A program that reads them must accept `null`.
