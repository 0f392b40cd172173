# A second acceptance applied a part of an aborted decision

Found by a model-run tester of restores. It was a regression of the fix of [ops/101](bug-ops-101-three-groups-drop-supplied-part.md).

**Symptom.** A participant lost its vote on a format 2 commit, and was accepted before the suspended home. The home then resumed, and the decision was aborted.
After a second restore of both, the participant's acceptance got the certificate, applied the part and ran its command.

**Cause.** `LossSurvey.mayBeVoided` trusted a home that was suspended when the voter resumed, without checking that it had stayed suspended.

**Fix.** The commit is also left to the home if that has resumed since without importing it.

**Test.** `RepeatedRestoreTest.appliesNoEffectByALostVoteAfterItsSuspendedHomeHasResumed`.

**Cost.** If the home derived the commit from votes after its resumption, no report lists it. A later acceptance beside that suspended home can then name the part as missing instead of applying it.
