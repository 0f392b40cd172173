# A read with an empty decision name stopped a replica that was fetching history

**Found** by the simulator, at seed 8685.

**Symptom.** A replica threw `ArrayIndexOutOfBoundsException` while it decided whether it could execute a block, and stopped.

**Cause.** Since rows are keyed by name, `DecisionIds` slices a serialized key, and assumed that it has a home and a name. Protobuf omits an empty field.
Execution checks a key first, but `MissingResults` looks at an ordered read before that, on a replica with a gap in its history. So a faulty coordinator could stop such a replica.

**Fix.** `DecisionIds` takes an absent field as empty, so no caller depends on an earlier check.

**Test.** `MissingResultsTest.lacksNothingForADecisionWithAnEmptyHomeOrName`.
