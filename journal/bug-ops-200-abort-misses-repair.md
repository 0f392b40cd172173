# An abort without a date missed the repair

Found by a model-run tester.

- **How it showed:** the operator aborted a repair by its home and name, replaced the part, and ran `group repair`. The fee was posted twice.
- **Cause:** the repair had its original's date, the day before. The abort was certified for the current date.
- **Fix:** a group refuses such an abort without an explicit date, and each line that names a repair shows the date.
- **Test:** `RepairTest.abortsARepairOnlyWithItsDate`.
