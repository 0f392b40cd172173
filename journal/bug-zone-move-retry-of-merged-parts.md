# A retry was refused after a move had merged its parts

**Found by** a model-run tester, on real processes. A branch of 95 KB in two groups committed. After a move had put both zones into one group, its retry got 400, so a planner could take it for not committed. Its compensation got 400 too.

**Cause.** The client checks the size of each part under the current map before it sends anything. Only a launch from before the move looked for an outcome first.

**Fix.** A commit encodes such a branch under the latest earlier map in which it fits. It then takes the path of that launch: it reads the outcome, and fails only without one.
That path now also checks the limit of 32 groups, which a move that splits parts can exceed. No test reaches that case.

**The compensation** was [fixed later](bug-merged-parts-cannot-be-compensated.md). It seemed to need a part above the protocol's limit, or two parts in one group. Dropping the memos would help ledger lines but not leases, and would change what is recorded.

**Tests.** `MovedZoneClientScenarioTest.returnsOwnWinnerWhosePartsAMoveMergesBeyondTheLimit`.
