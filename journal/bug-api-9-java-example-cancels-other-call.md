# The Java example cancelled another terminal's call

**Found by** a model-run tester. `--cancel` of `call-1` in T01 also released the berth of T02's `call-1`.

**Cause.** The holder was the decision's name, which is unique only within its home, and the example released that holder's leases everywhere.

**Fix.** The holder is `NAME@HOME`. The Python example's `VESSEL@TERMINAL` already names one decision.

**Test.** `bin/verify release` books another home's `call-1`, and checks that it keeps its lease.
