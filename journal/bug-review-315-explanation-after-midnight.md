# After midnight, an explanation missed a waiting commit

Found by a model in a review of implicit dates. It said that nothing was recorded, and named the decision's own reservation as another decision's.

**Cause.** Launches and reservations were compared by the current date.

**Fix.** An implicit date matches every date.

**Test.** `ImplicitDateScenarioTest.explainsALaunchAndAReservationOfAnEarlierDate`.

**Cost.** None.
