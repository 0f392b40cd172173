# ops/28: `cluster replace-host` failed for a host that once had a member

Found by a model-run tester of the operator's tools. After `member rotate --host` had emptied a host, `replace-host --new` with its name
always ended with `FileAlreadyExistsException`.

**Cause.** The command retired only the bundle of `--old`, and the new host's earlier bundle still existed.

**Fix.** It retires both bundles whole, since either may hold a data directory that claims never to have voted.

**Test.** `InitCommandTest.retiresTheStaleBundleOfAReplacementHost`.

**Cost.** None.
