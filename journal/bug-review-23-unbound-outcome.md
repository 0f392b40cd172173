# review/23: an interrupted import forgot that an outcome was lost

Found by `RandomRestoreTest`, in 1 of 1,500 seeds. The backup held a format 2 attempt to which the restored home was
bound. An import reinstated its part, and ended before its outcome. After the next acceptance the decision was
undecided, with all its parts applied.

**Cause.** Such an outcome names a kept block and can have a timestamp below the backup's clock, so only the binding
shows that it is lost. Reinstating the part ended the binding.

**Fix.** Under rules version 3, the import's progress keeps the decisions whose binding it ends, and their lowest
proposal. The survey treats them as bound.

**Test.** `RestoreAcceptanceTest.importsTheOutcomeOfABoundAttemptThatAnInterruptedRunHasEnded`.

**Cost.** 8 bytes for each such decision, until the next restore.
