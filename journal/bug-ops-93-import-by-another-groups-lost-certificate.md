# ops/93: an acceptance applied effects by a certificate that its home had discarded

Found by a model-run tester of restores. Two groups were restored. The home resumed without a transfer, which was then aborted. The other group's acceptance got
the history, credited the payee and ran the command.

**Cause.** The survey trusted any certificate of another home.

**Fix.** If the home runs, only its own verdicts count, which the survey reads anyway. If it is suspended, a certificate counts unless the home, or a group whose vote it holds,
has resumed from a restore since. See also [ops/92](bug-ops-92-second-restore-imports-superseded-effects.md).

**Test.** `RepeatedRestoreTest.appliesNoEffectOfACommitThatItsHomeHasResumedWithout`, `appliesNoEffectOfACommitThatAnotherHomeHasLost` and `appliesNoEffectByAVoteThatAnEarlierAcceptanceHasVoided`.

**Cost.** If a suspended home later imports such a certificate, the part is reported as missing although a history had it. Accepting the home first avoids that. [ops/101](bug-ops-101-three-groups-drop-supplied-part.md) has narrowed the rule.
