# A move left an application behind that had joined during it

Found by a model-run tester. A move waited for an executor, and the operator added a new instance to the source, as the message says. The move then sealed, and the zone's commands never ran.

**Cause.** Only the start of a move checked that each application of the source also has the target.

**Fix.** The same check precedes each freeze and seal.

**Test.** `OpenMoveMembersTest`.
