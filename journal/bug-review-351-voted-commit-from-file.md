# review/351: a certificate that only a participant's acceptance got outlived an abort

A lead of a model-run tester of restores. A participant's acceptance got a format 2 certificate, and that of the suspended home did not. The decision was aborted.
After a restore of the home and a third group, a history applied its part there.

**Cause.** The first report listed the file's commit as a `voted_commit`, which means that the home has it.

**Fix.** Only a verdict that the home has recorded gets that line.

**Test.** `RepeatedRestoreTest.appliesNoEffectByACertificateThatOnlyAnotherVoterWasGiven`.

**Cost.** None was found.
