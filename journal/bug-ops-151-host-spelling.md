# Another spelling of a host passed the placement checks

Found by a model-run tester of the operator's tools. `cluster replace-host --new` and `member rotate --host` accepted `LOCALHOST` beside `localhost`, so two members of a group got one host and port.

**Cause.** Only `cluster init` compared hosts in their normal form.

**Fix.** Both checks now do, and `replace-host --old` accepts any spelling.
A second model-run tester found that it then moved the members of only one spelling, and that `--host` accepted an address with leading zeros. It now moves all, and such an address is refused.

**Tests.** `InitCommandTest.comparesTheHostsOfAMoveInAnySpelling`, `movesTheMembersOfEverySpellingOfAHost` and `AddressOptionsTest` failed before.

**Cost.** None.
