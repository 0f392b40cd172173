# A branch in a history's `launch` line was not repaired

- **Found by** a model-run tester, on real processes.
- **How it showed:** a planner died during its commit call, so its history ended with the launch. The report said that no history had the effects, and the lease stayed absent.
- **Cause:** `CertificateFiles.visitBranches` read only `commit` lines.
- **Fix:** it reads `launch` lines too. The effects must still hash to the winner's id.
- **Test:** `RepairTest.repairsABranchThatOnlyALaunchLineHas`.
