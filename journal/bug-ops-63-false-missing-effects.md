# ops/63: `accept-restore` reported missing effects for applied commits of release 0.1.0

Found by a model-run tester of the operator's tools. Transfers committed under 0.1.0, were looked up after the upgrade, and were lost by a restore.
The import reinstated them, but reported `MISSING EFFECTS` for each. The documented remedy would have applied them twice.

**Cause.** An entry of 0.1.0 has parts and no verdicts, so the survey began to reconstruct the outcome. A later block's verdict then stopped
the collection of further parts, and the unfinished reconstruction counted as a branch with an unknown part.

**Fix.** A recorded verdict discards the reconstruction of its decision.

**Test.** `ReleasedBackupTest.reconstructsNoOutcomeThatTheRecordHasAfterItsPart`.

**Cost.** None.
