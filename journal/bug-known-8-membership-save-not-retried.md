# A failed save of `membership.json` was never repeated

Found by a model-run tester of known limits. One write failed during `member rotate operator`. After a restart, the ledger
accepted the retired key.

**Cause.** `MembershipFiles` counted a generation as saved before the write. It also counted a cluster file as read before the
read, and processes of one host could overwrite a newer log with an older one.

**Fix.** A failed save or read is repeated every 2.5 s, and a pending save once more when the node closes. A save merges with the
file under a lock. A `membership.json` that cannot be read is an error, not an empty log.

**Test.** `ChangeExchangeTest.repeatsAFailedSaveOfAChange` and `repeatsAFailedReadOfTheClusterFile`;
`MembershipTest.savesNoChangeWhileAnotherProcessHoldsTheLock`.

**Cost.** The file `membership.json.lock`. A program needs read access to its data root, if that exists.
