# review/24: with two restored participants, a missing part went unreported

Found by `RandomRestoreTest`, in 3 of 1,500 seeds. Two participants had derived a format 2 commit, the home still
awaited their votes, and both were restored. The external service had recorded only the second one's part. The first
acceptance saw no commit, and the second had the home record it, so nobody reported the first group's missing part.

**Cause.** The survey completed a home's attempt only from the record of the group that it was accepting.

**Fix.** It does so from the record of every suspended group, so the first acceptance already has the verdict.

**Test.** `RestoreAcceptanceTest.reportsThePartOfACommitThatOnlyAnotherRestoredParticipantHasRecorded`.

**Cost.** None.
