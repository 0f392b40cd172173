# A restore beside an open move gave a decision a second outcome

- **Found by** a model-run tester, with `simulate --zone-moves --seed 278` at f08e3797. It has not been run on real processes.
- **How it showed:** a move's target was active, and the move was still open. A third group lost its vote for a decision of that zone. The acceptance repaired that group's part, and the home then aborted the decision.
- **Cause:** the acceptance ends only the open move of a restored group, so the cluster file still named the source as the home. The plan gave the commit to the source, and the bound target later got a decline.
- **Fix:** the plan also gives the commit to the home that the bound attempt names.
- **Test:** `OpenMoveRestoreTest`.
