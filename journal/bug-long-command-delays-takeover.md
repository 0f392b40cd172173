# A takeover was delayed by every command that had finished beside a long one

Found by a model-run tester, on real processes.

- **How it showed:** after 45,000 such commands, the next one started 18 s after the crash.
- **Cause:** the new instance reported `UNKNOWN` for each command since the finished cursor, 256 at a time, and claimed nothing meanwhile.
- **Fix:** those reports go last, and delay only the finished cursor. This also holds under version 4.
- **Limit:** the new instance still streams those commands, and keeps their reports in memory until they are sent.
- **Test:** `CommandClaimScenarioTest.takesOverInTimeAfterManyCommandsBesideALongOne`.
