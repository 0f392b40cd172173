# `group add` ended every executor once the first instance was revoked

Found by a model-run tester, on real processes.

- **How it showed:** each instance ended with `PERMISSION_DENIED`, in all groups and at every start.
- **Cause:** the new group refused an index that was no member, and one group's refusal ended the others.
- **Fix:** an unfiltered executor's index does not matter, and a filtered one may name any index of the membership log. A refusal of the index or the filter stops only that group, also under version 4.
- **Tests:** `ConsumerFailoverScenarioTest.startsInAGroupThatIsAddedLater`, `SharedConsumerTest.acceptsTheIndexOfARevokedConsumerButNoUnusedOne`.
