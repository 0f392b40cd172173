# Commands exited with 0 after a failed write of their output

Found by a model-run tester of the operator's procedures. On a full disk, `external record` wrote part of its export and reported
success.

**Cause.** `PrintWriter` and `PrintStream` discard I/O errors, and nothing asked for them.

**Fix.** `Main` flushes and checks both after every command, and exits with 1.

**Test.** `MainTest.failsIfItsOutputCannotBeWritten`.

**Cost.** A command whose reader closes the pipe early, as `head` does, also exits with 1.
