# ops/90: a second restore kept blocks that another group's acceptance had never read

Found by a model-run tester of the operator's tools. Two groups were restored, and one was accepted. The other was then restored again from its original directories, and accepted.
A transfer in the returned blocks was `UNDECIDED` in the first group, and its retry credited the payee twice. Every command exited with 0.

**Cause.** The first acceptance read the other group only through its cut. The second one looks only at what its own group has lost, and disregarded
the earlier restore because it was unsigned.

**Fix.** Before it signs, an acceptance records the cut of every other suspended group in the membership log, as that group's own acceptance would.
A later backup above that cut is then refused.

**Not chosen.** Importing the returned blocks' outcomes into the resumed group. It may have decided them again already.

**Test.** `RestoreAcceptanceTest.refusesBlocksThatAnotherGroupsAcceptanceHasNotRead`. The tester's script now stops at the refused acceptance.

**Cost.** A better backup that turns up after another group's acceptance is refused, even if no decision in it spans the two groups.
Each other suspended group adds one membership change to the first acceptance, and none to its own.
If that group is then restored again, the key replacement that expires its keys asks for the first restore's lost certificates, or `--accept-receipt-gap`.
