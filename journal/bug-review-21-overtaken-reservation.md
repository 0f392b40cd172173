# review/21: a released reservation could stand for a reconstructed winner

Found by a model-run tester of restores, as a lead from reading. In an engine test, a participant's backup held a
reservation that the lost blocks had released. A reinstated lease took its window, and a later attempt of the same
branch won.

**Cause.** A reconstructed outcome has no attempt id, so any reservation of its branch was applied, without a check of
feasibility.

**Fix.** Under rules version 3 such a reservation counts only if its part is feasible. The acceptance looks for missing
parts after the import, so it reports this one.

**Test.** `RestoreTest.appliesNoReleasedReservationThatAReinstatedResultHasOvertaken`.

**Cost.** A true winner whose `expect_version` a reinstated result has passed is reported as missing.
