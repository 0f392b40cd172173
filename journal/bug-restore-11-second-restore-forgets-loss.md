# restore/11: a second restore forgot missing effects

Found by a model-run tester of restores. After a second restore from the same backup, a lost command was not reported,
and its lookup gave `NO_SUCH_COMMAND`.

**Cause.** The mark of a missing part is not in the external service's record. The second survey found the reconstructed
outcome there, saw no part of the restored group in it, and looked no further.

**Fix.** Any outcome whose parts do not hash to its branch id may have a part in the restored group, whichever holder
has it and wherever its home is. It is reported and marked unless the group has a part.

**Test.** `RestoreAcceptanceTest.remembersAMissingPartAcrossASecondRestore`.

**Cost.** A group that never had a part of such a branch can be marked too.
