# A certificate that turned up after the acceptance was never imported

- **Found by** a model-run tester, on real processes.
- **How it showed:** the command exited with 0 and imported nothing, although the decision was undecided. A rival then committed, and both certificates verified.
- **Cause:** by design. The recovery plan took no file after its signature, because late effects had applied twice in release 0.2.0. That also gave up the outcome, which is safe to take.
- **Fix:** `LateOutcomes` imports the outcome with one step of the home, which refuses while a rival may win. Only then does it mark the absent parts. `Verdict.is_late` keeps later restores from repairing them.
- **Wrong guesses:** the flag was first meant for `DecisionOutcome`, which travels everywhere. But evidence compares whole outcomes, so the old and the new certificate of a home that was never restored would have proved a fork.
  Then `RandomRestoreTest` failed in 2 of 240 runs: a later backup still had a reservation of the late winner, and the plan committed it. Such a reservation no longer counts as the part, and marks now precede settlements.
- **A bug of this fix,** which another model-run tester found: the marks ignored zone moves, so a compensation said `NOTHING_TO_REVERSE` while the target served the lease. They now name each zone whose seal the restore has lost.
- **Cost:** a retry of such a decision gets the first outcome without its effects. Before, it committed them anew.
- **Test:** `LateCertificateTest`, `Version4MoveRestoreTest.marksTheMovedPartOfALateOutcome`.
