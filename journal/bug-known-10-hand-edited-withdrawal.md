# A grant that was withdrawn by hand stayed in force

Found by a model-run tester of known limits. After the edit that release 0.1.0 prescribes, the coordinator kept committing, and a
restarted replica exited. With that file on every host, a power loss would have left the group down.

**Cause.** Grants are replicated state, which an unsigned edit must not change, so a replica ignored the edit and refused to start
with it.

**Fix.** A replica starts with such a file. `FileWithdrawals` refuses the launches, attempts, aborts, reads and streams that the
member sends directly. Voting, execution and forwarded batches ignore the file, so no leader is deposed, and `Resolve` and
`Finalize` still settle attempts.

**Test.** `ClusterFileScenarioTest.refusesAtAdmissionAGrantThatOnlyTheFileWithdraws`, `keepsALeaderWhoseFileAloneWithdrawsAGrant`
and `keepsWaitingForAConsumerThatOnlyTheFileRemoves`. They replace two tests that expected the failed start.

**Cost.** A refusal takes the other requests of its batch with it. One replica without the edit still admits requests, so only
`member edit` is binding.
