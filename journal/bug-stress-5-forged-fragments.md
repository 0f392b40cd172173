# Forged fragments ended consumers with `OutOfMemoryError`

Found by a model-run tester with lying replicas. One replica sent a block of 60 MB of unknown protobuf fields. The ledger and the
gateway both exited.

**Cause.** `FragmentAssembler` parsed the joined bytes without the limits that every frame passes. Each of the gateway's streams
also had its own 256 MiB for unproven blocks.

**Fix.** `MessageLimits` scans the bytes first. The consumers of a process share the 256 MiB, and a source that leaves blocks
unproven for 10 s is replaced in an idle group too.

**Test.** `FragmentAssemblerTest.refusesUnknownFieldsAndExcessResultsBeforeParsingThem` and
`StreamConsumerTest.leavesASourceThatKeepsUnprovenBlocksInAnIdleGroup`.

**Cost.** One more scan of each block above 2 MiB.
