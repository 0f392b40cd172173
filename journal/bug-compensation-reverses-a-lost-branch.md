# A compensation reverses a branch that a restore has lost

- **Found by** simulator seed 41024044 on 8a40168f, the only such failure in 50,000 new seeds. It was not tried on real processes.
- **How it showed:** `ATOMICITY: decision-16~ applied the reversal of line-61, which is not applied`. The checker is right.

  | simulated time | event |
  | --- | --- |
  | 1,182 ms | `decision-16` commits a ledger line of 61 at sequence 32. |
  | 1,234 ms | A client starts to compensate it, and reads that line. |
  | 1,315 ms | The group is restored to sequence 21. No record or certificate survives, so the decision is undecided again. |
  | 2,358 ms | The compensation's attempt is released with `STALE_EPOCH`. |
  | 2,374 ms | A planner commits `decision-16` with another branch. |
  | 2,381 ms | The compensation's next attempt commits, and posts −61. |

- **Cause:** `Compensator` reads the original once, and `CommitCall` retries those effects under the new epoch.
  `HomeRequests.checkCompensatedDecision` requires a committed original, but the attempt does not say which commit it reverses. Release 0.3.0 has the same gap, by its code.
- **Effect:** the balance lacks an amount that it never received. The new branch stays, and its decision's one compensation is spent.
- **Reach:** one call must last from before the group's failure until after the acceptance and the new commit. The simulator restores a group in under 1 s.
  With real processes that takes a client `timeout` longer than the whole procedure; the default is 10 s. A repeated call reads the original again.
- **Open.** No fix was built, since it was found too late to test either option:
  - The attempt names the original's branch id and commit timestamp, and the home refuses a mismatch. That closes the gap, but changes a signed message and a rule.
  - The client reads the original again after `STALE_EPOCH`. That misses a call whose first attempt already has the new epoch, so it would have to read before every attempt.
- **Test:** `PendingCompensationScenarioTest.reversesNoLostBranchAfterAnotherHasCommitted` is expected to fail: a lost line of 61 and a new one of 100 leave a balance of 39.
  `reversesALostBranchThatHasCommittedAgain` runs the same steps with the same branch, and ends at 0.
