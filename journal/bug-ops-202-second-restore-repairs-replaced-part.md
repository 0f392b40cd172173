# A second restore repaired a part and its replacement

Found by a model-run tester.

- **How it showed:** a repair was infeasible, and the operator replaced the part. After a restore from an older backup, the acceptance committed both.
- **Cause:** the first plan held the repair's effects but not its result, and the older backup made it feasible.
- **Fix:** before any group resumes, the acceptance signs the plan again with its infeasible repairs flagged. No later acceptance commits those.
  Dropping every inherited repair would be simpler, but a rival could then take a berth that the first acceptance had repaired.
- **Limit:** `group repair` still committed it if no source had the abort of the repair, until [it asked for a confirmation](bug-repair-after-a-lost-abort.md).
- **Test:** `RepairTest.repairsNoReplacedPartThatAnOlderBackupMakesFeasible`.
