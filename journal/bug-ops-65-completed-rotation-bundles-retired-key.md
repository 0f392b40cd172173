# A rotation that was completed in a copy of the operator's directory bundled the retired key

Found by a model-run tester of operations. `member rotate` exited with 0 and announced new keys, but the bundle had the retired one.

**Cause.** The command completed any replacement without a pin, and bundled whatever key the directory had. Only the directory that began the
replacement has the new one. By reading, `cluster replace-host` bundled such a key too.

**Fix.** Without the key, `member rotate` signs the pin, writes no bundle, and exits with 1. It signs the pin because the first directory may be lost,
and only then does a repetition replace the key again. `cluster replace-host` checks each key before it changes anything.

**Test.** `ReplacementChecksIT.bundlesNoRetiredKeyWhenItCompletesTheReplacementOfAnotherDirectory` and
`InitCommandTest.bundlesNoKeyThatTheClusterFileDoesNotName`.

**Cost.** None.
