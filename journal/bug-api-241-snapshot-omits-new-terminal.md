# A snapshot of all terminals omitted a new terminal

**Found** by a model-run tester.

**Symptom.** A gateway was partitioned during `terminal add T02` and a transfer from T01 to T02. Its next snapshot with an empty prefix showed the debit without the credit.

**Cause.** `SnapshotOpener` expanded the prefix from the client's configuration before it contacted any group, and kept the result although the replicas then sent the missed change.

**Fix.** After the timestamp is chosen, a prefix without a slash is expanded again, and the snapshot starts over if the segments differ. That covers new terminals and changed grants, for all three queries.
The clock's certificate alone does not prove that the client is current, because a faulty replica can relay it and withhold the change. So the client first passes one more barrier in each group: its 5 answers include
an honest signer of the certificate, which sends its changes before any other frame. Other selections do not depend on the membership, and skip this round trip.

**Test.** `SnapshotScenarioTest.includesATerminalThatWasAddedWhileTheReaderWasPartitioned`, with the new terminal in either group. No test has a replica that withholds the change.
