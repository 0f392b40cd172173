# A rejection showed another terminal's lease

**Found by** a model-run tester. A coordinator with only T01's grant looked up a rejected decision, and its certificate had the holder of a lease in T02.

**Cause.** The failure named the conflicting lease, and entered the home's outcome.

| option | result |
| --- | --- |
| Refuse the lookup. | The home's stream has the same bytes, and a coordinator could not learn an outcome of its own terminal. |
| Strip the outcome, and let the client use the vote. | Two terminals can share a group, and then there is no vote. |
| Never certify it. | Chosen. One rule covers votes, releases, outcomes and streams. |

**Fix.** From rules version 5, a failure names a lease or a blocked window only in the home's terminal. The committing client has the other grant, and reads it (`ConflictReader`).
That costs such a rejection one read, which it awaits for at most 1 s, and the lease can be absent or newer. Outcomes from before the switch keep the holder until they are pruned, since they must replay unchanged.

**Tests.** `ReplanningTest.recordsNoLeaseOrWindowOfAnotherTerminalInARejection`, `ReplanningIT.namesALeaseOfAnotherTerminalOnlyOutsideTheCertificate` and `CommitTest.returnsARejectionWhoseConflictInAnotherTerminalIsUnreadable`.
