# After midnight, an explanation missed a waiting commit

Found by a model in a review of implicit dates, and by a model-run tester of the API. It said that nothing was recorded, and named the decision's own reservation as another decision's.

**Cause.** Launches and reservations were compared by the current date.

A commit that launches its own branches also named none of their groups, so a participant of another terminal was not asked.

**Fix.** An implicit date matches every date. The groups of a decision's launches are asked too.

**Test.** `ImplicitDateScenarioTest.explainsALaunchAndAReservationOfAnEarlierDate` and `ExplanationTest.asksAParticipantOfAnotherTerminalAboutACommitThatLaunchesItsOwnBranches`.

**Cost.** None.
